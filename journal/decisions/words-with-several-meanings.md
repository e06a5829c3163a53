# Words with several meanings, and the names proposed for them

**Nothing here has been renamed yet.** This is as of ab207fd4. Found by listing every struct and enum under crates/*/src, and by grep; nothing was compiled. Paths omit `crates/` and `src/`. "Keep" marks the meaning that keeps the word.
docs/glossary.md has a table "Words with several meanings": delete each row as it is mended.

## What may never change
- **Borsh has no names.** Types, fields and variants can be renamed freely, if their order stays. Only string literals are stored, signed, hashed or sent.
- **Every purpose string** of `Hash::of("...")` and `PURPOSE`. Those with a word of this page: `mark`, `marks`, `window`, `place`, `page`, `witness`, `new witness`, `relay`, `snapshot`, `snapshot's keeper/peer/sources`, `sealed`, `sealed digest`, `sealing`, `draw and terms`, `turn at a key`, `any turn`, `heavy turn` and the other turns, `batch weights`, `part/row/step of a batch`, `fold certificate`, `landmark(s)`, `sheaf`, `shelved`, `lot(s)`, `stamp`. So **no sed over string literals.**
- **Keys in the log:** `deed` and `lanes` (proofs/claims/keys.rs:20-21), `/deed` (freight/model/old_keys.rs:74), `~held/`, `.turn/wanted`.
- **On disk:** `journal`, `journal.next`, `journal.damaged`, the magic `harborline journal`, the WAL's seal `b"mark"` (store/wal.rs), `data.note`, the export's magic `harborline snapshot`.
- **Seen by programs:** serde fields and OpenAPI schema names (`TrailerRun`, `TrailerRuns`, `dry_run`, `may_mark`, `snapshots`, `weakest_places`, the state `held`); metrics (`harborline_window_bytes`, `gate_closings_total`, `journal_seconds_total`, `archive_*snapshots`, `archive_weakest_places`, the `kind` labels); flags, commands and settings (`--relay`, `relay`, `grant`, `facility mark`, `recover draft`, `--held`, `--trust-witnesses`, `--keeper-term-blocks`, scope `gate`); Python's `Place`; the Rust clients' exports (`Place`, `BadPlace`, `LostPlace`, `MarkerPlace`, `Snapshot`, `TrailerRun(s)`, `Batch`, `BatchRequest`, `BatchRow`, `ChangeFeed`, `VisitFeed`). A type that derives serde or the schema needs `rename` if it is renamed.
- **Tests' names** are cited by the docs, and functions by booking-path.md. xtask/tests/documents.rs finds any that is missed.

## Do these three first

### lane (about 970 lines, seven meanings)
| meaning | proposed | identifiers and files | must stay |
| --- | --- | --- | --- |
| a door or a pallet position | **keep** (stored, and most of the uses) | `Lane`, `Lanes` in proofs/claims/*, protocol/ledger/claims, freight; `Rule::{BoundedLaneNames, TakesTryEveryLane}` | key `lanes` |
| a class of traffic on a link | `Priority` ("the spare priority" reads badly, so `Channel` is second choice) | `links::Lane`, `LANES`, `LINKS_WITH_SPARE_LANE`; links/{lib,frame,limit,spare,links/connection}, peer/{post,enrolment}, client/network, operator/members/{fitness,join}, testing/sim/limits, tests under harborline/tests/federation/attacks; storage.md, known-issues.md, journal's file spare-lane.md | the variants' order |
| a leader's every ninth round | `position` | comments and locals in proofs/{terms,pool}; consensus.md, not-defended.md | - |
| one of a peer's keepers, with a thread | `Worker` | `Lane` in protocol/keeper/lane.rs (file to `worker.rs`), keeper/{mod,context}, peer/{roles,peer} | - |
| a client's queue of operations | `Queue` | `Lane` and the parameter `L` in client/flow/{controller,admission} (gate is rewriting these) | - |
| enrolled or strangers, at a member's intake | `Checker` | `Lane` in protocol/mempool/{ingress,intake} | - |
| a SIMD lane | module `multihash` | proofs/lanes.rs; used by proofs/{erasure,outcome,run,filter,trie/hasher,transaction/{batch,encoded,signed}}, protocol/ledger/fingerprints | - |

### run
| meaning | proposed | identifiers and files | must stay |
| --- | --- | --- | --- |
| a trailer's day | **keep in docs and API**; in code always `TrailerRun` | `Run` to `CheckedTrailerRun`, `StoredRun`, `OldRun` (freight/replay/run.rs); `RunId`, `BookedRuns` (ops/abandoned.rs); ops/{run,trailer,portfolio}, rules/space | `TrailerRun(s)`, messages, the CLI's help |
| one block's writes to a shard | `WriteSet` (not "write batch": batch has five meanings already) | `Run` (proofs/run.rs), `Runs` (proofs/body.rs, store/rows/mod.rs), `KnownRun(s)` (read/known.rs), `CheckedRun` (read/mod.rs), `Changes::runs`; proofs/{fold*,table,read/*}, protocol/{keeper/*,seat/feeder,wire/keeper,ledger/decide}, client/export; storage.md, dense-forms.md, ledger.md, ARCHITECTURE.md | - |
| one execution of a sheet's batch | `Execution` | `Run` in freight/ops/batch/steps.rs | `dry_run` |
| a stretch of lanes, or of skips | "stretch" | prose only: claims.md, consensus.md, known-issues.md | - |

The second is the largest job here, and needs the compiler: `run` is also a verb and a function in every crate. If time is short, rename only freight's types, which leaves `Run` one meaning in code.

### deed (small, and worth most: decide.rs and signed.rs use both meanings)
| meaning | proposed | identifiers and files | must stay |
| --- | --- | --- | --- |
| who owns a name | **keep** | `Deed` (proofs/claims/naming.rs), `claims.deeds`, `DEED_KEYS_MAX`, `Rule::SpacingDeeds`, freight | keys `deed` |
| a committed action of the registry | `action`, `committed_action(s)` (the type is `CommittedAction` already) | `Body::deeds` (proofs/body.rs:146), `deed()` (transaction/encoded.rs:369), `Changes::deeds` (ledger/state.rs:60, and its `extended!`), locals in registry/{enact,cosigned}, ledger/decide.rs:256,389-406, archive/tasks.rs:553, proofs/tests/rules/{archive,custody/*}, protocol/{tests,examples/registry} | the field's position |
| the words for what a write did | `what` | gateway/writes.rs:451-458 | - |

## Then, by how much each misleads
| word | keep for | rename | must stay |
| --- | --- | --- | --- |
| place | a vault's piece index (proofs/registry/places.rs) | a peer's own entry: `Place` to `OwnEntry` (protocol/node/place.rs). `Place` to `Reservation` (client/rpc/memory.rs), `Place(s)` to `RelaySlot(s)` (links/owner.rs), to `IndexLine` (store/block_store/mod.rs), to `RowKey` (store/rows/format.rs), to `Position` (load/check/fact.rs). The local `place` for an index, everywhere: `index` | the log's cursor `Place` is public. `Cursor` is the right name, but only with a step in the changelog |
| mark | an owner's mark of a visit | the window's "mark" to `fingerprint`, which is its type already: `Marks` (ledger/prepared.rs), `marked_name`, `Marker` to `Fingerprinter` (ledger/fingerprints.rs), ledger.md. `Mark` to `RowsLabel` (keeper/disk.rs), to `Probe` (links/spare.rs). `Marks` to `Penalties` (node/forward/ranking.rs) | purposes `mark(s)`, the WAL's `b"mark"` |
| marker | a request key's record (the field says "idempotency record") | the fingerprinter, above; the encodings' `EXTENDED` "marker" to "prefix" | `MarkerPlace`, `MarkerIndex`, `HiddenMarkers`, `is_marker`, `marker_key` are exported |
| sheet | a spreadsheet (freight/sheet) | `Sheet` to `PageRows` (proofs/claims/sheet.rs, and its file) | - |
| window | the last 64 blocks (ledger/window.rs) | `Window` to `Allowed` (wire/allowance.rs; gate has that file), to `SendWindow` (links/{spare,sites}.rs). A booking's window stays in the docs, as "a range of starts" | `window_bytes`, purpose `window` |
| seal | encrypting a load | a leader's `seal` to `close` (mempool/builder.rs, `Sealed` in dissemination/shred.rs, fresh/leader.rs); `SealedHeader` to `UncheckedHeader` and `seal` to `append` (proofs/certified.rs, seat/certified.rs); the WAL's `seal`/`unseal` to `frame`/`unframe` | the stage label `sealed`, purposes `sealed*` |
| draft | a recovery's genesis (the command) | seven types `Draft`: `TxChanges` (client/txn/tx.rs), `Intent` (freight/rules/attempt.rs), `NextRegistry` (registry/enact.rs), `Guess` (keeper/draft.rs), `BlockClaims` (ledger/claims.rs), `Contended` (ledger/decide.rs), `OpenPayload` (mempool/draft.rs) | - |
| grant | sealing keys given to a peer (the command) | `Grant` to `Admitted` (client/flow/grant.rs), to `Caller` or `Credential` (gateway/grant.rs); `Grant(s)` to `Award(s)` (proofs/claims/verdict.rs) | command `grant` |
| snapshot | a shard's rows in the archive | `Snapshot` to `StateTransfer` (ledger/snapshot.rs), to `ProofBasis` (keeper/holding/serve.rs), to `RowsView` (store/rows/mod.rs). In help texts, an export is "an export" | the client's `Snapshot`, the export's magic |
| batch | a sheet's rows (public) | `Batch` to `PackedTransactions` (proofs/transaction/batch.rs), to `NonceTree` (fresh/batch.rs), to `Additions` (client/txn/counter.rs), to `EvictionStep` (freight/rules/hoard.rs). "Batcher" stays | purposes with `batch` |
| relay | a NAT relay | the seat that passes on a shred: "repeater" (protocol/dissemination/*, mempool.md); `Relay` in dissemination/carrier.rs | `--relay`, `relay`, purpose `relay` |
| witness | a broker's signer of checkpoints | a fold's witness to "tree proof" (proofs/fold*, the message `Witness`, dissemination/{carrier,fold_checker}); `Witness` in client/read/watch.rs | purposes, `--trust-witnesses` |
| turn | a signer's turn at a key | `Turn` to `RoundVotes` (seat/epoch_state.rs), to `FoldDue` (keeper/holding/folds.rs); `Turn(s)` to `Slot`/`Scheduler` (links/turns.rs) | `.turn/wanted`, purposes |
| term(s) | a leader's term | `Terms` to `SiteRules` (freight/model/site.rs), to `InvitationRights` (registry/invitation_terms.rs); a keeper's term to "draw period" | `--keeper-term-blocks` |
| feed | changes, for programs | a block's runs for keepers: `Feed` to `ShardUpdate` (wire/keeper.rs), `Feeds`, `Feeder` | any `kind` label |
| page | one UTC day of claims | `Page(s)` in protocol/{storage/archive,archive/handover,archive/partial_repair} to `Segment(s)`. A listing's page is ordinary English | purpose `page` |
| gate | a facility's gate | protocol/gate to `admission` (gate is rewriting it); gateway/door.rs to `listener` | `gate_closings_total`, scope `gate` |
| budget | a broker's daily space | `Budget` to `MemoryPool` (links/queue.rs), to `ReadQuota` (node/forward.rs) | - |
| proposal | a leader's proposal | `Proposal` to `OpenResolution` (registry/proposals.rs), `ProposalPage` | command `propose` |
| note | an amendment's note | `Note` to `VoteNote` (store/note.rs), to `Sample` (gateway/forecast.rs) | `data.note` |
| forecast | a leader's forecast | `Forecast` in gateway/forecast.rs to `DaysLeft`; see also freight/rules/order.rs and proofs/registry/forecast.rs | - |
| held | - | both meanings (a namespace, a hold's state) are seen by programs, so both stay | `--held`, state `held`, `~held/` |

The new names in this last table come from each type's doc comment or file, and I did not read every use. Check each for a clash before you take it.
