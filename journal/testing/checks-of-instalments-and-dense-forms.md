# The outside check of instalments, dense forms and freight's pure core

[Instalments](../decisions/instalments.md), [dense forms](../decisions/dense-forms.md), [near proxies](../decisions/a-shorter-path.md), the links' spare lane and [freight's pure core](../decisions/freights-pure-core.md) had each been reviewed alone.
A checker who wrote none of the code ran them together against [the numbered promises](../../outside/promises.md), on a busy machine. Each run had a new seed, and ran once.
**No confirmed write was lost, no door went twice, and no read was stale.**

The first five runs were of an optimized build of 151c0185. The rest were of a later build, made after 2fc51687 had merged the fixes to instalments and to the choice of proxies.

## The recorded runs

| part | seed | faults | calls | violations |
| --- | --- | --- | --- | --- |
| `freight-liars` | 9301 | 23 | 21,983 | 0 |
| `dock` | 9302 | 14 | 12,349 | 0 |
| `requests` | 9303 | not counted | 22,664 | 0 |
| `freight-side-by-side`, through the switch | 9304 | 53 | 41,237 | 0 |
| `recovery-edits`, which [had failed](checks-of-version-4.md#the-failure) | 9305 | three recoveries | not counted | 0 |
| `recovery` | 9307 | 4, and the recovery | 4,314 | 0 |
| `torture`, below | 9309 | 4 | 251,575 | 0 |
| `freight-large-pool` | 9310 | 23 | 23,666 | 0 |

`ticket_read_in_a_lost_block` and `mending_meets_the_schedule` now pass. So do two scripts that are not in the repository: a keeper with another log's import serves at once after a recovery, and root gives its peer's keys to no other user.
A `webhooks.toml` that only root can read still keeps a peer from starting, and the message names the cure.

## Instalments under faults

`torture` ran seven peers, one of them lying, at 4,000 bookings and 100 appointments a second. Its faults were `kill`, `kill-half`, `pause` and `lose-rows`, and it skipped `wipe`, since 66 seats were faulty already.
At least 23 blocks were joined from instalments, and the audit of all 713 blocks passed. The faults came close together, and 68,497 operations failed, all truthfully. After each fault a new booking took 4.3 to 6.1 s.

The log was then closed, and its export of 196,863 keys verified. `dev --import` restored it into 8 shards, with new root keys, and that federation's export had the same keys and gave the same `roots`. No load was opened there.

A wrong guess: that `dev` could resume the folder that `torture` leaves. Those peers listen behind `torture`'s forwarders, so the log waited until each `listen` was put back.

## A stale read, and a load sealed to a revoked key

A script, which is not in the repository, ran twelve peers of eight brokers under steady writes, with seed 9308. One voter lied.

**Reads.** Twelve times, a broker's voter and its gateway were paused, cut off, or restarted from an old disk while cut off. When cut off they still heard each other and the liar.
Keys, folders and a facility's day were read at ten gateways throughout. All 10,358 answers were as high as every write and read that had ended before they were asked for. Of those, 196 were asked of a struck gateway, and 259 more were refused.

**Keys.** Four gateways booked, and so learned the sealing keys. Two were then cut off, one paused and one killed, while an owner ran `revoke` and a holder `rekey`. Once those had ended, the four were sent 100 bookings, starting before they were let back.
An envelope carries the XOR of both public keys, so a block shows which keys a load was sealed to, even if its transaction conflicted. No disk's new blocks had a replaced key.
That search was weak, since a disk has only a share of each block: it found the new keys just 10 times for 83 bookings.

So the script ran again with seed 9312 and three faults, and searched whole bodies, which receipts have. None of the 68 blocks after the revocation had a replaced key. The search found the new keys wherever an answer placed a booking, in 39 cases of 39. None of 6,933 reads was stale.

Neither try would see a transaction that reached a proxy and no block.

## Changed tests, read a second time

| change | verdict |
| --- | --- |
| `brokers_with_two_thirds_of_the_stake_recover_every_confirmed_booking_and_fewer_cannot` [now wants "unknown"](../bugs/client/ticket-of-an-abandoned-block.md) | The old "failed" was wrong: of two salvages' 80 seats only 40 are sure to be honest. The new answer is exact. The window hardly ever ends within the kept blocks, so "failed" now rests on two other tests of recoveries |
| The attrition ordeal waits until some survivor is up (47bfbf43) | The old wait ended at once if no peer was running. The blows and the checks are the same |
| `instalments_that_are_lost_are_fetched_and_cost_no_round` | Its assertion is restored, on the same plan |

By reading, [the sooner wave](../bugs/consensus/lost-instalments.md) is slower in one rare case. If an instalment goes whole, a wave reaches only those who have asked, and the count starts again.
With seven members, one dead and five short, the last two then wait for the proposal's resend. That costs only time, and was not run.

## Not reached

- The first five runs on the later build, and instalments in a large pool, at the switch or in a recovery.
- Power cuts, full disks, wrong clocks, `slow-links`, `archiving-*`, `twins`, `rogue`, the parts `keys-*`, and the other cases. So the spare lane met no slow line.
- Upgrades from before 0.2.0, leases, Python and TypeScript as clients, and more than one machine.
