# Faults on real processes

`torture` was written apart from the peers, from what the documents promise. It is the project's own check, and no outside party has audited the system. The last runs are in [promises.md](../../docs/promises.md), and the others [at the end](#earlier-runs).
Figures were measured on an Intel Xeon (Emerald Rapids) VM with 32 cores that others kept busy, in single runs.

## The problem

The simulation leaves out links, threads, the file of rows and the kernel, and its oracle looks inside the peers. `torture` is the
other half: the program that ships, judged only by what its clients were told. It had to run without root.

## Cutting a link without root

A forwarder in front of each peer can hold bytes, but must know who is calling, and TLS 1.3 hides the caller's key.

| option | | |
| --- | --- | --- |
| firewall rules, or a network namespace for each peer | needs privileges, or tools that a laptop lacks | not built |
| a switch inside the peer | the peer would be testing itself | not built |
| find each socket's owner in `/proc` | 300 peers can have 45,000 links, and new ones all through a cut | not built |
| end TLS at the forwarder | doubles the cryptography, and no longer tests the real handshake | not built |
| **a loopback address for each peer, which it also calls from** | a dozen lines in `links` | chosen |

One process may have only so many files (20,000 here), so there is a forwarding process for every 12 peers. A sender
never sees a packet lost, and so does not time out as it would on a real network. The run on 12 machines covers that.

A full disk is a limit on the size of files, set on the running peer with `prlimit`. It lies just past the end of one
of its files, so that a write is cut short. The peer's own "cannot be written" in its log shows that it bites.

## An undecided transaction is evidence, once it is looked up

`check` allows an unknown attempt any fate that the reads do not rule out. So `torture` looks each one up, and writes
the answer into the history, where it narrows the doubt to one height or to none. A wrong lookup and a half-applied
write then both show as a contradiction. Few stalls outlast the usual minute of patience, so one load gives
up after 2 s. That left from 133 to 926 in each run that passed, about half of them in.

## Staying within 66 seats

Each broker is charged the most seats that it can be drawn for. A damaged disk is charged until its peer stops saying
`mending`, a word that `status` lacked. Two wrong guesses:

- That a disk would mend before the next was due. In the first two runs, three of six disk faults found no room and were
  skipped. A round's disk faults now share their victims, so they also strike in the middle of mending.
- That stake stands still. Since peers have presence, a long pause takes brokers out of the draw, and one of 16 may then
  hold 19 or 20 seats and not 13. We saw this by reading, and the charge now allows for it.

## What it found

No wrong answer, and no peer that ended by itself. It found one bug:

**Old lookups did not scale** (seed 10, 300 peers). Once the pool has restarted, a lookup rebuilds up to 65 blocks, each
from as many as 50 peers, and nothing was shared between lookups. On 12 machines, 926 of them took over two minutes, and
we took that for slowness. At 300 peers a stall left 12,527 undecided, and after four minutes not even the
shortest history's 135 were settled. A client now keeps the outcomes of the last 130 blocks that it searched
(`lookups_share_the_blocks_that_they_rebuild`). That seed has finished each time since.

These are costs, and were left:

- **Starved of cores, a large pool skips round after round.** In that run, 30 rounds in a row brought no certified block,
  though faults were in force for some of them. We did not find out whether timeouts grow quickly enough.
- **After a restart of all, the log waits 2.5 s on purpose**, which is most of the 2.7 to 4 s that bookings take to flow.
- **A silent leader costs more than a dead one**: about 0.85 s against 0.35 s at 16 peers, since a death closes its links.

## Churn, and two checkers from elsewhere

This section and the last come from a second review, made apart from the writing of the peers and of the rest of `torture`.

A replacement needs the log to move, so it cannot be a step with a time of its own: during a split it would wait for a
healing that waits for it. It runs beside the plan, and its order is drawn last, so no seed's steps changed. The old
peer is destroyed only once the archive has its last epoch. Destroying it at once would be harsher, but would use up
the 66 seats that the disk faults need, and `dev --churn` does that already.

Harborline's reads may be stale, so its histories are not linearizable as they stand. Leaving reads out would miss a wrong
value, and opening each a minute early would leave Porcupine hundreds to order at once. So a read is taken to begin once
the commits at or below its height had begun. Commits get only their real times. Neither option that lost was built.

