# A booking at a new facility, in one round of reads

## The problem

Around 16 voters, [gateways and keepers filled the machine](../measurements/gateways-and-appointments.md), and rows were 44 of an appointment's 72 KB. Each forwarded read is four messages, and each round about 100 ms between sites.
By reading, a keyed booking at a facility that its gateway had not seen asked for these:

| round | in a log that began empty | and also, after an upgrade, an import or `dev --keys` |
| --- | --- | --- |
| 1 | the record, version 1's marker, the broker's sealing key, the deed | a second marker, version 1's plan and its deed |
| 2 | the plan and the page, the owner's sealing key | |
| 3 | | whether version 1 left cells, at a newer height and so with another pairing |

**The floor** is two proofs in one round: that the record is absent, and the page. With 44 unfolded runs those are about 12 KB.

## The changes

One commit holds each. The gains are counts, and the bytes are for [a shard at the peak](../measurements/a-shard-at-the-peak.md), where a read of a key takes 4.1 KB.

| change | its own gain |
| --- | --- |
| A log that began on version 2, empty or with made-up rows, looks for nothing of version 1's | One proof, or five and a round with `--keys`. **An upgraded federation gains nothing** |
| Each header names the last block that wrote any broker's `.keys/` | Two proofs, one of which was in round 2 |
| A run's filter knows the rows that seats write by their folder | A scan passes a run of 24 rows in under 100 bytes. Opening one took [about 230](state-proofs.md), so this saves about 6 KB |
| A name's folders share a shard, whose keeper follows the deed | One proof and, with the headers' change, round 2 |
| Version 1's cells are looked for beside the deed, at the same height | Round 3 and its pairing, at a facility that has no such cells |

So a booking takes two proofs of 13.8 KB together, in one round. That misses the aim of 12 KB. In an upgraded federation it takes seven proofs at a new facility, and four at a known one.
After any broker changes its keys, each gateway reads each owner's once more, which is a second round at a new facility. In a log where none has ever done so, as in the benchmarks, those rows are known to be absent.

These are single runs of `scripts/gateways steady:150` with 100 peers, four voters and 256 shards of four keepers, under a load average of about 140. Every history passed `check`.

| for each appointment | before, with `--keys` | before, without | after, with `--keys` |
| --- | --- | --- | --- |
| messages about rows | 23.6 | 15.5 | 6.3 |
| their KB, on both hops | 38.6 | 28.2 | 19.9 |
| CPU of gateways and keepers, ms | 8.9 | 8.3 | 7.7 |

**The aim of 2.5 ms is not shown.** Many of those 96 peers are front keepers that check most blocks' certificates, and only 140 appointments a second share that. Pairings on the node's and the gateway's threads were 29% of all CPU, and the rest of the profile was flat.
With 16 gateways at 300 a second and one keeper a shard, the figure was 2.6 ms.

## Why it is safe

- A sealing key that was proved at or after the header's `keys_changed` is the very row that a keeper would prove. The transaction still names it as read, and leases are as before. A switch of versions and a recovery each count as a change.
- A proof that follows a deed is an ordinary scan, whose first range is the deed. The reader builds that scan from the deed that the proof claims, so a false owner fails with the deed.
- Version 1 has no row under `~`, so its runs and trees keep their roots. Its transactions could still name such keys, in a holder proof or a denied write, so under version 1 seats place them as they always did.
- A name's shard comes from SipHash, which anyone can aim, as they could aim a folder with a thousand tries. The other 243 bits are BLAKE3's.

## Options that lost

| option | why not |
| --- | --- |
| One question and one table proof for all of a booking's shards | Among 20,000 peers no two of those shards share a keeper, and a keeper already sends no header to a reader that has it |
| Let a receipt prove that the broker's own key was unchanged | It speaks only for the block before its own, so the next offer would need an older read height. It does nothing for the owner's key |
| The member reads the deed, and then the page | It saves one round trip of four, and no proof |
| Every gateway copies all facilities' owners | 20,000 gateways would each read megabytes from one shard |
| Put both a row's path and its folder in the filter | By arithmetic, 16% of runs would be opened in vain and not 2.4%, and a run would have to say which version made it |

Skipping version 1's marker was [once reverted](../measurements/gateway-cpu.md), since it blinded two tests of stolen keys. Those now found their federation on an import.

## What is left

- A broker that writes its `.keys/` in every block takes the second gain from everyone.
- An upgraded federation reads two of version 1's markers for every keyed request, for ever.
- A trailer's deed is still read a round before its run.
- A gateway's peer checks a certificate of its own about every 3 s, besides the receipts'. Feeds are unchanged.
