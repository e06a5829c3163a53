# Packed epochs

## The problem

An idle log makes 1.18 blocks a second, which is 37 million a year. Each took about 1,100 bytes in each of four offices' archives, so the default 20 GB was full in six months. The aim was under 5 GB a year, which is 135 bytes a block.

| part of an empty block | bytes before | now |
| --- | --- | --- |
| 50 pieces of an 8-byte body, with their lengths and hashes | about 520 | 2 |
| the leader's lot, and the votes' signature | 96 | 96 |
| the hashes of the table, the window and the draw, which differ in every block | 96 | none |
| the registry's root, which comes round again with its turns over the shards | 32 | a few |
| the rest of the header and the votes | about 300 | 3 |

## The options

Only the last was built. The others' figures are arithmetic, and so is the table above.

| option | a year | why not |
| --- | --- | --- |
| Fewer blocks | any | Revocations, lapses and undecided writes count blocks, and would take longer |
| A general compressor | 9 GB or more | It cannot see that a hash follows from earlier headers |
| Also dropping empty blocks' votes | 7 GB | `audit` checks every block's votes |
| Headers whose hashes stand still in empty blocks | about 5 GB | It changes what every read and every snapshot of the state is proved against |
| **Guess each header, and store the corrections** | about 5 GB | chosen |

The window's hash follows from 64 earlier headers. The table's and the draw's need a preimage, which a member notes while the log is quiet and stores with the epoch.
A peer without those, such as an heir or one that has just restarted, pays 64 bytes a block more, which is about 7 GB a year.

**The risk** is that reading an old epoch now runs the draw's rule. That rule is frozen for a released version in any case, since `audit` replays it. A page is written packed only after it has been unpacked to the same bytes, and a test unpacks pages that are stored with the source.

## What was measured

Four real peers in the test profile, with 64 shards. One had a console open in Chromium and a webhook, and each was asked for its metrics and its health every 15 s. That did not change the pace of blocks.
Each row is one epoch of one run, on the fullest peer. A second epoch also has the transactions that archive and audit the first.

| program | epoch | blocks in it | bytes a block | with the index file |
| --- | --- | --- | --- | --- |
| the parent | first | 200 | 1,093 | 1,105 |
| the parent | second | 200 | 1,252 | 1,264 |
| packed | first | 200 | 144 | 155 |
| packed | second | 200 | 187 | 199 |
| packed | second | 500 | 142 | 152 |
| packed | first | 1,000, the default | 116 | 127 |

A second epoch of the default length was not run. The line through the two others gives 126 bytes a block, which is **4.7 GB a year** as `archive_megabytes` counts it, and **5.1 GB** with the index files. So the aim is met by the one count, and just missed by the other.

## What is left

- An epoch's index file has 12 bytes for each block, though only one block in 64 has a page.
- With 1,024 shards a keeper is drawn every 16 blocks, so the registry's root seldom repeats. By arithmetic that adds 1.5 GB a year.
- Epochs of version 3 stay plain, so that 0.2.0 can take a folder back.