Together they found a bug that neither had alone. **A gateway's first request for an old header failed after churn** (seed 9, 4 peers,
4635581). A client chose between the pool and the archive by its own tip, and a new one is at genesis, so it asked only the pool.
Once the founders have gone, no member has the first headers. `torture`'s own client is never behind, but `tlog` asks fresh
gateways. The client now catches up and tries the archive (`a_newcomer_gets_an_old_header_that_only_the_archive_has`, which fails without that).

## Stakes, and peers that go with their seats

`--stakes` (9889f3c) gives every broker four or five of a unit that is drawn afresh, by one resolution after another. Any stake at all would have been a harder test, but then
no count of liars and damaged disks could be kept under 66 seats. Each is signed by just enough of the stake, and a rival with one signer fewer must fail.

`--destroy` takes every keeper of a shard, and then a fifth of the peers at a time, with their seats and disks. They are not revoked. We wanted the blows amid the other faults, but a long pause
takes a third of the brokers off the line, and a dead fifth is then 29% of the rest, which leaves no room for liars. So they come after the others, each once the last is repaired, with a kill of every
peer during each repair. At the end every keeper loses its rows, as always. A shard has only a fifth of the peers as keepers, so that the log outlives them.

These were run as they were written, on builds of that commit from before it was rebased.

| `harborline torture` | operations | commits | |
| --- | --- | --- | --- |
| `--peers 16 --liars 7 --stakes --churn --epoch-blocks 30 --seed 22 --longest 8 --burst 2000` | 41,383 | 26,423 | passed, with 22 changes of stake and 9 peers replaced |
| `--peers 20 --liars 10 --destroy 3 --epoch-blocks 20 --seed 21 --keys 100000 --longest 8 --burst 2000` | 138,292 | 87,819 | passed |
| `--peers 5 --destroy 1 --only kill --rate 50 --burst 300 --epoch-blocks 20` | 14,645 | 9,731 | passed |
| `--peers 25 --liars 12 --destroy 5 --epoch-blocks 10 --seed 23 --keys 50000 --longest 4 --burst 2000` | | | **failed**: a request got no answer |
| the same, once the test was mended | 165,799 | 105,336 | passed |

The test was wrong. Five fifths leave no founder, and its crashing caller started each life with only the genesis file, so it knew no one who was alive. It now gets the list of the newest peers, as it did under `--churn`.

On 10a503b the first passed again, and so did `--peers 20 --liars 10 --destroy 3 --only kill --epoch-blocks 20 --seed 24 --burst 2000`.

## Tests that were changed after they failed

The setup of `a_copy_that_outlasts_hundreds_of_runs_still_ends_right` was rewritten in the belief that it
had counted refused requests as copies. The first form was never committed, so we made the likeliest one: the same test
with the empty keeper asking from the first block. The belief was right. Its first two requests are answered "not held",
by a fellow that is not serving yet, and they use up half of the budget of four chunks.

The new form is stricter, since each shard is now two chunks into its copy and not one. We planted four bugs:

| planted bug | this test |
| --- | --- |
| a replay during a copy writes nothing | fails, and is the only one in its file that does |
| there is no replay during a copy | fails |
| a replay gives the copy up | fails |
| a replay writes rows that the copy has not reached | passes; `a_liar_who_starts_a_copy_and_stops_destroys_nothing` fails |

The last is harmless unless the copy is abandoned, which this test never does.

Five more were changed later. Of these, only `check_signer` and the example had their first forms committed.

| test | judgement |
| --- | --- |
| The simulation's `lagging` asked that every honest peer may vote. It now excuses one that is outside the pool and has a journal | The first form asked more than is promised, and the second hid a bug. The third catches that bug: with the fix undone, 3 of 100 seeds fail. But no test aimed at those that it excuses, so we added `a_peer_that_restarted_outside_the_pool_votes_when_the_log_is_stuck_without_it`. It fails if they may not fall back on their journals |
| `check_signer` called a peer a stranger if the same block revoked it | The test was wrong: a revocation counts from the next block. The new form is stricter, since it judges every kind of a peer's own action and not one. This is by reading |
| `a_watch_resumes_from_further_back_than_keepers_hold` forged the keepers' refusal on the link | Weaker, since no real keeper refused. They keep old runs until those hold 512 rows, so 400 blocks of one row did not outrun them either. It now writes 600 rows, and forges nothing |
| The `torture` example outlasted the documents' deadline of four minutes, and was marked `# takes minutes` | The deadline was wrong for a run with a pause of a minute in it. `--skip-nothing` runs it with the same seed and flags, and `torture` has deadlines of its own. Any other run checks only its flags, and says so |
| `test_a_joining_peer_shows_its_progress_until_it_serves` now wipes an enrolled peer, and pauses the rest | It is sure to see the first step and the end. **It never sees the second step**, the copying, so we cannot call it as strict. We tried losing only the rows, but a peer that no one answers does not know that it is present, and stays at the first. In 242d435 its founders were made to send slowly, and it now sees both steps, the bar part full and rising, and the end |

