# A header file that was locked or torn

**How it showed.** A Python program shares its peer's header file. If it was paused with the lock, or forked while it had it, the gateway saved bookings and never answered.
And a file with no sound slot, as a power cut in its first write leaves, made the gateway answer 503 until someone removed it.

**The cause.** The lock was waited for without limit, and was let go only by closing the file, which a forked child keeps open. Nothing ever made the file again.

**The fix.** No writer waits for another. One that finds the file locked or damaged writes the first of seven spares that is neither, and a client starts from the highest header in any of them.
The lock is let go outright, and a caller waits for the disk no longer than its patience. `Client::connect_mending`, which the gateway and Python use, makes a damaged file again from a
[proof of freshness](stale-reads.md), so the new header is above all that the old one can have held. `Client::connect` cannot wait for a block, and still refuses.

**Wrong guesses.** A bounded wait for the lock turns the hang into errors for as long as the other program is paused. To remove a damaged file is safe for the gateway, which proves a fresh height
at each start, but would take a program that shares the file back in silence.

**Tests.** `a_paused_program_that_shares_the_header_file_does_not_hang_the_gateway`, `a_gateway_does_without_a_header_file_that_is_damaged`, `test_a_fork_does_not_keep_the_gateways_header_file_locked`,
`test_a_damaged_header_file_is_made_again_and_no_height_goes_back`, `a_header_file_that_stays_locked_holds_up_no_client_and_takes_none_back` and
`a_client_goes_on_beside_a_damaged_header_file_and_does_not_hide_the_damage`.

**The cost.** Up to seven more small files, in the same format. A start waits 0.2 s for each that stays locked, and a block if one is damaged. With all eight locked, a write fails after 5 s.

**What broke it.**

- A spare is written only while the file is locked, so it may be far behind. A recovery was checked against each file in turn, and emptied each that passed. So a spare from before the brokers changed refused a true recovery,
  after the file had been emptied, and the client went back to that spare. Now no file is emptied: a slot names its federation, and an older federation's is written over as any lower header is. No file may hold a block that the
  recovery drops, and the highest header alone says who must have signed. `a_spare_from_before_the_brokers_changed_refuses_no_recovery_and_takes_no_client_back`, `a_recovery_is_held_to_the_highest_header_in_any_file_and_a_refusal_loses_none`.
- A damaged spare was made again by a client that began from genesis. What that was shown became the highest header, even on a fork that the sound file contradicted. It now begins from the highest sound file.
  `a_damaged_spare_is_not_made_again_from_a_log_that_the_header_file_contradicts`. With no sound file and no pin, it still has only genesis to go by.
