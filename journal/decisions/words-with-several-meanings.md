# Words with several meanings

## The problem

A reader who followed one booking met seven kinds of `Lane`, seven of `Draft`, a dozen of `Place`, and two kinds of deed in one function. We found them by listing every struct and enum, and by grep.

## The choice

Each word stays with the meaning that users see, or that is stored, and the other types got names of their own. rust-analyzer renamed types and modules by their references, so no string literal was touched. Locals and comments followed by hand only for *lane* and *deed*.

| word | it now means | the others became |
| --- | --- | --- |
| lane | a door or a pallet position. SIMD keeps its own use, in `multihash` and the trie's hasher | a link's `Channel`, a leader's position, a keeper's `Worker`, a client's tenant, an intake's `Checker`, a test job's `Pace` |
| deed | the record of a name's owner | `CommittedAction`, `actions` |
| run | one block's sorted writes to a shard | `CheckedTrailerRun`, `StoredTrailerRun`, a batch's `Execution`, a test's `Trial` |
| draft | a recovery's genesis | `TxChanges`, `Intent`, `NextRegistry`, `Guess`, `BlockClaims`, `Contended`, `OpenPayload` |
| place | a cursor in the log, which is public, and a vault's piece index | `OwnEntry`, `Reservation`, `RelaySlot`, `IndexLine`, `RowKey`, `Position`, `MachineId` |
| grant | sealing keys for a peer | `GrantedWindow`, `Credential`, `Award` |
| sheet | a spreadsheet | `PageRows` |
| seal | encrypting a load, and closing a payload | `ClaimedHeader`, `ShreddedPayload` |
| snapshot | a shard's rows in the archive, and a client's reads at one height | `StateTransfer`, `ProofBasis`, `RowsView` |
| others | | `RowsLabel`, `Probe`, `Penalties`, `Fingerprinter`, `SendWindow`, `Scheduler`, `MemoryPool`, `ReadQuota`, `Segment`, `ShardUpdate`, `SiteRules`, `InvitationRights`, `OpenResolution`, `DecodedBatch`, `VoteNote`, `RoomLeft` |

**We had planned to call a block's writes a `WriteSet`.** But a sorted run is the field's own word, and that meaning has some 700 lines, in which *run* is also a verb. Renaming freight's few types gave `Run` one meaning too.

The glossary lists the words that still have several meanings in prose. Most of those are in flags, metrics or the API.

## What may never change
- **Borsh has no names.** Types, fields and variants can be renamed freely, if their order stays. Only string literals are stored, signed, hashed or sent.
- **Every purpose string** of `Hash::of("...")` and `PURPOSE`. Those with a word of this page: `mark`, `marks`, `window`, `place`, `page`, `witness`, `new witness`, `relay`, `snapshot`, `snapshot's keeper/peer/sources`, `sealed`, `sealed digest`, `sealing`, `draw and terms`, `turn at a key`, `any turn`, `heavy turn` and the other turns, `batch weights`, `part/row/step of a batch`, `fold certificate`, `landmark(s)`, `sheaf`, `shelved`, `lot(s)`, `stamp`. So **no sed over string literals.**
- **Keys in the log:** `deed` and `lanes` (proofs/claims/keys.rs:20-21), `/deed` (freight/model/old_keys.rs:74), `~held/`, `.turn/wanted`.
- **On disk:** `journal`, `journal.next`, `journal.damaged`, the magic `harborline journal`, the WAL's seal `b"mark"` (store/wal.rs), `data.note`, the export's magic `harborline snapshot`.
- **Seen by programs:** serde fields and OpenAPI schema names (`TrailerRun`, `TrailerRuns`, `dry_run`, `may_mark`, `snapshots`, `weakest_places`, the state `held`); metrics (`harborline_window_bytes`, `gate_closings_total`, `journal_seconds_total`, `archive_*snapshots`, `archive_weakest_places`, the `kind` labels); flags, commands and settings (`--relay`, `relay`, `grant`, `facility mark`, `recover draft`, `--held`, `--trust-witnesses`, `--keeper-term-blocks`, scope `gate`); Python's `Place`; the Rust clients' exports (`Place`, `BadPlace`, `LostPlace`, `MarkerPlace`, `Snapshot`, `TrailerRun(s)`, `Batch`, `BatchRequest`, `BatchRow`, `ChangeFeed`, `VisitFeed`). A type that derives serde or the schema needs `rename` if it is renamed.
- **Tests' names** are cited by the docs, and functions by booking-path.md. xtask/tests/documents.rs finds any that is missed.