Our first plan for the new `lagging` test stopped the log. It gave its liar exactly 33% of the stake, which is 67 seats when the
line is shuffled, and so was outside the promise. It has 32.5% now.

## The tests, looked at again

This section comes from a third review, made apart from the writing of the system. We read every change to a test, an oracle or a limit from 3ece153 on.
**None loosened a limit, or changed a seed or a workload to hide a fault of the system's.**

| change | judgement |
| --- | --- |
| After churn, the simulation leaves an honest keeper among a shard's present keepers (5b7bb5f, after seed 168 failed) | The test was wrong: it asked for an answer from a shard that had only liars. It reforms no one where one is honest, so it is as strict |
| Some of the simulation's watches and lookups became checks of displacement and history (9d90db6) | Stricter. But it changed what seeds do, so a seed that is pinned for an old bug may no longer meet it. The aimed plans do not have that weakness |
| The oracle lets anyone carry a resolution, and follows new stakes and keys | Right, since the approvals give the right. But it does not check their signatures, and no test forged one, so we added `a_resolution_takes_no_approval_that_was_not_given_for_it` |
| The simulation remembers more results (1a1aafa, 9d0255b) | Each is kept under all of its inputs, and a test replays a seed with the memo and without |
| The hostile keeper's reader may say that it knows runs | As strict. A proof for one that knows none must still stand alone |
| The console's joining test (242d435) | Stricter than either earlier form, since it sees both steps and a rising bar |
| Sieges share a large machine (9da666f), and `bench` takes more clients for a burst | Each only adds load |

Then we asked whether the newer checks can fail, by planting bugs. Those in the first six rows were planted together, and each test failed at the line meant for its own.

| planted bug | caught by |
| --- | --- |
| A voting key needs no proof of possession | `a_voting_key_is_taken_only_from_whoever_holds_its_secret` |
| An invitation is not remembered | `an_invitation_admits_one_peer_and_only_on_its_own_terms` |
| An id is not looked for in the window | `a_forged_or_replayed_transaction_changes_nothing` |
| A vote does not name its federation | `a_certificate_of_another_round_epoch_or_federation_certifies_nothing` |
| No seat checks a batch's signatures | **A new attack.** The others hand their forgeries to an honest gatherer, so we added `a_member_gets_its_own_batches_into_blocks_but_no_forgery_in_them` |
| Blocks are dropped whether or not they are archived | **A new test.** The oracle compares the two only at the end, after it has waited for the archive, and the one run that is long enough passed. We added `no_block_is_dropped_while_the_archive_has_no_room_for_it` |
| The file of rows is never synced | **A new test.** The power cut's test makes its torn files by hand, and passed. We added `a_root_is_named_only_between_two_syncs`, and saw it fail with only the first of the two gone |
| An epoch is safe at one place | `an_epoch_is_safe_at_134_places_and_no_sooner`, and none of the five simulations that we tried. The oracle asks for 50 honest pieces, once, at the end, and never looks at a snapshot |

The first forms of two of our own tests failed by our mistakes, and were not committed. One expected a sound batch to be taken from a
member that had just sent a forged one, which seats rightly shun. The other gave an idle log, at a block a second, 900 s for 1,600 blocks.

Our test of syncs then made a neighbour fail on 2f56efd. While it starts `strace`, the child shares the lock on every open file of rows, so one
that had just been closed could not be opened. The store was changed to unlock it (c3a466c), no test was touched, and `torture` was run again.

Two of `torture`'s newer checks could pass on nothing, and were tightened. A history that called itself cut short could be empty. And a revoked
key counted as denied after any error, even "undecided": now the error must be a denial, and the row is read.

