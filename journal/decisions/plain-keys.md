# Ranges, conditions and counters on plain keys

A trial of 882db9df in place of etcd met three walls. A list or a watch took a whole folder. A conditional write failed after 64 blocks, though nothing had changed.
Eight HTTP clients added to one counter 5 times a second, since one transaction in a block can change a key. All three are now solved in the client, with no new rule for seats and no new message.

## Ranges

Keepers already proved scans for freight, so a range's page is one scan. Freight's `sift` now takes the same path. A watch filters its folder's proved changes.
A range in `Watched` would save bytes in a busy folder, but needs a new proof, and was not built. A transaction still depends on whole folders, since the seats' window knows no ranges.

## Conditions

The client reads the key again, compares versions, and names the key as read. The choice was what a version is:

| version | why not |
| --- | --- |
| the value | passes after A, B, A |
| the write's height | a recovery uses heights again, and a restore puts every row at height 0 |
| that, and the present federation | every version fails after a recovery, though almost every write is kept |
| **a digest of the key, the whole row, and the federation that made the row's block** | chosen |

Tombstones are kept for good, so "never written" differs from "made and deleted". An export drops them, so an unwritten key's version names the log's first federation.

Under a request key a refusal is stored. Had it depended on the key, a busy key could keep it from ever committing. It rests on a read that is proved fresh instead, which costs a refusal one more block.

## Counters

| design | why not |
| --- | --- |
| seats add | they hold no rows, and it is a new rule |
| a counter in many parts | reads must sum them, there is no floor at 0, and no add gets its own count |
| one record for a batch of request keys | a repeat through another gateway could not find it |
| **adds share a transaction, with an ordinary marker for each request key** | chosen |

The roofline is one transaction for each block, with 1,024 writes: about 5,000 keyed adds a second at five blocks a second. An add waits for the batch before its own, so 1.5 trips on average.
Where a read and a commit take a second, as across sites, the roofline is about 1,000 keyed adds a second. That was not measured.

A batch makes all of its adds or refuses all. Mixed, the ticket of an add that was refused would have said "saved". The price of sharing is that the counter no longer shows each add's sum,
so a marker whose signer has been revoked is unknown unless it was its batch's last.

## Times

`scripts/plain-keys`, with a development build. Four peers and the driver shared three cores of a machine at a load of 60 to 160. The folder has 20,000 keys. Each cell is the median and the worst of five, in ms.
TypeScript made the same calls from a throwaway script.

| | HTTP | command line | Python, and so Rust | TypeScript |
| --- | --- | --- | --- | --- |
| list 10 rows | 4, 12 | 12, 12 | 4, 10 | 9, 16 |
| list 10,000 | 83, 87 | 174, 236 | 81, 97 | 104, 120 |
| read and write with 1 condition | 172, 230 | 202, 205 | 200, 212 | 191, 206 |
| with 1,000 | 203, 213 | | 192, 228 | 197, 216 |
| 1 add | 200, 220 | 195, 220 | 192, 211 | 197, 208 |
| 1,000 adds at once, from new threads or connections | | | 1,467, 1,606 | 1,861, 2,705 |

| adds over HTTP to one counter | done | p50 | p99 |
| --- | --- | --- | --- |
| 1,000 a second for 15 s, in each of two runs | all | 0.31, 0.32 s | 0.41, 0.41 s |
| with request keys | all | 0.31, 0.32 s | 0.42, 0.42 s |
| with request keys, through four brokers' gateways | all | 1.29, 1.26 s | 3.94, 4.44 s |
| 4,000 a second for 8 s | 67% | 1.73 s | 3.53 s |
| with request keys | 72% | 0.34 s | 0.43 s |

At 4,000 the rest were refused because the driver's token had too many connections. In every run the counts that were told were exactly 1 to the counter's value.

## What was tried against it

- **Found:** JavaScript drops a property that is undefined, so `{"if": {[key]: undefined}}` would have been an unconditional write. An empty `if` is now refused.
- **Found by reading:** in a stall, adds that a batch had put off went from batch to batch, and waited out a patience in each. They now fail with the first.
- **Held:** one request key sent twice through each of two clients; callers that stop waiting; lost receipts; stale keepers; a keeper that proves a narrower range; 216 mixes of bounds;
  a whole proof of tombstones; a recovery that loses a write; a restore that drops a tombstone; and the three `*_amid_faults` cases of the outside check.
