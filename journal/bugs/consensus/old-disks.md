# Old disks forked a stuck log

## How it showed

Four peers, and no liar. p3 is down, and the `data` of p1 and p2 is copied. A slot is booked, which p0, p1 and p2 certify. p0 is
cut off, p1 and p2 start from the copies, and p3 starts. After 2.5 s they voted, and the slot was booked again at the same height.

## The cause

In a stuck log a peer can show no round to be new, so it falls back on its journal. `Record::Complete` was taken at its word, and a
backup has that record too. Nothing looked at the peer's own votes in what others showed it. The documents called such a disk faulty.

## The rule now

It is in `protocol/src/resume.rs` and `seat/standing.rs`. A journal is sound, *copied* or *lost*, and a doubt is written into it, so a restart does not end one.

| what the peer finds | its journal is | in a stuck log it votes |
| --- | --- | --- |
| the journal lacks the vote that the note names | lost | only with `--trust-disk` |
| a header, a certificate or a recalled vote has a vote of its own that the disk lacked, after the disk's last certified round | lost | the same |
| the note is missing, damaged, or in another file than it was written to | copied | the same |
| none of these | sound | once all whom it asked have answered; or two-thirds, 8 s after its start |

In each case it first fetches every header that it has heard of. While the log moves, the heartbeat ends any doubt, as before.

**The note** is one file in `data.note`, beside `data`. Each group of votes goes into the journal with a stamp, a hash of the votes
and of the stamp before. The journal is synced, the file is renamed after the stamp, its folder is synced, and then the votes leave.

- *Why a name, and not contents.* `cp -a` over a folder writes into the files that are there, so a note in a file's contents would go back
  with its inode and birth time unchanged. A newer name survives that. A rename cannot be torn either, so there is no second slot.
- *Why a hash, and not a count or the last vote.* Two copies of a folder can reach one count by different votes. And a restarted peer syncs its
  old votes again, so the last one noted may well be in an old journal.
- *Why the journal first.* The other way round, any power cut between the two would make a sound journal look old.
- A copy's note gets a new stamp, or restoring `data` once more would take back the doubt. `found` does not make a founder of a peer whose note has moved.
- Only verified votes count against a disk, so no liar can put a journal in doubt. Headers whose votes were left unchecked show nothing.

**`status`.** A seat in doubt tells twelve others a second why it abstains. So every seat names it, says to start whoever is down before
using `--trust-disk`, and no longer points to `recover` for a peer that is up.

## Copies once resumed when every seat had answered

That was meant to let a federation be moved, and it lost confirmed bookings in three ways. A peer with an empty disk answered, and had nothing to show. A liar answered, and hid what it held.
Or *every* peer that had the booking went back to a copy of its folder: all answered, and all that they knew was what they would after a move. We patched the first, with a
field in the answer that said that its sender had forgotten. No answer can close the other two, so the rule and the field are gone, and a copy waits as old data does.

`old_folders_are_safe_beside_a_liar` (the model check) and `restoring_the_folder_of_every_peer_that_has_a_booking_does_not_fork_the_log` (`sim`) both forked under that rule, and pass now.

**`dev`** is the operator of its test federation, whose folder may be copied whole. If every peer's folder is a copy, it says so, and gives `--trust-disk` to those whose journals are not also lost.
That is for one start, and never goes into `peers.json`. If any folder is the original, the copies may be backups, and it vouches for none. Nor does it with `--hosts`, where it sees only
its own machine's folders. It cannot tell a copy from an old backup of the whole, nor from a copy that was made while the peers ran. What was booked since the copy began may be missing from those.

## What no rule can close

An image of a whole machine, or a file system's snapshot, brings the note back with its inode. Take two histories.

- A: p0 dies for good at time t, and the others lose power. They start again at time u.
- B: at t, images are taken of p1 and p2, and p3 stops. p0, p1 and p2 certify a booking. p0 is cut off, and at u the images and p3 start.

From u on, p1, p2 and p3 have the same disks and clocks in both, and get the same messages. So any rule does the same in both. If it ever resumes in A, it
certifies another block at the booking's height in B. If it never does, a federation in which some seat is always dead never outlives a power cut.
Waiting longer moves u and changes nothing. Asking for more than 134 answers only lowers the number of dead that A may have.

What we looked at: the time since the last vote (a power cut can be as long as a backup is old); the boot's id (both change it); a counter in
hardware (most laptops and virtual machines offer none, and a virtual one is in the image); a note kept by other peers (those who hold it are the ones
that are cut off, or restored). Each either is in the image, or is an answer that A must do without.

The proof needs only that the log goes on with one of the four down, and that it resumes after a power cut with no operator's word. Even a rule that waits for every seat
is not enough: restore images of *all* the machines, and that is a power cut in which no one died. The one rule that is safe asks an operator after every power cut that stops the log, and the operator
must then know that no image was restored. A snapshot that includes memory escapes even that, since its peer never restarts: to the peer it is a pause.

So it takes images *and* liars with over 66 seats between them, a stuck log, and that no honest peer that knows better is heard in time.

Two more things look like an image. One is the folder that a peer left behind when it was copied elsewhere, and that is started again after the copy has
voted: it *is* the original, and nothing has touched it. The other is a copy that gets the same inode, or is made of hard links, on a file system with no birth times.

The expected failures are `restored_images_beside_a_dead_peer_do_not_fork_the_log` (`sim`) and `old_images_are_safe_beside_a_dead_peer` (the model check).

## Three narrowings

A reading of the journal for known losses proposed these. The first two need an operator's act, so the hole stays, as a condition of the first promise. Their tests are in `old_copies`.