The attacks cover forged and replayed transactions, rogue keys, foreign certificates, reused invitations, floods, slow callers and sizes.
The floods prove less than their names say. They fail only if a newcomer is turned back or a booking is given up on, after a minute, so
one that made every booking take ten seconds would pass. We planted nothing for those or for the sizes.

## Stopping

A restart in one process found its port in use, because the task that accepts calls ends a little after the links close. `stop` now waits for the port (9e52032).
That first fix could wait for ever, on the links of roles that a mended disk had just brought back. A review showed it by delaying `listen`, and `stop` now closes those too.
Its test (4de6004) watches for the file with which a peer tries its disk, and stops it just then. Without the fix it never stopped.
A relay's UDP socket outlived `stop` as well, so that a relay which started again at once could be left without UDP (42e9bb6).

## A quarter of the stake, with a third of the seats

The test of peers that leave or vanish failed in two of five runs of all the tests, with a write undecided. Our first guess was that its two dead peers had drawn
67 seats by chance. We dropped that, since it failed twice running and the chance was small, and suspected the ends of epochs, where both tickets were.

Then we ran its scenario 20 to 40 at a time, and kept every peer's `status` when a write was late. One run stopped, in mid-epoch, and all six peers said that
round 3 had heard from only 132 seats, and waited for the two. So the first guess was a true fault, and [the draw was changed](../decisions/sortition.md) (c402b3b). The test was not.

| | before | after |
| --- | --- | --- |
| the scenario, with real processes | 1 of 260 stopped (release build) | 0 of 200 (debug build) |
| the same in the simulation, for 28 blocks | 49 of 3,000, where the odds give about 48 | 0 of 3,000 |
| the test itself, in the debug build, within or beside the rest of its suite | 2 of 5 | 0 of 139 |

Those odds make two failures in five runs a chance of about 1 in 400, and their logs do not say who held the seats. So we looked for a second cause, which is
what the right column is, and found none. `luck_gives_no_third_of_the_seats_to_dead_peers_whose_brokers_have_others` has worse odds, and fails without the fix.

## The tests, looked at a third time

This section comes from a fourth such review. We read every change to a test, an oracle or a limit from 9266307 on.
**Five left something weaker than it was**, and the first hid a slowness of the system's.

| weaker | what we did |
| --- | --- |
| After seed 10090 and three more failed, plans with both rows and churn lost the liar who withholds a snapshot (125a303) | Their limit was wrong, but this changed the workload. `imported_rows_outlive_churn_though_the_first_keeper_asked_withholds_their_snapshot` puts the liar back with a shorter lapse, and fails if nothing was withheld. We also ran such seeds as they had been: see below |
| The test of seeds over 10,000 went from 30 seeds of up to 16 peers to 20 of up to 10 with no overload, after one ran for nine minutes (508a7fa) | We ran all 41 such seeds from 10,001 to 10,045 on 7f5474c. They passed, in 106 s on five cores. The test was left small |
| With terms, `audit` took a lot from any of eight leaders, where seats take one from two | From the first block it now allows those two (026e59c). From any other it lacks the earlier rounds, and still allows eight |
| The oracle checked a sheaf with the very function that it judges | It has its own, and a test now fails if no sheaf is saved |
| The new test of patience never made the votes slow | It does both steps |

| as strict | why |
| --- | --- |
| The tests of certificates have 220 peers and not 200 (c402b3b) | With the new draw, 200 peers have the same seats in every round, so another round's signers are the right ones. No assertion changed |
| The oracle takes a lot from the term's leader or the drawn one, and counts it among a block's inputs (2e3f416) | Honest seats may follow either, and a lot does change the header. A third leader still fails the run |
| Only honest heirs must fill their posts after a loss (7d43d21) | The test was wrong: a liar promises nothing. It now also asks that the vault's later epochs are safe |
| A revoked founder stays until 50 honest places are left without it | This is a change of timing after seed 151 failed, but the system was mended too, the wait is the promise's own condition, and it fails if that never comes. The last audit is stricter, since it no longer counts the disks of those who have gone. But the wait knows who lies, which an operator does not, so it does not test the runbook's rule |
| The test of Ctrl-C restores the signal's handler | It changes only how the test was started |

We also read sheaves, terms, the new draw, a keeper's newer disk and the archive's stretches as an attacker would, and found no way to a wrong answer.
A sheaf's path shows its neighbours' ids and carries their signature, so one that was signed and never sent could be sent by whoever guessed its bytes. Its 16 random bytes prevent that.

