# Linking to the next pool evenly

## The problem

[Among 20,000 peers](../measurements/where-the-time-goes.md#the-worst-seconds), handshakes rose from 2,800 a second to 47,000 around an epoch's edge, and the new pool's first 27 rounds were slow.
Those counts are of both ends. Their sum over 50 s is 1.5 million, which fits one link from each of 400 members to each of about 1,900 front keepers.

A member dialled those keepers eight to a block once it had the registry, which is 156 to 32 blocks before its epoch. So about half of the links came after the edge, while reads were waiting for them.

## The options

| option | why or why not |
| --- | --- |
| New members follow the state from the draw on | It adds a quarter to all deltas |
| New members fetch only the keepers' lists, with a proof | A new topic, and a second copy of those rows to keep fresh. Not built |
| Longer epochs | The burst is only rarer |
| **Keepers call members** | Chosen. A keeper has the roster within 125 blocks of the draw, and already goes through it evenly to decode its keys |

## The choice

While a large pool is busy, a front keeper dials each member of the next pool as it decodes that member's key, until a sixteenth of an epoch before the edge (`node/warm.rs`). Each keeper starts at a member of its own.
A block's share of those calls is now rounded by lot. Rounding up would put two calls in each early block where the mean is 1.3.

No message changes. The member holds such a link as a stranger's until it has the registry, and a peer keeps up to 4,096 of those. A keeper behind NAT now makes the call itself, and so needs no relay for it.
A member behind NAT is not called, since a review found that 1,900 links would then go through its relay. It dials as before.

Members still go through the keepers as before, since a dial costs nothing where there is a link. That covers keepers of release 0.2.0, keepers that are new, a load that begins late, and a member that has restarted.

## What it gains

`keepers_link_to_the_next_pool_evenly_from_the_draw_on_and_not_at_the_edge` counts when two simulated peers first need a link. It has 126 members, 21 front keepers outside the pool, a draw at block 125 and an edge at 250.
"Members call" is the same run with the dials of peers outside the next pool left uncounted. The test fails on that.

| new links in the ten blocks from | 120 | 130 | 140 | 150 | 160 | 170 | 180 | 190 | 200 | 210 | 220 | 230 | 240 | 250 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| those keepers', if members call | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 118 | 207 | 108 | 90 | 0 |
| those keepers', now | 13 | 42 | 43 | 50 | 51 | 53 | 52 | 41 | 56 | 71 | 43 | 8 | 0 | 0 |
| all peers', now | 58 | 139 | 180 | 205 | 357 | 331 | 365 | 383 | 373 | 410 | 240 | 86 | 1 | 8 |

Among 20,000 peers, by arithmetic, 760,000 links take 310 to 440 blocks. That is about 10,000 a second, or 20,000 handshakes by the counters, and few are left for the edge.

The other links were even already, by reading. Peers outside the pool dial their feeders as they get the roster, over 125 blocks. A gateway greets its next proxies 4 to 20 s apart, which `the_next_pools_links_are_made_a_few_at_a_time_and_none_at_the_edge` shows.

## What is left

- [A later run among 20,000 peers](../measurements/the-peak-at-full-size.md#the-worst-seconds) had no slow first rounds, but had other changes too. **Nothing shows that this one made them quicker.** The simulation's links cost nothing. The old peak cost a member about a twentieth of a core by arithmetic, so the slow rounds may have another cause. Reads that waited for a handshake are the surer gain.
- The total is unchanged, and grows with members times shards.
- Just after an edge, each gateway times its new proxies with up to two nonces and nine pings. That makes no link, and is not spread out.
- This was not run beside real peers of 0.2.0, or behind NAT.
