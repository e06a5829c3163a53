# A liar could pose as a slow office in every round of its term

**Who found it.** A reading of [the fix for large writes](large-write-on-office-uplinks.md), before any release had it.

**How it showed.** In the simulation, on fast links, one client books one slot after another for three minutes. Liars that hold terms propose 720 KB of their own in each of their rounds.
Each cell has the number of bookings, and the slowest.

| | with no time for uploads | with that fix | now |
| --- | --- | --- | --- |
| one liar of four withholds its payloads | 894, 0.9 s | 874, 5.0 s | 894, 0.9 s |
| it withholds one, and sends each later one 4 s late | 894, 0.9 s | 225, 4.7 s | 894, 0.9 s |
| two liars of seven do so | 885, 1.3 s | 135, 4.7 s | 867, 4.7 s once |

**The cause.** One skip made the seats patient with every leader, the skipped one too, and each further skip doubled that. A liar gave up one lane, and was then late in its others without losing them.

**The fix.** Seats note what each broker has seemed to need (`consensus/uploads.rs`). A broker that has not been slow in 4,096 blocks is waited for once, for at most 9 s, after another's skip.
From then on it gets only what brokers with over a third of the stake have needed, and nothing if it has had that in vain. A failed trial shows nothing. Votes, fetches and sealing ahead now share one rule for who gets time.
A payload that took over 2 s no longer counts as quick. Among twelve offices that had ended the patience after every write: five writes cost 18 skips, and now 5.

**The cost.** Until a third of the stake has been slow, an honest leader's second large payload is skipped. Among twelve offices the slowest booking took 7.4 s, against 3.5, and the writes 8 to 12 s, against 12 to 15. Among four, neither changed.
Where honest leaders are slow too, a liar can be as slow as they are. It could cause the same by making large writes.

**Wrong guesses.** We thought that withholding was the danger, at up to 20 s a round. But a skipped liar loses its lane, and won none back in those three minutes.
Our first rule gave the one wait only an office's time, however much the last leader had lacked. Among four offices that cost one more long round, and a booking took 14 s.

**Tests.** `sim`: `a_liar_that_names_large_payloads_and_withholds_them_gains_no_time`, `a_liar_that_sends_large_payloads_late_gains_no_time` and `two_liars_that_vouch_for_each_others_slow_links_are_waited_for_once`. Each fails without the fix.