**One member could slow every light booking.** From 85fa557, a few signatures waited until no batch was being checked, and a batch with only folds is free to send.
Among five real peers at 100 bookings a second, one sent the same batch of folds every 10 ms. The median booking went from 0.13 s to 1.5 and 2.9 s in two runs, and the slowest took 6 s.
Since 1c67ebe only signatures are waited for, and the same flood gave 0.14 and 0.18 s. Since 93082ce folds are paid for too: a peer's jobs took 2.6 s of the processor
and not 23, and the medians were 0.20 and 0.26 s. No test of floods would have failed, since none bounds a wait.

### What the missing liar hid

We put it back into the seeds with rows and churn, on c01d83e, and gave the first snapshots as long as the settings do. Of 170 that finished, 162 had no snapshot withheld. Eight waited
thousands of blocks for a snapshot to lapse, so churn began with an archive of over 500 epochs and not of a few. Several more had not finished after nine to twenty minutes.

| of those eight | |
| --- | --- |
| 10573, 10654, 10771 | Passed |
| 10027, 10333, 11077 | A revoked peer had not handed on its pieces after 900 s. With ten times as long, the first two passed, after 7,833 and 1,382 s. We did not try the third |
| 10528, 10957 | A minute after the faults, the archive was 20 and 14 epochs behind. In the first, heirs with 93 places were still filling its oldest epochs, so no new one could reach 134 |

