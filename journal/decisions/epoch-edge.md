# An epoch's edge, and peers that come back

The aim is that the worst 10 s across an edge have a p99 of at most 1.3 times the usual. Figures are the simulation's virtual times, on seed 1 unless stated.

## The first payloads

Within an epoch a round begins when its parent is notarized, and its payload is already with the seats. At an edge the new pool waited for the closing block's certificate, and only then sent parts, sealed and spread: four more hops and two checks.
The floor is the certificate alone, two hops and a sync, which a light round's slack absorbs.

Members of the next pool now run its builder and its dissemination from two blocks before the edge (`seat/prelude.rs`). The price is that a first payload repeats some of the last two blocks' transactions, which seats leave out.

`--pool 100 --machines 100 --clients 40 --literal --scale 90 --epoch-blocks 40`, at 24,000 bookings a second in spells of 2 s. The usual p99 is about 690 ms.

| ms | the p99 at each of four edges | the whole run's p99 |
| --- | --- | --- |
| before | 847, 853, 1,182, 933 | 987 |
| [leaders carried over](terms.md) | 796, 926, 865, 907 | 794 |
| and the first payloads spread early | 747, 837, 766, 801 | 726 |

With `--pool 500 --crew 1`, three-fifths of each pool is new. At 6,000 a second its edges showed no gain: the worst spells had 674 and 679 ms before, and 778 and 710 after, against a usual 590.
Each of those is the third slowest of 240 bookings. In a further run the blocks kept their beat across the edge:

| height | 58 | 59 | 60, closing | 61 | 62 | 63 |
| --- | --- | --- | --- | --- | --- | --- |
| saved, ms after its parent | 170 | 202 | 191 | 208 | 207 | 197 |

## Bursts

These changes rest on arithmetic. The simulation's registry is too small to show them.

| what | before | now |
| --- | --- | --- |
| 1,000 snapshots, each of 64 deltas and a registry | within 32 blocks, which triples the deltas' traffic; the last 12 blocks before the edge | within 125 blocks; the last 32 before. Following for longer adds 7% to all deltas |
| 20,000 rosters of 150 KB | within 32 blocks | within 125 |
| members dialling the peers that their seats feed | 100,000 handshakes at the draw | none in a large pool, which feeds only subscribers |
| a new member's timeouts | the shortest, however slow rounds were | its crew's |

Following from the draw on would spread snapshots four times as widely, and add a quarter to all deltas.

## Peers that come back

A peer that had been down rebuilt every block that it had missed, 16 at once, to have its pieces of them. Nothing counts on those pieces, since the peer never voted with them.
It now rebuilds them as fast as the log grows. Once it finds its own vote in the certificate of a block whose pieces it lacks, its disk has lost something, and it goes at full speed.

`--pool 16 --machines 4 --literal --down 4`, at 9,500 a second, with four peers down for 15 s:

| the p99 of the 5 s after their return, ms | seed 1 | seed 2 |
| --- | --- | --- |
| 16 blocks at once | 1,796 | 1,547 |
| at the log's pace | 972 | 867 |
