# What one office of four uses

## The question

[The guide to sizing](../../docs/guide/sizing.md) must tell a small firm what machine to buy. Earlier runs gave peaks, and the costs of large pools. None gave an ordinary office's cores, memory, line and growth on disk.

## The run

This is **one run** of a release build of ab207fd4, with `dev --peers 4 --epoch-blocks 100`, on a 32-core VM that was also compiling. The folders were in memory, so syncs cost nothing. The short epochs let the archive be seen within minutes.
The log idled for 30 s. Then `workload appointments` and `bench` offered 20 a second for 30 s, and 1,000 a second for 40 s. Both histories passed `check`, with 38,637 appointments booked. The log then idled again.

A throwaway script read two of the four peers between the phases: CPU time and resident memory from `/proc`, and `sent_bytes_total` with `client_sent_bytes_total`. A phase includes making its facilities and reading its bookings back. Answers to HTTP callers are not counted.

| phase | seconds | CPU, s | resident at its end, MB | sent, MB |
| --- | --- | --- | --- | --- |
| idle | 30.0 | 0.43; 0.42 | 84; 84 | 0.052; 0.046 |
| 20 a second | 30.7 | 3.9; 4.1 | 114; 112 | 1.47; 1.43 |
| 1,000 a second | 43.6 | 24.4; 27.8 | 309; 306 | 34.7; 54.6 |

| on disk | measured | for each |
| --- | --- | --- |
| `rows`, once it had stopped growing | 31.5 MB | 0.82 KB an appointment |
| the archive, up to block 500 | 11.9 MB | 0.29 KB an appointment, after the blocks' own cost |
| the archive, for the idle epoch from block 501 to 600 | 122 and 112 KB | 1.2 KB a block |

The idle log made 168 blocks in 135 s. At 1.2 KB each that is about 45 GB a year, which agrees with [the six months](../bugs/archive/stopped-and-looked-healthy.md) in which the default room was found to fill.

## What it does not show

- Memory had not levelled off, and the store was small. `rows` also has the records of 1,849 refusals, and whatever free space its merges had left.
- No snapshot was archived, so the guide's figure for those follows from the coding alone: 50 of 200 pieces are one whole copy.
- After the load, each peer sent about 3 MB more in each 45 s that had an epoch's edge. We did not trace that. The row for an idle log has no edge.
- The guide's 2 cores, 4 GB and 250 GB are a judgement. No peer was run on such a machine.
