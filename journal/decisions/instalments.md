# Sending a payload in instalments, and when to seal it

## The problem

Among 20,000 peers, [the time from a payload's seal to its notarization](../measurements/where-the-time-goes.md#the-stages-at-each-rate) grew from 198 ms at 2,000 appointments a second to 954 ms at 15,000. No other stage grew as much. It has two causes:

- Seats began to receive and check a payload only once it was sealed, so a leader sealed one and a half times that long ahead.
- [A payload is sealed once it has been open an eighth longer than the quickest round](even-payloads.md). Where rounds are uneven, seals then run up to three rounds ahead.

## The race

These are virtual times from `harborline-sim SEED --load --uneven --literal --scale 90 --seconds 5 --pool 24 --machines 24 --machine-cores 4 --rates 8000,R,R,R`.
Each cell has the p50/p99 in ms of the last two spells, on seed 1 and then on seed 2. The options were temporary switches. These machines carry about 15,500 bookings a second.

| option | 12,000 a second | 15,500 a second |
| --- | --- | --- |
| before: an eighth is given back in each round | 569/817, 550/741; 567/851, 555/753 | 706/1,079, 823/1,209; 792/1,068, 697/910 |
| half a round is given back | 548/760, 555/798; 561/777, 561/811 | **worse:** 849/1,195, 1,119/1,503; 978/1,419, 855/1,273 |
| no payload is sealed early | the same as half a round | **worse:** 1,826/2,665, 1,847/3,228; 1,540/2,095, 1,573/2,395 |
| **instalments, and an eighth** | **490/680, 482/653; 498/683, 496/707** | **576/833, 644/920; 573/776, 586/818** |
| the same, with a lead that counts the quickest votes and not the usual | 499/689, 478/678; 500/701, 496/700 | 613/840, 592/828; 774/1,078, 630/901 |

**Our guess was that giving back half a round would get most of the gain. It lost.** Where a payload's size sets its round's length, larger payloads bring back the swings that the eighth was made to stop.

Over capacity, at 18,000 a second, instalments change nothing that these runs can show: both booked 13,500 to 15,900 a second, with medians of 1.8 to 3.4 s. Deciding is the limit there, and it cannot begin before the seal.
The simulation prices joining at a tenth of checking, which is a guess. It does not price the smaller batches of signatures.

On four real peers and 16 cores, at 10,000 appointments a second, one run each gave a p50 and p99 of 276 and 457 ms, against 285 and 465 before this and [the shorter path](a-shorter-path.md). From seal to notarization took 36 ms against 41.
Those cores check a payload in a few milliseconds, so there was little to gain. Seven peers with a liar among them carried 7,000 a second. Every history passed `check`. [On 100 machines](../measurements/a-members-limit-with-instalments.md) instalments shortened seats' receiving and checking, and did not raise the highest rate.

## The design

[mempool.md](../../docs/design/mempool.md#making-a-block) has the rules. The word "slice" was taken, by the thirds of a payload's signatures.

| choice | why |
| --- | --- |
| An instalment is a payload of its own | Coding, relaying, fetching and checking are the same code, and the liars' lies about payloads and shreds apply to it |
| The block's batch is the list of the portions' batches | A seat leaves a third of the signatures to others, which is sound only for bytes that the block's identity commits to. The list fixes each signature's place. To encode one batch afresh would cost each seat an encoding, and could not be compressed, since compressors differ |
| The list of ids is in the last portion's bytes | Proposals and seals keep version 3's encodings |
| A leader cannot take an instalment back | Were the seal free to drop one, an overload would evict a transaction from nearly each, and send them all twice |
| Instalments fill half of the cap | The other half is shared fairly among all who come before the seal. The cap is about twice the usual payload, so below capacity nearly all of a payload can go early |
| Instalments have no groups of relays, and go whole only at a quarter of the usual size | No one waits for them, so the leader's bytes matter more than time |

### Why it is safe

Votes name a block, and a block has each portion's batch byte for byte, with its length. No portion may itself be a list. So all payloads that make one block have the same signatures at the same places, and 67 seats of any quorum have checked each.
Only the last portion may have fold certificates, and every seat checks those. The portions together are held to a block's weight and bytes. A block that seats trim is encoded afresh and checked whole, as before.

A lying leader can have a seat hold eight instalments of 1 MiB beside the last portion, which is under twice what it could before. It can have each of those replaced by naming others, once before its proposal and once with it.

### What it costs

- Each instalment has three spare shreds of its own, and lists its signers again.
- A seat that lacks both the last portion and the whole of an instalment needs two fetches, where a round allows for one.
- A lost instalment is [sent through other relays sooner](../bugs/consensus/lost-instalments.md) than a lost payload is, at the cost of the leader's bytes.
- A copy of a transaction is left out only if the earlier payload is whole by then, so a few more copies reach seats.
- At over half of the hard limit, which is about 27,000 appointments a second, the last portion grows again.

### What was tried against it

A reviewer who had not written it read the code, and found no way to a false block. It found five ways for liars to gain time or room, which are fixed:

| attack | fix |
| --- | --- |
| A batcher sends half of the cap first, six rounds ahead. All instalments are cut from that, and seats that are behind drop them | Instalments go at most three rounds ahead, after a third of the batchers have sent, and count each batcher only up to its stake's share |
| A transaction of 4.3 MiB beside 4 MiB of instalments left no room for any booking | It keeps instalments from being cut, or else waits for the next payload |
| After one false instalment, each other gave a sample of the time to spread, so a leader could make all others seal early | A round gives one sample. This has no test |
| Unlisted instalments full of fold certificates cost each seat a core's second | An instalment with any is refused before it is checked |
| An instalment of 33 KB unpacked to 8 MiB and 32,768 transactions before it was weighed | `Batch::decode_within` takes the instalment's limit. It refuses offers that would be longer before it decompresses them, and stops at an eighth of a block's transactions or checks |

The last fix refuses nothing that was valid, since a transaction weighs at least its bytes, and 256 for each check.

### A test that is near its limit

`one_skipped_round_at_four_fifths_of_capacity_leaves_no_lasting_queue` wants a p99 under 1,000 ms, on machines that are 86% busy. These are its p99s on seeds 1 to 6, of which it runs the first:

| program | p99, ms |
| --- | --- |
| before | 914, 906, 1,035, 939, 943, 1,044 |
| with [the shorter path](a-shorter-path.md) | 904, 946, 900, 924, 927, 1,036 |
| and no early seal of light payloads | 1,223, 940, 974, 877, 1,068, 990 |
| and instalments | 1,172, 1,158, 914, 940, 1,228, 1,142 |
| and the fixes above, and holding back only for a second miss | 972, 985, 1,068, 918, 1,365, 1,011 |

So it passes by luck, before and after, and its tail may be a tenth longer now.

**The skipped round does not make that tail.** With no skip at all, the last row's program gave 947, 1,381, 939, 1,189, 952 and 951 ms. Of the 880 simulated bookings in a spell, nine set the p99, so one round of 400 ms is enough.
In the one run that was traced, two such rounds came three seconds after the skip's queue had gone. Each had a payload that was sealed under 30 ms before its proposal, so coding, spreading, checking and deciding ran in series on busy cores.

**We guessed** that batchers held themselves back whenever a part had crossed a seal on its way, and had them do so only for a second miss. That gained nothing, and was taken out. Nor did any of these, which were temporary switches on top of the dense forms:

| option | seeds | mean p50 | mean p99 | at or over 1,000 |
| --- | --- | --- | --- | --- |
| **none** | 24 | 639 | 1,049 | 13 |
| hold back only for a second miss | 24 | 632 | 1,032 | 13 |
| no instalments | 12 | 642 | 1,010 | 6 |
| clients prefer no near proxy | 12 | 630 | 1,044 | 8 |
| light payloads are sealed early too | 6 | 656 | 1,085 | 3 |
| a seal waits for one job, and not two | 12 | 629 | 1,036 | 5 |
| no deciding ahead | 12 | 653 | 1,087 | 7 |
| seals go by the quickest round, and not the mean | 12 | 629 | 1,020 | 5 |
| a payload stays open for 120 ms at least | 12 | 616 | 997 | 5 |
| both of the last two, the second only ahead of its round | 12 | 634 | 1,045 | 7 |
| seal 40 ms sooner, and two nonces a trip for three | 12 | 703 | 979 | 3 |

The p99s of single seeds differ by about 130 ms, so no mean here is surely better, and the lowest costs every booking 60 ms. The limit is about the median of this tail, and any change may tip the test either way.
[A shorter wait for a proof of freshness](kept-dates.md#under-the-load-tests) later gave it room.

## Light payloads are not sealed early

Among 600 real peers at 600 appointments a second, a payload of about 250 transactions waited 1,223 ms from seal to notarization, which was 2.8 rounds. Those rounds were uneven because cores and the disk were shared, and a smaller payload would not have shortened them.
With no early seals the wait was 652 ms, or 1.8 rounds. The two runs differed in other ways too: see [their table](a-shorter-path.md#on-real-peers).

So only a payload of over 512 KiB of weight, or a quarter of the cap, is sealed early. By itself that left the simulation's runs above unchanged. With disks whose syncs take 250 ms, at 4,000 bookings a second, the p99 fell from over 1.5 s to 1.3.
The test of that case had asked for at least 1.5 s, as its sign that the disks were slow. It now asks that rounds be a quarter longer and the median two and a half times as long. Its upper limits are the same.
