# Three seeds, and a soak

[Three seeds of about 1,000](last-checks-of-0.2.0.md#the-simulation) failed on 0.2.0, and no one had looked into them. Two of them are no hang, and the third seems alike. A newcomer with only the genesis file was still getting on when the test's patience ended.

They share a cause. A checkpoint must be [seconded by the verifier's own pool](../bugs/membership/leap-on-silence.md), and churn had replaced the first pool. So the newcomer had to walk every epoch, and these plans have epochs of a second or a few.

## 940252

It has epochs of 3 blocks, and fails in the same way on this release. The test makes a new client for each try, gives it about 20 s amid faults, and throws its progress away. A line in the debug log now says how far each one got.
Of the last 39 tries, most ended between blocks 24 and 1,107 of a log that grew from 587 to 1,335 blocks. Three got nowhere, and two caught up and still failed to enrol their peer. They did not stop at any one place.

**A wrong guess** was that `checkpoint_sync` asks the wrong peer for a roster. That would stop every client at the same block.

## 940423

It has epochs of 2 blocks, and fails on 0.2.0 with the same message, after epoch 600. On a later build new clients failed try after try in the same way, and then got through.
That run was stopped at epoch 1,100. No one noted how far each client got, so that this seed has the same cause is inferred, and not shown.

## 940668

It fails on 0.2.0, and passes on this release, where the seed tells another story. "Peer 6 is mending height 242" looked like one block that could not be had, and that guess was wrong too.

| simulated second | peer 6 |
| --- | --- |
| 301.45 | loses its disk, in the run's last fault. The test's 60 s begin just after that |
| 303 to 341 | walks from genesis, at about 2 s for each epoch of 19 blocks |
| 342 to 348 | fills its shards |
| 348 to 363 | mends its block store from block 39 to 242, further at nearly every look |

It had some 500 blocks to go, at 14 a second.

## What is left

The seeds' limits were not changed. A walk that is logarithmic in the number of epochs needs a checkpoint that a stranger may believe, such as one that all brokers have signed. That was not built.

## The soak

`harborline-sim 1 --soak DAYS` runs four offices and two laptops, with 100 epochs of two blocks for each day. The laptops sleep every night and weekend, and one for 30 days. There are upgrades and losses of power, and halfway all four offices are replaced.
It ends as any seed does, by reading every key back and auditing the disks. The tests run a week of it.

A week passed, with 1,527 blocks in 48 s and 420 MB. **A whole year has not been run.** At that pace it would take 40 minutes at least, and the simulation's memory grows with the log.

The simulation has no addresses, so no peer moves in it. [Real peers](../bugs/client/moved-offices.md) test that.
