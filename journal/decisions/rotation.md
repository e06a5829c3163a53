# Replacing keepers that lie or stay silent

## The problem

A keeper was replaced only when its heartbeats lapsed or it never said that it had filled. A shard whose keepers all stayed present and served no one
was unreadable for good, and took no writes after 255 unfolded runs.

It was also easy to bring about. Places went to the idlest peers, and idle peers cost nothing to enrol. In a test with 32 shards of 5 keepers, ten brokers
who shared a tenth of the stake took 140 of the 160 places, and all of 17 shards.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Replace the keepers of a shard whose cut stays unfolded | Keepers that fold, and refuse readers, never show. Overload delays every shard's folds, and would then add copying |
| Audits by a panel, as in the archive | The panel's keys are public, so a keeper can answer it and no one else. An honest keeper that is slow can fail |
| Complaints from clients | A shard may have one broker for a reader, so the threshold must be one that liars meet too |
| **Each term, draw one keeper for each shard by stake** | Chosen. It needs no evidence, so it works whatever the keepers do. It is slow, and copies rows when nothing is wrong |

An unfolded cut could bring a draw forward. That would help only against keepers that do not try to hide, so we left it out.

## The choice

[The rules](../../docs/design/keepers.md#rotation) are short, and each part answers one attack.

- **The draw is over all the stake**, present or not. Otherwise liars who know their own lot could shift the line by coming and going. A leader can still withhold a block to have a draw made again.
- **Tenure.** A keeper that has just made way is idle, so the rule that evens the load would give it the heir's place at once. With tenure, the
  brokers of the last 20 draws keep their places while their peers stay.
- **An heir has 32 terms to fill.** The usual limit, a heartbeat's life, assumes that those who claim to hold the shard will give it.
- **Eligibility** stops liars from taking a shard before its draws have begun. The ten brokers of the test now have at most 32 places, and at most 2 in any shard.
  The price is a less even load: where one broker of 16 has 26 of 56 peers, the busiest peer keeps 15 shards, and kept at most 14.

The default term makes one draw in 16 blocks, and copies about as much as churn of 5% an hour does. With 20,000 peers and 3,000 brokers, the registry's step
took 214 µs in a block with a draw and 78 µs in one without, at best of 50 in the dev profile. Each draw also makes the shard's keepers fetch their
entries twice. We have not measured that, or the copying, on a large federation.

In simulations with a term of 300 blocks, where both keepers went bad, a shard was unreadable for 415 blocks when they were silent and 263 when they lied. With 20 silent keepers among 50 peers it was 629.

## What else was in the way

- A client whose keepers all lied at once never fetched their list again, since only silence or a refusal made it doubt the list.
- A client asks the keepers one after another, up to a second apart, so it might give up before it reached the heir. The lately drawn now follow the first few.
- Old keepers could keep an heir from the archive. One chunk made its rows newer than the snapshot, so it dropped them and asked the same keepers again.
  One run at a time reset its count of failures.

## The wrong guess

Eligibility first applied only to moves that even the load. But a liar can make an empty place by leaving, have an ineligible fellow's idle peer take it, and come back
at an honest keeper's cost. So the eligible come first for empty places too, and are sought out for them.

## A stalled shard could draw the keepers that had failed it

`a_shard_whose_keepers_fold_nothing_gets_another_within_a_thousand_blocks` failed once version 2's genesis changed the lots. The shard gets two draws in that time, and both fell on its two keepers,
which among twelve brokers happens one time in 36. The test had passed by luck. From version 2 on, a stalled shard's draw passes over brokers with no further peer present. The line of stake is unchanged, so liars still cannot shift it under a known lot.