- **`stop --moving`** removes the note and the `never-voted` mark before a folder is copied, so the original counts as a copy too. A folder that is copied without it still escapes.
- **A file named `may-roll-back`** has the peer remove its note at every start. The file is in the image, so a restored image doubts itself. It is no field of `settings.toml`, which 9647447a would refuse.
  It is off by default, since a log must resume from a power cut unaided. Doubting only after a new boot was turned down, because a file system's snapshot needs none.
  So was resuming once every seat has answered, which [lost bookings before](#copies-once-resumed-when-every-seat-had-answered).
- **`dev --seed --hosts`** dated every founding at 0, so wiped machines began the same log again. A required nonce would be repeated with the rest of the command line.
  Instead the first machine dates the founding, unless another machine already runs it, and the others fetch that genesis. Having a machine that finds the log begun doubt its peers was tried and undone: a founder that was merely late then abstained for ever. So a wiped machine that rejoins a running log still takes itself for new.
  `machines_that_all_lost_their_folders_do_not_begin_the_log_of_their_seed_again` was expected to fail, and passes. The cost is that a founding waits for the first machine.

## A virtual machine's generation ID

A hypervisor can give its guest [a random number](https://uapi-group.org/specifications/specs/vmgenid) that changes when an image is restored or cloned, and not at a reboot. That is outside the image, so it would tell history A from B.
But a Linux process cannot read it. The kernel's driver, `drivers/virt/vmgenid.c`, hands the number to the random generator and has no file for it. The event that some kernels send tells only a *running* guest of a change, and an image that is booted afresh gets none.
FreeBSD has a sysctl for it, and Harborline does not run there. We did not try Windows. It would also do nothing for a file system's snapshot, or for a folder that was left behind. So it was not built.

## Tests

- `sim`, `scripts/restarts.rs`: old data, copied folders, images that are shown their own votes, and images beside a peer that is slow to start.
  The seeds' `OldDisk` now restores the data, the folder or the image, and the oracle excuses no vote after the first kind.
  It also fails any run in which a peer doubts a journal that no one has touched.
- `store`: `each_way_of_restoring_real_files_is_noticed`, `data_that_lacks_a_vote_stays_in_doubt_through_crashes_and_later_votes`.
- `harborline`: `peers_whose_data_was_restored_book_no_slot_twice_and_every_status_says_what_to_do`, on real processes. So are
  `it_vouches_for_one_start_for_a_federation_that_was_copied_whole_but_not_for_lost_data` and `it_vouches_for_no_copy_while_any_folder_is_the_original`, of `dev`.
- [The model check](../../testing/model-check.md) runs `may_resume` and `Remembered` themselves, and finds a fork without the note or its birth.

## What was tried against it

Three attacks worked on the first version. Each test failed before its fix.

- **An empty disk's answer counted.** p1 and p2 come back from copied folders, and p0, which had the booking, with no data. Every seat answered, and the log forked with no liar.
  The test is `copied_folders_do_not_resume_on_the_answer_of_a_peer_that_has_lost_its_data`. The model check does not have this case.
- **Old data still sent its votes again.** A backup of a running peer can hold a vote that was written and not yet synced. If a power cut takes that vote from the peer, it may
  cast the opposite one, and the restored backup then sent the first. A peer in doubt now sends nothing from its journal until it resumes.
  The test is `old_data_sends_no_vote_that_its_peer_never_sent`.
- **A backup of hard links** (`cp -al`) holds the note's very file under its old name, and passed for sound. The note now has its directory's birth time too, but not its
  inode, which an overlay file system does not keep. The test is `a_backup_that_is_made_of_hard_links_is_noticed`.

That fix fell in its turn. Linking or moving the backup's files into the emptied `data.note` keeps the directory, and passed for sound. A linked journal is only ever old if it has been
replaced since, and a linked note shares its contents. So the note now also holds [the journal's generation](clock-and-the-note.md), and an earlier journal is lost. That costs one more sync each time that the
journal is replaced, and none in a vote. The same test has six such restores.

`dev` vouches for nothing if a folder is wiped, lacks its settings or cannot be opened. But it looks only at the peers that it runs, and so vouches for a backup of its folder though a peer that
joined from elsewhere has later blocks. It now [does so only with `--trust-disk`](dev-vouched-for-a-backup.md).

Nothing made a doubted journal send an old vote: not a restored folder, and not a restart after the doubt has ended, when the votes are still in the file but their rounds are over.

Reading found nothing in: a crash at each step of renewing the note; a second restore after a doubt; a note that is wiped alone, or while the peer runs; a full disk; a recovery;
a new voting key; or a liar's certificates and recalled votes, which are verified before they count. A liar that withholds its answer delays a sound peer by 8 s.
A container that keeps only `data` loses the note each time that it is made anew, and so counts as a copy.
The scripts of four peers, and their expected failures, end the same way on each of 100 seeds.

## What it costs

- A second sync for each vote, so two more in a booking. On a busy machine a rename and its sync took 0.4 ms or more.
  [Measured](../../measurements/cost-of-the-fixes.md) on a quick disk, the journal takes 1 to 1.5 ms more a block, and a booking's wait stayed within noise.
- After a restart of all, a dead peer among those asked makes the log wait 8 s, where it was 2.5 s.
- Old data on more than 66 seats stops the log until an operator acts, as empty disks already did.
- So do copied or moved folders, however fresh, whenever the log needs their seats. A federation that moves all at once, or whose founders copy their folders before its first block,
  starts only once peers with 134 seats are sound or have `--trust-disk`. Moving up to 66 seats at a time costs nothing.
- The journal's format is now version 2, and there is one new message.