We saw nothing lost. But an heir should take the newest epochs first, since seats must keep those until it does. And under faults an heir fills out of order, so that its post has more than
the four stretches that the log records, and is taken to hold less than it does. Both [were changed later](../decisions/archive.md#new-epochs-do-not-wait-for-old-ones), and a test now has so long an archive under churn.

### When Porcupine ran out of time

At 2,000 bookings a second, one group of four keys had 388 operations, and no verdict after two minutes. The other seven groups each took under half a second.
One of its keys shares no operation with the other three, and apart the two parts took 0 and 117 ms. Together they took 7 minutes 37 s, and were linearizable.

So the test was wrong: it had Porcupine try every way to interleave histories that cannot affect each other. A fifth review made it split each group into the parts
that no operation joins. The operations, the groups and the two minutes for a group are as they were. On that same record, that group now takes 0.11 s.
A value that was never written, planted in 108 places in the record, was refused each time in under a second. On 20,000 small random histories, legal and not, the parts and
the whole always agreed, and a test keeps 4,000 of those. With the joining taken out, it fails, as does one of a transaction that is half applied.
A group that is all one part could still run out of time, and that is still a failure.

## The tests, looked at a fourth time

This section comes from the fifth such review. We read every change to a test, an oracle or a limit from 7149325 on.

| change | judgement |
| --- | --- |
| A staged stall stands in for the assertion that seed 4568 has three kinds of fault (6994dfa, 17f4061) | Stricter, and the seed is still run. With 5ffafb7 taken out, each of its three seeds fails on the pieces that the peer lacks. So does the test on today's code, if mending ends 12 blocks early |
| The test of a withheld snapshot counts those given up, and not the blocks that it took (8aec2c8) | It keeps its old plan, adds another, and now bounds the wait. It fails if the liar does not withhold, and if the archivists' word is ignored. **But it no longer needs the log's own patience**: with that taken out, it passed, and so did eight other simulations of snapshots. We added `a_keeper_that_never_offers_its_snapshot_is_passed_over`, which then fails |
| The test of leaders' terms has bounds five times as wide, since a term went from 8 rounds to 40 (ce75957) | The promise itself is weaker, and the bounds follow it. But neither form's bound on a leader's share would stop a term that never ended, and the least number of failures, which would, went from 50 to 5. It now also asks that the longest term is exactly 40 |
| A swamped client's write may take 1 s and not 0.6 (84b529d) | Its aim went from 0.5 s to 0.9, in the same round that brought it. The test also bounds the whole wait now. It is no fault test |
| A late heartbeat is excused if its peer was dead | [We changed this one](../decisions/presence.md#a-test-that-called-a-dead-peer-live) |
| With `--destroy`, the crashing caller is given the newest peers, after a run failed | The test was wrong: it had no living peer to call. What it must be told is unchanged |
| `torture` gained `--stakes` and `--destroy` (9889f3c) | Without them its plans and its allowance of faulty seats are as they were. This is by reading |

**The run of `scripts/destroy` that stopped the log** broke no promise, but not quite for the reason given. By the standing condition the dead are not faulty, so only the
liars' 33 or so seats were. But nothing promises a block without 134 honest seats that are running, and [threats.md](../../docs/design/threats.md) says that silencing 67 stops the log. Six dead and
five liars of 30 are due 73, so those flags ask for more than is promised, and when they pass it is because liars voted or were among the dead. The list of promises had no condition for going on, and now has.
`torture --destroy` refuses such flags.

## Earlier runs

These were recorded by those who ran them. A seed has the flags that [earlier-checks.md](earlier-checks.md#the-runs) gives it, but for those before the archive.

### On 8b39475

| on 8b39475 | 4 peers | 16 peers | imported rows | stakes | destroy | 300 peers |
| --- | --- | --- | --- | --- | --- | --- |
| **result** | passed | passed | passed | passed | passed | passed |
| liars | 1 | 1 | 1 | 1 | 2 | 15 |
| faults, counting each kill of a crash loop | 42 | 33 | 41 | 42 | 28 | 28 |
| peers replaced | 3 | 15 | | 18 | 16 | |
| operations | 130,347 | 131,093 | 515,435 | 140,785 | 211,384 | 29,063 |
| of those, failed and wrote nothing | 65,928 | 66 | 76,427 | 80 | 7,503 | 156 |
| commits | 28,047 | 89,151 | 257,201 | 95,147 | 133,461 | 18,767 |
| undecided, and all settled | 1,928 | 145 | 2,927 | 252 | 151 | 203 |
| reads held against the replay | 174,341 | 437,449 | 1,459,360 | 462,595 | 693,228 | 97,814 |
| changes that watches gave | 510 | 612 | 2,138 | 708 | 1,216 | 483 |
| request keys, and crashes of their caller | 588, 136 | 781, 116 | 609, 135 | 500, 81 | 2,010, 383 | 316, 133 |
| displacements that a holder heard of | 51 | 83 | 49 | 78 | 192 | 33 |
| keys that were revoked while they wrote | 37 | 59 | | 68 | | |
| changes of stake | | | | 51 | | |
| old receipts verified | 44 | 45 | 52 | 47 | 52 | 43 |
| blocks audited | 685 | 701 | 1,511 | 870 | 2,188 | 565 |
| operations that Porcupine ordered | 1,266 | 1,324 | 3,262 | 1,413 | 2,013 | not run |
| blocks that `tlog` accepted | 711 | 718 | 1,570 | 893 | 2,240 | not run |

Up to four of the first five ran at once, on 20 cores. At 4 peers, a minute's pause and the liar leave 100 seats, and no booking went through for 57 s.
The run at 300 fell behind its plan, so its last fault came after the load.

With `--timings`, at 4 and 16 peers, the worst waits were 0.38 and 0.26 s for a dead peer, 0.93 and 0.59 for a paused one, 0.22 and 0.40 after a partition, and 2.65 and 2.68 after a restart of all.

### Before that

The whole check was made on 7f5474c.

| peers, liars | seed | commit | operations | commits | undecided, looked up | peers replaced | Porcupine and `tlog` | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16, 1, with `--stakes` | 12 | e07e968 | 133,170 | 40,617 | 608 | 12 | 1,350 operations, 682 blocks | passed |
| 20, 2, with `--destroy` | 13 | e07e968 | 206,792 | 101,062 | 197 | 16 | 1,993 operations, 2,245 blocks | passed |
| 4, 1 | 9 | e26a440 | 130,305 | 27,641 | | | both ran | passed |
| 16, 1 | 8 | e26a440 | 131,084 | 89,147 | | | both ran | passed |
| 4, 1 | 9 | b90087a | 130,271 | 27,554 | | | both ran | passed |
| 16, 1 | 8 | b90087a | 131,094 | 89,165 | | | both ran | passed |
| 300, 15 | 10 | b90087a | 29,047 | 18,389 | | | not run | passed |
| 4, 1 | 9 | 7f5474c | 130,234 | 28,053 | 1,301 | 3 | 1,230 operations, 630 blocks | passed |
| 16, 1 | 8 | 7f5474c | 131,099 | 89,118 | 200 | 14 | 1,304 operations, 684 blocks | passed |
| 16, 1, with imported rows | 11 | 7f5474c | 517,899 | 275,044 | 2,779 | | out of time, so no `tlog` | **failed**: no wrong answer, but Porcupine gave none |
| 300, 15 | 10 | 7f5474c | 29,066 | 18,703 | 271 | | not run | passed |
| 12 on 12 machines, 1 | 5 | 7f5474c | 358,063 | 226,576 | 1,450 | | not run | passed |
| 300, 15 | 10 | 026e59c | 29,064 | 18,764 | 228 | | not run | passed |
| 16, 1, with imported rows | 11 | 26fc319, with 026e59c's `audit` | 516,182 | 262,460 | 2,892 | | 3,342 operations, 1,483 blocks | passed |
| 4, 1 | 9 | 1cab14f | 130,481 | 29,082 | 1,878 | 3 | 1,220 operations, 653 blocks | passed |
| 16, 1 | 8 | 1cab14f | 131,096 | 89,142 | 177 | 14 | 1,324 operations, 715 blocks | passed |
| 300, 15 | 10 | 1cab14f | 29,065 | 18,770 | 208 | | not run | passed |
| 12 on 12 machines, 1 | 5 | 1cab14f | 358,041 | 226,636 | 1,385 | | not run | passed |
| 4, 1 | 9 | c3a466c | 130,317 | 27,928 | 1,869 | 3 | 1,276 operations, 775 blocks | passed |
| 16, 1 | 8 | c3a466c | 131,098 | 89,159 | 184 | 14 | 1,308 operations, 713 blocks | passed |
| 300, 15 | 10 | c3a466c | 29,063 | 18,717 | 239 | | not run | passed |
| 4, 1 | 9 | 2f56efd | 130,339 | 27,995 | 1,942 | 3 | 1,211 operations, 767 blocks | passed |
| 16, 1 | 8 | 2f56efd | 128,295 | 69,657 | 162 | 15 | 1,293 operations, 738 blocks | passed |
| 300, 15 | 10 | 2f56efd | 29,065 | 18,667 | 287 | | not run | passed |
| 4, 1 | 9 | e3b8046, with 25cd5cd | 130,791 | 32,111 | 1,156 | 3 | 1,235 operations, 635 blocks | passed |
| 4, 1 | 9 | 2e244a0 | 130,918 | 31,787 | 2,145 | 3 | 1,215 operations, 687 blocks | passed |
| 16, 1 | 8 | 2e244a0 | 131,102 | 89,177 | 168 | 14 | 1,317 operations, 734 blocks | passed |
| 300, 15 | 10 | 2e244a0 | 29,067 | 18,527 | 366 | | not run | **failed**: no wrong answer, but a peer stopped |
| 4, 1 | 9 | 4635581 | 130,333 | 27,908 | 2,010 | 3 | 1,231 operations; stopped at block 2 | **failed**: a proof was not served. [Fixed](#churn-and-two-checkers-from-elsewhere) in 2e244a0 |
| 16, 1 | 8 | 4635581 | 131,100 | 89,215 | 145 | 14 | 1,283 operations, 724 blocks | passed |
| 16, 1 | 8 | 4635581 | 131,098 | 89,216 | 139 | | 1,282 operations, 671 blocks | passed |
| 300, 15 | 10 | 4635581 | 28,805 | 16,617 | 379 | | not run | passed |
| 4, 1 | 9 | e3a199e | 130,961 | 31,850 | 2,255 | 2 | 1,106 operations, 550 blocks | passed |
| 16, 1 | 8 | e3a199e | 125,768 | 51,320 | 463 | 9 | 1,137 operations, 637 blocks | passed |
| 300, 15, run during development | 10 | 34cdd3a | 29,064 | 18,505 | 350 | | not run | passed |

At 4 and 16 peers the long pause was a minute, and at 4 peers about half of the operations failed, which is to say that they wrote nothing.
That pause and the liar leave 100 seats, and on 7f5474c no booking went through for 52 s. With imported rows each broker booked 125 times a second,
so its transactions shared signatures, as a block that we fetched showed. On c3a466c the run at 300 fell behind its plan, so its last fault came after the load.
The runs at 4 and 16 peers also passed on 5168044, with 130,204 and 131,095 operations.

| on 7f5474c | 4 peers | 16 peers | imported rows | 300 peers | 12 machines |
| --- | --- | --- | --- | --- | --- |
| faults, counting each kill of a crash loop | 42 | 33 | 41 | 28 | 16 |
| reads held against the replay | 172,518 | 439,199 | 1,544,485 | 97,572 | 1,245,599 |
| changes that watches gave | 496 | 612 | 2,156 | 473 | 2,192 |
| request keys, and crashes of their caller | 571, 131 | 792, 118 | 711, 128 | 287, 146 | 2,130, 319 |
| displacements that a holder heard of | 54 | 77 | 66 | 30 | 211 |
| keys that were revoked while they wrote | 39 | 58 | | | |
| old receipts verified | 38 | 45 | 52 | 41 | 52 |
| blocks audited | 622 | 659 | 1,394 | 460 | 1,727 |

**The run that Porcupine did not finish** counts as failed, and was not repeated. It has two minutes for each four keys, and one group took longer.
Afterwards we gave it that same record with more time, and it found all eight groups linearizable, that one in 7 minutes 37 s. Every other check in the run passed,
but `tlog` comes after it and needs the live peers. [It is quick now](#when-porcupine-ran-out-of-time).

**The peer that stopped** on 2e244a0 left in good order, with status 0, which it does only on SIGINT or SIGTERM. `torture` sends neither while
faults strike. Three seconds earlier we had sent SIGTERM by hand to the stale process id of another job, which this peer had
very likely been given since. The peer's id was not kept, so that is not proved. The run counts as failed, and was not repeated.
Every other part of that run passed.

These came earlier, before the archive, and with 15 kinds of fault:

| peers, liars | seed | commit | operations | commits | undecided, looked up | result |
| --- | --- | --- | --- | --- | --- | --- |
| 4, 0 | 3 | 338394a\* | 176,336 | 96,366 | 144 | passed |
| 16, 2 | 4 | 338394a\* | 110,867 | 62,401 | 303 | passed |
| 4, 1 | 9 | b515ea4 | 80,371 | 43,100 | 512 | passed |
| 16, 1 | 8 | b515ea4 | 72,462 | 42,067 | 213 | passed |
| 12 on 12 machines, 1 | 5 | 338394a\* | 357,206 | 220,838 | 926 | passed |
| 300, 15 | 10 | b515ea4 | 28,452 | 3,405 | 12,527, none settled | **did not finish**, since lookups were [too slow](#what-it-found) |

\* Built just before that commit was rebased, on 03d2697.

**On 12 machines**, each peer ran under `dev --hosts`. On 7f5474c there was no thirteenth, so the load ran beside the liar's peer. Three times, once during a partition,
all eleven honest machines lost power within two seconds and the liar was killed. Single machines lost power five times. One came back with an
old disk and one with an empty disk. There were five partitions: two were one-way, and two had no side at two-thirds. Nothing that began in
those two was saved before they healed, though the load could then reach only its own side. One peer was paused for a minute, and one's clock was put an hour fast for 10 s.
One's disk was filled for 15 s, and its `status` blamed the disk and nothing else. In the earlier runs the load had a machine of its own, and all twelve lost power at once.

### What faults cost on 7f5474c

From `harborline torture --timings --longest 5 --rounds 2` on 7f5474c, with 200 bookings a second. The two runs were side by side, with priority
on a machine that was running other tests. Each cell has every case, in seconds, but for two one-way cuts and a restart inside a partition. The last column is from the run on 12 machines, which had a liar.

| | aim | 4 peers | 16 peers | 12 machines |
| --- | --- | --- | --- | --- |
| slowest booking while one peer, and so at times the leader, is dead | a delay under 1 | 0.35, 0.56 | 0.25, 0.25 | 0.38, 0.40, 0.46, 0.66, 1.01 |
| the same while one is paused | | 0.69, 0.71 | 0.69, **1.63** | 0.66, in its first 9 s |
| from a partition's healing to a new booking's receipt | 5 | 0.10, 0.22 | 0.17, 0.38 | 0.16, 0.75, 1.06 |
| from starting every peer to a new booking's receipt | 15 | 2.60, 2.62 | 2.58, 2.63 | 3.42, 3.53 |

The first two rows are whole waits, of which up to 0.24 s was usual on one machine. On 12, one booking took 1.36 s before any fault.
At 300 peers, amid the other faults, the last two took 0.77 and 11.3 s.
[patience.md](../decisions/patience.md) has the earlier runs, and why they were slower.
