# The checks of earlier commits

[Another entry](outside-check-of-claims.md#runs) has the outside runs on protocol version 2. These came before, newest first, and say what was so at the time.
A violation that is called a known issue here may have been fixed since.

## The last checks of protocol version 1

[The outside check](../../outside/README.md) was run on **ef5b93b2**, once for each seed, with a debug build, on cores that other tests shared. So it says nothing of speed. It found no lost data, no double booking and no crash.
It found one wrong answer, which **ffe72a0f** fixed in the `freight` crate. That is the present program, and differs in nothing else.

| part | seed | what it covered | what it found |
| --- | --- | --- | --- |
| `keys-4`, `keys-16`, `keys-40` | 9301, 9302, 9300 | 17,907, 51,258 and 90,437 calls | nothing |
| `freight-4` | 9303 | 4,893 calls | **An edit that was sent again [left out what it had stranded](../bugs/freight/stranded-unnamed.md#answers-that-joined-two-heights)** |
| `freight-16` | 9304 | 7,177 calls | nothing |
| `recovery`, `recovery-edits` | 9305, 9306 | 3,313 and 7,812 calls | nothing |
| `old-disks` | 9307 | 3,611 calls | nothing |
| `power-cuts-4`, `power-cuts-16` | 9308, 9312 | 42,031 and 53,527 operations | nothing |
| `torture-churn`, `torture-gateways`, `torture-destroy` | 9309, 9310, 9311 | 75,149, 61,269 and 115,118 operations | nothing |
| `cases` | 9313 | 30 cases | `refused_after_overload` **failed**, which is a [known issue](../../docs/known-issues.md). Refusals lasted about 9 s |
| on ffe72a0f: `freight-4` | 9303, 9321 | 5,246 and 5,539 calls | nothing |
| on ffe72a0f: `freight-16`, `recovery-edits` | 9320, 9322 | 7,844 and 8,551 calls | nothing |

| other check | commit | what it found |
| --- | --- | --- |
| `torture --peers 300 --liars 5 --seed 10 --longest 8 --rate 100 --burst 2000` | ffe72a0f | nothing, in 29,066 operations. A booking waited 20 s across the kill of all, with a debug build |
| The first 6,400 of the simulation's seeds that have up to 40 founders. [All 10,000](#the-runs) last ran on b6f621c | ef5b93b2 | nothing |
| 60 seeds of `--lifetime`, from 1,600 on. [Some earlier seeds](#the-runs) show known issues | a merge shortly before ef5b93b2, without the later changes to resends and to lost epochs | nothing |
| All 22 fuzzers, for ten minutes each on a busy machine | ef5b93b2 | nothing. `node`, the slowest, ran only 2,591 inputs |
| `cargo run --release -- demo` in a fresh clone | ffe72a0f | It passed |

## The runs

[The outside check](../../outside/README.md) was run on **a584d2d**, once for each seed, with a debug build, on cores that other tests shared. Nine parts found nothing, with seeds 9100 to 9108: `keys-4`, `freight-4`, `keys-16`, `freight-16`,
`recovery`, `recovery-edits`, `old-disks`, `torture-churn` and `power-cuts-4`. The runbook's stories, told by hand with commands killed midway, **found two bugs**: [a recovery's last blocks after a wipe](../bugs/recovery/last-blocks-after-a-wipe.md),
and [a `rekey` that was cut short](../bugs/keys/rekey-cut-short.md).

[The outside check](../../outside/README.md) was run on **448b76b**, once for each seed, with a debug build, on cores that other tests shared. So it says nothing of speed. It found no lost data, no wrong answer and no crash.

| part | seed | what it covered | what it found |
| --- | --- | --- | --- |
| `keys-4`, `keys-16` | 8411, 8412 | 17,524 and 52,330 calls | nothing |
| `freight-4`, `freight-16` | 8413, 8414 | 5,341 and 7,375 calls | nothing |
| `recovery`, `recovery-edits` | 8415, 8416 | 3,827 and 8,624 calls | nothing |
| `old-disks` | 8417 | 4,792 calls | nothing |
| `power-cuts-4` | 8418 | 42,383 operations | nothing |
| `torture-churn`, `torture-gateways` | 8419, 8420 | 60,712 and 64,517 operations | nothing |

`torture-destroy` and `cases` were stopped unfinished, for lack of time. Afterwards `torture-destroy` (seed 8779), `power-cuts-16` (6125) and 27 of 28 cases passed, and `refused_after_overload` failed. Before that it was run in the same way on **4a1228e**.

| part | seed | what it covered | what it found |
| --- | --- | --- | --- |
| `keys-4` | 8816 | 15,873 calls | nothing |
| `freight-16` | 3864 | 6,967 calls | nothing |
| `recovery`, `recovery-edits` | 2490, 3709 | 3,393 and 8,644 calls, and four recoveries | nothing |
| `old-disks` | 4314 | 3,022 calls | nothing |
| `power-cuts-16` | 2787 | 53,160 operations, 23 cuts | nothing |
| `torture-churn` | 6140 | 58,034 operations | nothing |
| `cases` | | 28 cases | `refused_after_overload` **failed**, which is a [known issue](../../docs/known-issues.md). In two more runs of each commit, refusals lasted 25 s or more on this one, and 13 s and 25 s or more on 36090c2. The machine was too busy to tell whether it has got worse |

And on **36090c2**.

| part | seed | what it covered | what it found |
| --- | --- | --- | --- |
| `keys-4`, `keys-16`, `keys-40` | 8523, 7502, 7501 | 24,025, 48,477 and 83,789 calls | nothing |
| `freight-4` | 3069, 7511 | 10,403 calls | nothing |
| `freight-16` | 2961 | 7,350 calls | nothing |
| `recovery` | 8341, 7514 | 7,513 calls | nothing |
| `recovery-edits` | 1665, 7522 | 16,646 calls | nothing |
| `old-disks` | 7513 | 3,646 calls | nothing |
| `power-cuts-4`, `power-cuts-16` | 7512, 8979 | 41,665 and 53,270 operations | nothing |
| `torture-churn`, `torture-gateways`, `torture-destroy` | 6324, 7503, 7504 | 60,376, 57,104 and 115,213 operations | nothing |
| `cases` | 7536, 7515 | 27 cases | `refused_after_overload` **failed** both times, which is a [known issue](../../docs/known-issues.md). Refusals lasted all of the 25 s for which it looks |
| by hand | | 24 returns of three peers with parts of their disks rolled back | **One stuck for good,** since [only a block's voters were asked for its state](../bugs/consensus/only-voters-were-asked.md). That is fixed, and is now a case |

| other check | commit | what it found |
| --- | --- | --- |
| `torture --peers 300 --liars 5 --seed 10 --longest 8 --rate 100 --burst 2000` | 36090c2 | nothing, in 29,063 operations. A booking waited 21 s across the kill of all, with a debug build |
| The 9,811 of the simulation's seeds 1 to 10,000 that have up to 40 founders. [All 10,000](#the-runs) last ran on b6f621c | 36090c2 | nothing |
| 168 seeds of `--lifetime`, from 1,301 on. [Some earlier seeds](#the-runs) show known issues | 36090c2 | nothing |
| 56 seeds of `--lifetime`, from 1,501 on | 4a1228e | nothing |
| All 22 fuzzers, for ten minutes each on a busy machine | 36090c2, 448b76b | nothing. `node`, the slowest, ran only 3,367 and 4,546 inputs |
| `cargo xtask test --skip-nothing` in a fresh clone | 4a1228e | It passed, in 36 minutes on a busy machine |

[The outside check](../../outside/README.md) was run on **aa301ce**, once for each seed, with a debug build. Three parts at a time shared ten cores with other tests, and the machine's load was 8 to 115 on 32 cores.
So it says nothing of speed. It found no lost data and no wrong answer. Later commits changed runs that are offered again, founders' cards, `stop`, and who signs landmarks. `keys-40` was last run on 457296c.

| part | seed | what it covered | what it found |
| --- | --- | --- | --- |
| `keys-16` | 4453 | 69,424 calls, 14,444 commits, 22 faults | nothing |
| `freight-4` | 6334 | 5,408 calls, 2,364 confirmed writes, 11 faults | nothing |
| `freight-16` | 2350 | 6,677 calls, 2,421 confirmed writes, 21 faults | nothing |
| `recovery` | 5471 | 4,382 calls, 898 commits, and then a recovery | nothing |
| `recovery-edits` | 3717 | 8,272 calls and three recoveries. 1,631 confirmed writes were kept, and 250 were in losses that had been named and accepted | nothing, by a checker that then had [one gap](outside-check.md#a-wrong-version-that-passed-for-a-lost-read) |
| `old-disks` | 7281 | 4,418 calls, 704 commits, and a log that was stuck twice | nothing |
| `power-cuts-4` | 1972 | 42,166 operations, 27,059 commits | nothing |
| `torture-gateways` | 8179 | 59,995 operations, 37,592 commits | nothing |
| `torture-destroy` | 4274 | 115,468 operations, 74,264 commits | nothing |

Before that it was run in the same way on **ecbaf37**.

| part | seed | what it covered | what it found |
| --- | --- | --- | --- |
| `keys-4` | 1373, 2119 | 40,691 calls, 3,559 booked, 32 faults | nothing |
| `freight-4` | 6076 | 5,543 calls, 2,393 confirmed writes, 11 faults | nothing |
| `freight-16` | 3988 | 7,463 calls, 2,581 confirmed writes, 22 faults | nothing |
| `recovery` | 8893 | 3,654 calls, 515 booked and 4 faults, and then a recovery | nothing |
| `recovery-edits` | 2679, 437 | 16,503 calls and six recoveries | nothing |
| `torture-churn` | 6392 | 60,358 operations, 36,123 booked. All 416 undecided writes were settled | nothing |
| `cases` | 4837 | 27 cases | `refused_after_overload` **failed**, which is a [known issue](../../docs/known-issues.md). Refusals lasted 10 s after the overload |

| other check | commit | what it found |
| --- | --- | --- |
| Seeds 1,001 to 1,300 of `--lifetime` | a3e6ca7 | **One failed,** with no data lost. 1129 showed [a broker that stopped signing landmarks when it had no stake](stakeless-witness.md), which is fixed |
| 445 of the first seeds of the simulation, in a sweep that was stopped for lack of cores | 3f5e3b9 | nothing |
| Seeds 401 to 1,000 of `--lifetime` | 84ea4f5 | **Three failed,** with no data lost. 638 showed [a relieved post that was not mended](../bugs/membership/relieved-and-wiped.md), which is fixed. 501 and 884 showed [the cost of a walk](../bugs/membership/leap-on-silence.md), which is a known issue |
| Seeds 20,000 to 20,099, and the 683 from 20,100 to 20,799 that have up to 40 founders | 8e40cb3, and 84ea4f5 | **One failed,** on both, with no data lost. 20022 showed [an archive that fell behind](../bugs/archive/full-blocks-and-couriers.md), which is fixed |
| Seeds 1 to 10,000 of the simulation | b6f621c | nothing |
| Seeds 1 to 300 of `--lifetime` | b6f621c | **Four failed,** with no data lost. 88 and 136 showed [a walk that a power cut undid](../bugs/membership/walk-lost-with-the-power.md), and 263 [a sleeper that knew no one](../bugs/membership/sleeper-that-knew-no-one.md). Both are fixed. 277 showed [a route that no one had signed](route-never-signed.md), which is a known issue |
| All 22 fuzzers, for ten minutes each on a busy machine | 6286504 | nothing. `node`, the slowest, ran only 3,449 inputs |

[The outside check](../../outside/README.md) was run on **84ea4f5**, once for each seed, with a debug build, on eight cores that other tests shared. It found no lost data and no wrong answer. `keys-40` and `power-cuts-16` were not run.

| part | seed | what it covered | what it found |
| --- | --- | --- | --- |
| `keys-4` | 2180 | 15,943 calls, 2,419 booked, 25 faults | nothing |
| `keys-16` | 2557 | 57,945 calls, 4,303 booked, 30 faults | nothing |
| `freight-4` | 9839 | 5,451 calls, 2,167 confirmed writes, 11 faults | nothing |
| `freight-16` | 6427 | 7,512 calls, 2,711 confirmed writes, 19 faults | nothing |
| `recovery` | 1086 | 3,705 calls, 506 booked and 3 faults, and then a recovery | nothing |
| `recovery-edits` | 4102, 4104 | 17,489 calls and six recoveries. 2,889 calls asked to write on the word of a lost read | nothing. With three of the program's guards taken out, seed 4103 found 62 slots booked twice, edits over unread revisions, and streams that went on from lost ids |
| `old-disks` | 7567 | 3,503 calls, 570 booked, and two returns of over a third of the seats with old disks | nothing |
| `power-cuts-4` | 2572 | 42,291 operations, 24,417 booked. All 185 undecided writes were settled | nothing |
| `torture-churn` | 8652 | 64,277 operations, 38,248 booked. All 409 were settled | nothing |
| `torture-gateways` | 9093 | 58,220 operations, 27,382 booked. All 687 were settled | no violation, but 11,740 failed, and bookings resumed 20 s after a kill of all, at a load of about 100 on 32 cores. With a release build the same seed had 571, and 3.3 s |
| `torture-destroy` | 3158 | 115,897 operations, 66,419 booked. All 381 were settled | nothing |
| `cases` | | 27 cases | `refused_after_overload` **failed**, which is a [known issue](../../docs/known-issues.md). One run with a release build passed, and refused nothing from 2 s after the overload |
| `scripts/destroy 30 --keys 200000`, with a release build | | 13,704 commits, and 19,643 with `--liars 17` | nothing |

Before that it was run on **457296c**, once for each seed, with a debug build. Three parts at a time shared 16 cores with other tests, and the machine's load was 25 to 91 on 32 cores.
So it says nothing of speed. It found no lost data, no wrong answer and no new bug in the system. `power-cuts-16` and `torture-destroy` were not run.

The parts marked † **failed on a false alarm.** The checker of keys allowed a read no other field than a row's and `height`, so it took every read for wrong, now that each [names its `federation`](../bugs/recovery/watches-from-lost-heights.md#a-read-height-over-http).
The checker now asks that all reads before a recovery name the same one, compares every other field as before, and catches its 50 planted faults. The table has what it found in the same records with that field set aside. Every read of a run named the same federation, and after the recovery the new one.

| part | seed | what it covered | what it found |
| --- | --- | --- | --- |
| `keys-4` † | 7192 | 18,010 calls, 2,514 booked, 12 faults | nothing |
| `keys-16` † | 2006 | 48,688 calls, 4,609 booked, 32 faults | nothing |
| `keys-40` † | 205 | 108,493 calls, 11,148 booked, 75 faults | nothing |
| `freight-4` | 1914 | 5,284 calls, 2,257 confirmed writes, 11 faults | nothing |
| `freight-16` | 2145 | 7,937 calls, 2,984 confirmed writes, 20 faults | nothing |
| `recovery` † | 183 | 3,173 calls, 430 booked and 6 faults, and then a recovery. It sends no `read_height` and no freight after that | nothing |
| `old-disks` † | 2748 | 4,072 calls, 546 booked, and two returns of over a third of the seats with old disks | nothing |
| `power-cuts-4` | 9572 | 42,370 operations, 24,288 booked, 13 cuts. All 243 undecided writes were settled | nothing |
| `torture-churn` | 696 | 60,134 operations, 35,808 booked, 27 faults. All 548 were settled | nothing |
| `torture-gateways` | 949 | 59,560 operations, 35,477 booked, 26 faults, and 108 of gateways. All 509 were settled | nothing. A booking waited 27 s, through a mute, an old disk, four full disks and a kill of all |
| `cases` | | 27 cases | all kept their promise |

[The outside check](../../outside/README.md) was run on **b6f621c**, once for each seed, with a debug build. Two parts at a time shared ten cores, at times with a compiler, and the machine's load was 15 to 119 on 32 cores.
So it says nothing of speed. It found no lost data, no wrong answer and one new bug, since fixed. `keys-40` was not run.

| part | seed | what it covered | what it found |
| --- | --- | --- | --- |
| `keys-4` | 3379 | 18,537 calls, 1,749 booked, 16 faults | nothing |
| `keys-16` | 150 | 48,574 calls, 3,290 booked, 29 faults | **Failed.** A flooded gateway [hung up on 17 calls](../bugs/gateway/token-connections.md), instead of refusing them |
| `freight-4` | 147 | 5,873 calls, 2,600 confirmed writes, 10 faults | nothing |
| `freight-16` | 7460 | 8,374 calls, 3,318 confirmed writes, 20 faults | nothing |
| `recovery` | 1582 | 3,846 calls, 523 booked and 4 faults, and then a recovery | nothing |
| `old-disks` | 7302 | 4,847 calls, 832 booked, and two returns of over a third of the seats with old disks | nothing |
| `power-cuts-4` | 151 | 41,966 operations, 24,196 booked, 6 cuts. All 78 undecided writes were settled | nothing |
| `power-cuts-16` | 3403 | 53,410 operations, 30,413 booked, 15 cuts. All 244 were settled | nothing |
| `torture-churn` | 9002 | 58,671 operations, 35,289 booked, 34 faults. All 263 were settled | nothing |
| `torture-gateways` | 6294 | 58,849 operations, 33,944 booked, 31 faults, and 114 of gateways. All 532 were settled | nothing |
| `torture-destroy` | 827 | 114,755 operations, 65,921 booked, 9 faults. All 231 were settled | nothing |
| `cases` | | 26 cases, of which 25 kept their promise | **`refused_after_overload.py` failed:** refusals went on for 14 s after the overload, where the aim is 5 s. That is a [known issue](../../docs/known-issues.md). The case needs six cores to itself, and did not have them |

Two parts were then run on 1938bb7, which has that fix, and found nothing: `keys-16` with seed 150 again (51,144 calls, 3,738 booked, 32 faults), and `freight-4` with seed 4418 (6,411 calls, 2,877 confirmed writes, 10 faults).

Before that, it was run on **fc8855c**, once for each seed, with a debug build. Two parts at a time shared six cores of a busy machine, so it says nothing of speed.
It found no new bug. `keys-40` and `power-cuts-16` were not run.

| part | seeds | what it covered | what it found |
| --- | --- | --- | --- |
| `keys-4`, `keys-16` | 73101, 73105 | 66,410 calls and 38 faults | 5 violations of [known issues](../../docs/known-issues.md): 3 fallbacks taken though the first choice was free again, and 2 displacements not told |
| `recovery`, `old-disks` | 73103, 73104 | 8,152 calls, one recovery, and two returns of over a third of the seats with old disks | nothing |
| `freight-4`, `freight-16` | 73102, 73106 | 12,689 calls and 33 faults | nothing |
| `power-cuts-4` | 7307 | 42,712 operations and 12 cuts. All 157 undecided writes were settled | nothing |
| `torture-gateways`, `torture-churn`, `torture-destroy` | 7308, 7309, 7310 | 235,716 operations. All 1,605 undecided writes were settled | nothing. In the first, bookings waited for up to 48 s while the next row's overload ran on the same cores |
| `cases` | | 26 cases, of which 23 kept their promise | A silent watch and a displacement not told, which are known. `refused_after_overload.py` failed, with most bookings still refused 5 s after the overload. That miss is known too, and the case needs six cores to itself |

Before that, it was run on **428efbe**, once for each seed, with a debug build. All these parts ran side by side on 12 cores of a busy machine, so it says nothing of speed.
It found no new bug, and no old state served as the present. `keys-40`, the cuts of power, `torture-churn` and `torture-destroy` were not run.

| part | seeds | what it covered | what it found |
| --- | --- | --- | --- |
| `keys-4`, `keys-16` | 9301, 9306 | 75,800 calls and 56 faults | 32 violations of [known issues](../../docs/known-issues.md): 26 recent heights not served, 4 fallbacks taken though the first choice was free again, and 2 displacements not told |
| `recovery`, `old-disks` | 9304, 9305 | 6,329 calls, one recovery, and two returns of over a third of the seats with old disks | nothing |
| `freight-16`, `freight-4` | 9302, 9303 | 14,010 calls and 29 faults | Both failed, 7 times in all, on [a checker that demanded the wrong version](outside-check.md). Their records pass the corrected one |
| `torture-gateways` | 9307 | 59,834 operations. All 420 undecided writes were settled | nothing |
| `cases` | | 23 cases, of which 20 kept their promise | A silent watch and a displacement not told, which are known. `refused_after_overload.py` failed: 4 bookings were refused in the sixth second after an overload, where the aim is none after 5 s. That miss is known too, and depends on speed |

Before that, it was run on **6d2b339**, with a release build, once for each seed. Up to eight parts ran side by side on 12 cores of a busy machine, so it says nothing of speed.
It found one new bug, since fixed: in two runs of freight, a repeated resize was answered with a later one's version. One run of `old-disks` failed on [a false alarm](outside-check.md), and its record passes the corrected checker.

| part | seeds | what it covered | violations of [known issues](../../docs/known-issues.md) |
| --- | --- | --- | --- |
| `old-disks` | 9201, 9213, 9215 | 14,201 calls. Six times, over a third of the seats came back with old disks, and the log waited for `--trust-disk` | 8 |
| `recovery` | 9202, 9214, 9216 | 13,200 calls before three recoveries | 9 |
| `keys-4`, `keys-16`, `keys-40` | 9203, 9204, 9217 | 266,479 calls and 91 faults | 317 |
| `keys/run`, with 10 peers, 3 keepers a shard, `--own-disks`, and mostly faults of disks | 9220 | 23,059 calls and 42 faults | 13 |
| `freight-4`; `freight-16` | 9205, 9218; 9206, 9219 | 38,911 calls | 38 |
| `power-cuts-4`, `power-cuts-16` | 9207, 9208 | 95,778 operations. All 511 undecided writes were settled | |
| `torture-churn`, `torture-destroy`, `torture-gateways` | 9209, 9210, 9211 | 252,192 operations. All 1,496 undecided writes were settled | |
| `cases` | | 23 cases, of which 15 kept their promise | 8 |

Those violations are old state served as the present, a denied receipt, a fallback taken though the first choice was free again, a displacement not told, and a recent height not served.
The cases also show a silent watch, and catching up that trusts a date. `serving_while_behind.py` is excused, but kept its promise three times out of three.

Before that, three checks were run on 19dfbc4, once each, and found no violation. The last was on its parent, whose simulation is the same.

| check | what it covered |
| --- | --- |
| `harborline torture --peers 16 --liars 7 --gateways 3 --epoch-blocks 30 --burst 2000 --seed 11` | 71,762 operations and 44,262 commits. All 530 undecided writes were settled |
| A recorder and checker written from the documents alone, which came before those in `outside/` | 16 peers and then 100, under load, amid kills, pauses, cuts, and old and empty disks. 8,012 HTTP calls and 293,000 other operations. It caught all 20 faults that were planted in its record |
| The simulation's seeds 1 to 10,000 | All passed. Seeds 3700 and 9023 need 11 and 16 GB, so on machines of 8 GB they were killed, and were run on a larger one |

None of these has a real loss of power.

The last commit that had all of these runs of `torture` is **29e9fa5**, which is from before blocks were erasure-coded. All 16 kinds of fault struck in each run on one machine, and every run ended with an audit.
Each was run once. [The journal](torture.md#earlier-runs) has the runs on earlier commits, of which three failed and one did not finish.

| run | `harborline torture` |
| --- | --- |
| 4 peers | `--peers 4 --liars 25 --seed 9 --churn --epoch-blocks 30 --checker checkers/checkers` |
| 16 peers | `--peers 16 --liars 7 --seed 8 --churn --epoch-blocks 30 --checker checkers/checkers` |
| imported rows | `--peers 16 --liars 7 --seed 11 --rate 2000 --keys 100000 --epoch-blocks 30 --longest 10 --checker checkers/checkers` |
| stakes | `--peers 16 --liars 7 --seed 12 --stakes --churn --epoch-blocks 30 --checker checkers/checkers` |
| destroy | `--peers 20 --liars 10 --seed 13 --destroy 3 --keys 100000 --epoch-blocks 20 --longest 10 --checker checkers/checkers` |
| 300 peers | `--peers 300 --liars 5 --seed 10 --longest 8 --rate 100 --burst 2000` |
| 12 machines | `--outside DIR --peers 12 --seed 5 --rate 500 --burst 10000 --seconds 340` |

| on 29e9fa5 | 4 peers | 16 peers | imported rows | stakes | destroy | 300 peers | 12 machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **result** | passed | passed | passed | passed | passed | passed | passed |
| liars | 1 | 1 | 1 | 1 | 2 | 15 | 1 |
| faults, counting each kill of a crash loop | 42 | 33 | 41 | 42 | 28 | 28 | 16 |
| peers replaced | 3 | 15 | | 15 | 16 | | |
| operations | 130,132 | 131,098 | 516,418 | 140,784 | 205,146 | 29,061 | 358,037 |
| of those, failed and wrote nothing | 67,183 | 15 | 68,712 | 53 | 52,016 | 163 | 820 |
| commits | 27,182 | 89,206 | 264,685 | 95,013 | 89,508 | 18,752 | 226,547 |
| undecided, and all settled | 1,360 | 157 | 2,742 | 316 | 261 | 183 | 1,411 |
| reads held against the replay | 169,846 | 444,945 | 1,500,852 | 470,550 | 500,124 | 97,304 | 1,246,755 |
| changes that watches gave | 506 | 612 | 2,156 | 708 | 1,205 | 483 | 2,229 |
| request keys, and crashes of their caller | 596, 137 | 846, 117 | 711, 137 | 512, 89 | 2,175, 372 | 318, 139 | 2,235, 360 |
| displacements that a holder heard of | 52 | 87 | 56 | 94 | 223 | 28 | 227 |
| keys that were revoked while they wrote | 38 | 61 | | 67 | | | |
| changes of stake | | | | 53 | | | |
| old receipts verified | 40 | 45 | 52 | 47 | 52 | 38 | 52 |
| blocks audited | 589 | 671 | 1,423 | 767 | 2,104 | 490 | 1,870 |
| operations that Porcupine ordered | 1,223 | 1,304 | 3,239 | 1,392 | 2,024 | not run | not run |
| blocks that `tlog` accepted | 598 | 692 | 1,490 | 782 | 2,155 | not run | not run |

Up to four of the first five ran at once, on one busy machine. At 4 peers, a minute's pause and the liar leave 100 seats, and no booking went through for 52 s.
With `--destroy`, all but 90 of the failures were the burst's, which was due 5 s after a kill of every peer. The run at 300 fell behind its plan, so its last fault came after the load.

**On 12 machines**, each peer ran under `dev --hosts`, and the load had a thirteenth. Three times, once during a partition, all twelve lost power at once.
Single machines lost power five times. One came back with an old disk and one with an empty disk. There were five partitions: two were one-way, and two had no side
at two-thirds. Nothing that began in those two was saved before they healed. One peer was paused for a minute, and one's clock was put an hour fast for 10 s.
One's disk was filled for 15 s, and its `status` blamed the disk and nothing else.

**The README's two commands** passed in a fresh clone of 8b39475, which differs from it by one condition in the code, with no crates cached: the demo in 6 minutes, and the tests in 15. Those were 466 in Rust, with all 20 of **the attacks**,
22 in Python, and the checkers' own. They skipped the Merkle log's outside cases, and the examples that take minutes.

`scripts/destroy 30 --keys 200000 --liars 10` passed on 8b39475 too, with 13,712 commits. But none of its peers lied, since liars are whole brokers and it has six.

## What faults cost in time

From `harborline torture --timings --longest 5 --rounds 2` on 29e9fa5, with 200 bookings a second. The two runs were side by side, with priority
on a machine that was running other tests. Each cell is the worse of two cases, in seconds. The last column has the cases of the run on 12 machines, which had a liar,
but for two one-way cuts and a restart inside a partition.

| | aim | 4 peers | 16 peers | 12 machines |
| --- | --- | --- | --- | --- |
| slowest booking while one peer, and so at times the leader, is dead | a delay under 1 | 0.28 | 0.30 | 0.39, 0.41, 0.76, 0.81, 0.85 |
| the same while one is paused | | 0.72 | **1.47** | 0.69, in its first 9 s |
| from a partition's healing to a new booking's receipt | 5 | 0.23 | 0.38 | 0.80, 0.95, 1.59 |
| from starting every peer to a new booking's receipt | 15 | 2.61 | 2.58 | 3.26, 3.35 |

The first two rows are whole waits, of which up to 0.25 s was usual, and 0.31 on 12 machines. At 300 peers, amid the other faults, the last two took 0.67 and 12.1 s.
[The journal](../decisions/patience.md) has the earlier runs, and why they were slower.

## Runs that failed or missed, and gaps in those checks

- `scripts/destroy 30 --keys 200000 --liars 17` [stopped the log](../decisions/archive.md#what-was-run) in its one run on 515ebef. Its dead and its liars had 75 seats, which is more than the log can spare.
  Only the liars were faulty, and promises.md did not then say that the dead count against going on.
- On b90087a, amid other faults and on an overloaded machine, 300 peers took 17.6 s to book again after a restart of all, and kills of several peers cost up to 3.2 s. On e26a440 one such kill cost 2.6 s.
- Nine of the simulation's 10,000 seeds failed on 9d19e40, two on 2f56efd, two on 7f5474c, and one on 8b39475. Each cause is fixed, and [the journal](simulation.md) has them.
  All 10,000 passed on 29e9fa5. Seeds 10,001 to 10,400, but for two of 300 peers, last passed on 0713448. The ten fuzzers last ran for their ten minutes on b90087a, and found nothing.
- `peers_that_leave_or_vanish_drop_out_of_the_draw_and_one_that_moves_is_found` failed in two runs of all the tests, on 5168044 and 14b6599.
  Its two dead peers could draw 67 seats by luck, which stopped the log in 49 of 3,000 simulations, and in none since c402b3b. Those two runs kept nothing
  that [proves this was their cause](torture.md). Where peers are due under a seat each, such luck remains, at [these odds](../../docs/design/threats.md).
- No run on 29e9fa5 had both imported rows and churn. Two others did, with `--peers 16 --liars 7 --seed 8 --keys 200000 --churn --epoch-blocks 30`, on 4af7789 and 1817a18.
  Both passed, but they were run as those commits were written, and not as a separate check.
- One run of `scripts/churn` stood still for 85 s. One of seven more had stalls of about 30 s, when another federation on the same machine had one too. [Their cause is not proved](../decisions/landmarks.md).
- No run of `torture` fails for being slow, short of its own deadlines. On e07e968, at a load average of 250, the run with `--stakes` booked nothing during its long pause, and 41% of its
  operations failed. Its four paused peers and its liar may have had over 66 seats, but we did not count them.

## Misses of single runs

[promises.md](../../docs/promises.md#not-met-or-not-tested) gives what still holds of these. The first two came before admission by servers.

- On 88 machines, [three times the load](../measurements/fixed-cost.md) held a booking that was let in for 31 s at the p99, and some were still refused 10 s later. At about four-fifths of capacity, 0.4% were refused, all after an epoch's end.
- With 16 real peers and 100 clients on five cores, three times the load that was carried [committed 69% of it](../decisions/limiter.md), at over twice the bytes, and some was still refused 5 s later.
- The simulation checks what a broker is told of a displacement, but not how soon. Amid faults, 4 of 96 such watches had heard nothing after 6 s, and we did not see whether they would have.
- Only [earlier runs on 12 machines](earlier-checks.md) have real power loss, since kill -9 keeps unsynced writes. [Two on 53c3a93](../decisions/wrong-answers.md), with 48 peers, cut the power of every machine six times each, and lost none of 748,806 confirmed bookings.
  They had no churn, no imported rows, no export, no overload, and neither outside checker.
- One paused peer of 16 held bookings for 1.47 s, and for 1.63 s on 7f5474c. We did not find out why. A machine that vanishes looks the same to the others, so the aim of 1 s is not assured.
- Churn under `torture` was not run at 300 peers. Nor were the two outside checkers. `torture --destroy` takes peers that have seats, but amid no other fault than a kill of all.
  `scripts/churn` [replaced all of 300 peers](../decisions/landmarks.md), and `scripts/destroy` [a fifth at a time](../decisions/archive.md), but both were written with the code that they test.
- A keeper of 2 million rows [stayed under 60 MB](../decisions/bulk-data.md) at its shard's share of the peak, which is 40 bookings a second. At 200 it reached 64 MB.
  Since a8104ce a keeper no longer gives memory back at once, so it may take more, and that has not been measured.
  A processor without GFNI needs 6 MB more, which we did not run. Its 240 MB of disk are doubled while it offers a snapshot, and its part of the archive is besides that.
- [Among thousands of peers](../measurements/stragglers.md), a load past capacity gets less done, and the archive's first snapshots or many peers restarting can slow rounds to seconds.
  One run of 10,640 peers lost a tenth of its machines and no booking, but that was a benchmark, and not a separate check.
- A federation of release 882db9df [opens in place](../../docs/guide/runbook.md#an-upgrade). One whose genesis file is older than version 9, as those of 448b76b and earlier commits are, cannot be run, nor its receipts verified. `--exported-from` still reads a genesis file of version 8, or of release 7089d78, to check an export that is being imported.
