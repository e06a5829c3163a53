# A busy leader took nothing from the batchers that had the most

**How it showed.** `one_brokers_flood_neither_keeps_out_nor_long_delays_a_heavier_load` allows a p99 of 5 s. It held on its own seed, but missed on 8 of seeds 1 to 72, and any change
to a message gives its seed a new story. This runs it on seed 6:

```sh
harborline-sim 6 --load --pool 16 --machines 4 --seconds 5 --rates 7333,2750,2750,2750 --liars 7 --schemes flood-transactions --flood 33000 --lies
```

**What the tail was made of.** We traced the slowest bookings of seeds 6 and 22. Each read in 0.2 s or less, and had its receipt 1 to 2 s after a leader took it. The rest, 3 to 5 s, it spent
at one batcher, of which up to three leaders in a row took nothing, though their payloads were half empty. After three such payloads a batcher sends only 32 KB a round, and grows by half from there.
Meanwhile it had eight brokers' bookings queued.

**The cause.** A leader that seals ahead of its round checks for two more jobs, and leaves the rest. Batchers took turns in those jobs by weight, but a part was checked whole or not at all.
So the lightest parts went first, and a batcher with a full part of 128 KB often got nothing, while those with less got all of it. One payload took all of 199 KB from one batcher, and none
of 339 KB from another. The flood is at every batcher, so it lost nothing by that. The batchers with the most honest bookings did.

**The fix.** The turns are of single transactions. A job has an equal weight from each batcher, and a part may be checked over several jobs. The leader already told each batcher how many of a
part's first transactions it took, so no message changes, and nor does any constant.

| the worst p99 of a seed's three spells, over seeds 1 to 72 | median | most | seeds over 5 s |
| --- | --- | --- | --- |
| before | 4.2 s | 5.8 s | 8 |
| after | 3.3 s | 4.8 s | 0 |

**Tests.** `a_leader_that_is_short_of_time_takes_no_less_from_a_batcher_that_has_more`. With whole parts, its four batchers get 12, 12, 0 and 12.
`nothing_that_follows_a_forgery_is_taken_though_another_job_would_check_it` holds what a part in several jobs might have broken.

**The cost.** A leader queues each transaction and not each part, which is on every booking's path. The simulation does not price that. At three times capacity, for 30 s on seeds 1 to 3, it commits
11,300 to 12,000 a second, against 11,450 to 11,750 before.
[Measured](../../measurements/cost-of-the-fixes.md) with the other fixes on 4 and 16 peers, a booking's wait and CPU stayed within noise.

**Left as it is.** A leader is fair among batchers and not among brokers, so a broker that floods every batcher has a share of each. Beside this flood a booking still takes about 1.5 s at the median.
The margin is thin on a few seeds, so a new story can still miss the limit, though far less often.

What this left open has since been [fixed](../../decisions/one-fair-queue.md).
