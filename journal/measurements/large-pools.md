# What a pool of 1,000 costs

Every figure is of one run on 88 two-core machines in four sites, with 3,000 peers, crews of five, 1,024 shards and a tenth of the stake lying. The machines differ in speed by a factor of two.

## The problem

The [coded payload](../decisions/payload.md) passed the simulation, and overload among 16 real peers. On the machines it was worse than the old path: offered 7,000 a second it committed 2,049, and the median booking waited 57 s.
**Our wrong guess** was that the payload was the round's cost. It was a quarter of the bytes. The rest came from members and keepers who were late and asked for help, and the simulation's
small pools had too few of either to show it.

## Each bottleneck, in the order found

| what showed | cause | change | after |
| --- | --- | --- | --- |
| Deltas were half of all bytes, 131 KB a commit | 700 members off duty were each sent every outcome. A third of the seats are always later than the quorum, and their crewmates asked another seat after 40 ms, for every block since their tip | Only batchers get outcomes. A member asks at once only if it is about to be needed, and only for what it lacks (7238558) | 70 KB a commit |
| 207 MB/s of pieces and headers, and 11,000 handshakes a second | A keeper whose feed was late asked a member that had no runs, then a few fellows who were late too, and then 75 seats for the whole block | It asks a seat that decided the block, and every fellow before it rebuilds (0562e24) | Under 1 MB/s of pieces |
| Fold certificates were four-fifths of a light payload | Every shard folded every 32 blocks | [Fold when there is enough](../decisions/quiet-peers.md) (8923a2b) | Shreds fell from 160 to 57 MB/s at 1,000 a second |
| 25,000 handshakes a second for half a minute | The next pool made its 400,000 links in 62 blocks | They are spread over the half epoch that there is (0562e24) | 7,000 a second, with epochs of 700 blocks |
| 23 MB/s of the registry | One missed feed made a peer ask for its whole place again | A feed from ahead of the tip counts as being fed (30faab4) | 0.4 MB/s |
| | A fold's witness was checked on the one worker that also checks the next payload | Folds and answers have workers of their own, at a lower priority (30faab4) | Not measured alone |

Together these took the most that was committed from 2,050 a second to 4,360.

**Readers' leases** were lengthened from 128 blocks to an epoch before they ever ran here. By arithmetic, 88 clients and 900 keepers would have made 5,000 look-ups a second, each with a pairing.

## Overload

| | offered 12,000 a second, it committed | a booking that was let in waited, at the median | refusals ended after |
| --- | --- | --- | --- |
| a client cuts its window when it is late and any batcher says "busy" (30faab4) | 2,755 | 14 s | 21 s. It also refused bookings at an epoch's edge, at a quarter of that load |
| a batcher holds only what two leaders will take, and a client begins nothing while a third of its writes are turned back (63e23be) | 3,441 | 14 s | 2 s |
| that batcher, and a client's allowances [scaled by its share](../decisions/many-clients.md) | 4,161 | 3.2 s | 4 s |

The first rule rested on a wrong guess, that a batcher's refusal by the age of each broker's queue would bound the backlog. With 3,000 brokers over 64 batchers, hardly any broker has two bookings in one queue.

That last row is of dd11f19, whose liars also propose payloads of 8 MiB. **It is worse below capacity than 30faab4 was.** In its first run it refused 0.9% at 3,000 a second. In its second, across an epoch's end,
it refused 10% at that rate, and committed only 2,415 of 4,000. The new liars and the smaller allowances came in together, and we did not run them apart, so we do not know which is to blame.
The allowances are the suspect for the refusals, since they [cost the same in the simulation](../decisions/many-clients.md).

## Resends fed on themselves

A simulated test with 66 silent seats and 5% loss began to fail when an unrelated change moved its draw. Rounds that had waited for a resend lengthened the timeout, and the wait
before a resend was a third of the timeout. Resends now follow the quickest recent round. Twelve draws took 41 to 153 s for 60 blocks before, and 42 to 85 s after.

## What is left

At 1,000 bookings a second the machines are already 52% to 58% busy, with four blocks a second and 16,000 messages a block:

| cores, of 176 | at 1,000 a second | at 4,357 a second |
| --- | --- | --- |
| 872 members | 37 | 46 |
| 2,128 other peers | 14 | 19 |
| the load | 4 | 8 |
| the machines' tunnels and kernels, outside those processes | about 37 | about 54 |

That is 10 ms of a core for each member and block, and 1.6 ms for each other peer, where a quiet core with warm caches takes [1.3 to 4.2 ms](budgets.md) and [0.6 ms](../decisions/quiet-peers.md). The profile is flat: pairings are 6% of a machine, and no
other function has 2%. From 3,000 a second the slowest tenth of the machines are over 90% busy, and with a tenth lying the quorum then needs nearly all of the rest.

[What came next](fixed-cost.md) showed the rest of this page to be a wrong guess.

So the fixed cost of a block must fall by half before the cost of a booking matters. We would try, in this order:

1. **Feed most peers less often.** Under load about half of them ask for a header in each block, because a late seat's feed comes after the next block's. A peer that no one asks could wait for it.
2. **Spare members off duty their pairing**, by checking only the certificate of the block before their turn.
3. **Keep a committee for a few rounds**, so that most members follow the state in bulk. That changes the odds in the threat model, and needs its own argument.
