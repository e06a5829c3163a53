# Fuzzing

`cargo xtask fuzz` runs every target for ten minutes. All figures were measured, on an Intel Xeon (Emerald Rapids)
VM that was busy with other work.

## The problem

Any peer may send any bytes. A decoder that is only fed noise is soon exhausted, while the dangerous code lies behind
hashes and signatures that no fuzzer can forge. And a verifier that accepts a lie does not panic.

## What we chose

- **One true history.** `crates/hostile` makes six real blocks, with folds, a skipped round and an epoch's end. Every
  seed is made from it by code, and whatever a verifier accepts is compared with it.
- **The target signs for the fuzzer.** Offers, votes and proposals get a real signature from an enrolled liar, and
  journals get real checksums. A build that skipped those checks would have been faster, but would not be what ships.
- **Scripts for live roles.** A node hears the true history mixed with lies, waits and restarts, and must never
  contradict its own vote or certify another log. A keeper's every answer must verify.
- **The targets are a library**, so `cargo test` runs each on its seeds and 300 changes to them, in seconds.

## The last run

At commit cbcbd6c, but for `proofs`, which was built a moment before that merge and so was as at 8498407. All 22 targets ran side by side for 600 s, with the checks and limits
below, and nothing failed. **They shared five cores with each other and with simulations, so each had about an eighth of a core.** The run is thin, and for `node` it is
little more than the seeds. The binary that `cargo fuzz build` made was started directly, since `cargo xtask fuzz` runs one target to a core.

| target | starts from | runs |
| --- | --- | --- |
| frames | a link's fragments, cut anywhere | 510,423 |
| messages | nearly every kind of message | 213,588 |
| files | genesis, journal records and a damaged shelf, on which a node then starts | 63,476 |
| headers | sealed headers, rosters, evidence, receipts, searches, consistency proofs | 258,751 |
| transactions | batches and offers, which are then decided | 34,156 |
| reads | proofs of keys, listings, changes and histories | 248,460 |
| copies | folds, chunks, shares and bodies | 302,667 |
| states | steps and snapshots, which are then applied | 122,431 |
| keeper | scripts | 5,720 |
| node | scripts | 239 |
| packets | a greeting, a relay's packet and an address behind relays | 410,300 |
| shreds | a payload's erasure code, with shreds lost and false | 48,635 |
| passes | a reader's pass | 241,891 |
| exports | an export and a receipt, which are held to the true rows | 142,165 |
| salvages | a rival's salvage, from which a successor is then drafted | 31,189 |
| tickets | tickets and contacts | 559,758 |
| invitations | invitations and cards, with and without a right checksum | 229,314 |
| cursors | an event's id | 638,331 |
| bodies | the gateway's bodies, and lines of an import | 242,131 |
| sheets | CSV | 218,028 |
| freight_rows | plans, records, cells, runs, sealing keys and loads, which are then used | 125,189 |
| freight_requests | freight's bodies, each tried against a plan | 165,023 |

The last twelve are new. Signed payloads are in `transactions`, and signed shreds in `messages` and `node`. To reach private decoders, `links`, `freight` and the program each have
a module `decoders`, and so the program is now a library under a `main` of three lines. The fuzzer is built at optimization level 1, since that brings in nearly every dependency.

## The first ten, with a core each

At commit 03d2697, one core each for 600 s, with AddressSanitizer and overflow checks. An input is at most 16 KiB,
one allocation 32 MB and the process 2 GB. Nothing failed.

| target | starts from | runs |
| --- | --- | --- |
| frames | a link's fragments, cut anywhere | 4,738,452 |
| messages | nearly every kind of message | 3,543,364 |
| files | genesis, journal records and a damaged shelf, on which a node then starts | 1,865,783 |
| headers | sealed headers, rosters, evidence, receipts, searches, consistency proofs | 3,238,580 |
| transactions | batches and offers, which are then decided | 3,063,095 |
| reads | proofs of keys, listings, changes and histories | 3,832,843 |
| copies | folds, chunks, shares and bodies | 3,768,984 |
| states | steps and snapshots, which are then applied | 2,780,322 |
| keeper | scripts | 217,434 |
| node | scripts | 11,628 |

The five from `headers` to `states` share one function and differ in their seeds, so each strays into the others.
The node manages about 20 runs a second, since each checks real BLS signatures. Ten more cores for 270 s added 58,665
runs and found nothing, but that is still thin: the simulation is the better test of a seat.

## What was found

An earlier run of the same length found one thing. A journal that held both a certify and a skip vote for one round
had both sent again at start. Only a peer that has voted twice already can have such a journal. It now sends
neither, and that journal is a seed. No decoder or verifier panicked or accepted a lie.

We had expected the memory limit to find small messages that cost a great deal. It found none, and reading found three:

| input | cost | now |
| --- | --- | --- |
| a stranger's 8 KB question that names one shard 4,096 times | that shard's run, 4,096 times | once |
| a broker's block of made-up proofs of holders, 1,024 keys through 1,024 runs each | 5.4 s for every seat | the table's root is checked first, and an offer shows no more holders than it has names |
| heavy transactions, in queues that took turns by count | a light broker got one transaction in for each heavy one | turns by weight, and strangers are held to 16 KiB |

True proofs can still cost a block 0.35 s with 32 unfolded runs, and 1.6 s with 190. The fuzzer missed all of these
because its history is tiny and its inputs are short: it finds crashes, not costs.

## Every decoder of protocol version 2

We listed each `decode`, `from_slice`, `FromStr`, `parse` and HTTP extractor in the product's changed files, and looked for a target that reaches it. Additions are in bold.

| what is sent | targets |
| --- | --- |
| A link's greeting, knock and fragments; a relay's packets, addresses and **claims** | `frames`, `packets` |
| Every message, and what a node or a keeper does with it | `messages`, `node`, `keeper` |
| Passes, proofs of enrolment and of freshness | `passes`, `nonces` |
| Headers, payloads, shreds, offers, proofs, folds, chunks, bodies, deltas and snapshots | `headers`, `transactions`, `shreds`, `reads`, `copies`, `states` |
| Claims, and the rows of a page | `pages` |
| **Peers' actions, brokers' operations, proposals and resolutions, which are signed, decided and drawn from** | **`actions`**. They were decoded before, but no seed had one, and no target had a root key |
| Genesis files, exports, receipts and salvages | `files`, `exports`, `salvages` |
| Invitations, cards, backups, **founders' cards and resolutions' files** | `invitations` |
| Tickets, contacts, **places** and events' ids | `tickets`, `cursors` |
| **A search's URL, `Authorization`, and a webhook receiver's `Retry-After`** | **`heads`** |
| The bodies of plain requests, imports' lines and `book-csv` | `bodies`, `sheets` |
| Rivals' plans, records, notes and sealed loads; freight's bodies, days, hours and request keys | `freight_rows`, `freight_requests` |
| Trips, batches, spreadsheets, rulings, evictions and edits; **typed times, weekly series, windows, holds and a whole plan** | **`dock_requests`**. The first six were decoded before, from no seed |

On c641dc02 with those additions, `actions` and `dock_requests` ran for four minutes, and `heads`, `pages`, `nonces`, `invitations`, `packets` and `tickets` for one. Nothing failed.

## Not fuzzed

What libraries decode: TLS, HTTP, WebSockets, QUIC, the relay's own frames, and most parameters of a URL. Files that no one sends, and the rows in which a broker keeps its own results.
A live gateway or client, though every verifier that a client calls is. So no target turns a page's claims into an appointment's revisions.
