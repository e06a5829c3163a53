# The field's words in place of our own

The code had coined some forty words for things that the field already names, and several had three or more senses.
One script renamed them in identifiers, module files, comments and the manual. Older entries of this journal keep the old
words, so read them with this table.

| old | new |
| --- | --- |
| shelf, shelve, `Shelved` | block store, persist, `BlockStoreItem` |
| journal (a peer's); sheet (the store's) | WAL; SSTable |
| sheaf; motion | signature batch; vote kind |
| landmark; leap | checkpoint; checkpoint sync, or to skip ahead |
| the journal's checkpoint | WAL snapshot |
| `Order`; decree; the registry's `Deed` | `BrokerOp`; `GovernanceOp`; `CommittedAction` |
| excerpt | registry proof |
| post (a vault's); relieved; heir | assignment; draining; successor |
| courier; glean | repairer; partial repair |
| chore | task: `VaultTask`, and the simulator's `HostTask` |
| a bundle's contents; former epoch; `Orders` | manifest; pre-recovery epoch; `EpochSet` |
| question; `hear`, `hear_*`, `Heard` | query; `receive`, `handle_*`, `Received` |
| turned back, `TurnedBack` | rejected, `Rejection` |
| the ledger's `Step` and `Mark` | `StateDelta`, `Fingerprint` |
| a seat's `Duty`; the registry's `Duty` | `EpochState`; `VaultDuty` |
| a leader's lot | VRF output |
| a peer's `Doubt`; the client's `Doubt` | `AbstainReason`; `PendingTransaction` |
| a seat's `Standing`; the client's `Standing` and `Order` | `VoteEligibility`; `PeerScore`, `PeerRanking` |
| `Lent*` | `Borrowed*` |

The first choices `Request`, `Task`, `Rejected` and `handle` were already taken by other things in the same crates.

## What was left, and why

- **Everything that users or disks see:** strings, and so hash domains, file names and messages; flags, JSON fields and
  metrics; Python's names and the documented Rust names. [The glossary](../../docs/glossary.md) explains the old words there.
- **Tests' and scenarios' names,** which the documents cite.
- **Place.** `Place` is a documented type and `weakest_places` a field, and the word has about ten senses in the code.
  Likewise the deed of a facility, which is a key's suffix, and vault, mend, fate, ending, patience, trouble, marker, liar
  and stranger.
- **Bare variables, fields and most prose for step, duty, lot, mark, order, deed, contents, former, doubt, standing, lent and room.**
  The script reads tokens and knows no types, and these words have several senses within one file. Their types, modules and
  plain compounds were renamed, and the rest is better done as each file is rewritten.
- **Other senses:** a spreadsheet, the claims' `Sheet`, the peer's `Post` that routes messages, and the history checker's `Doubt`.

The script reported any two names of one function that would become one, since Rust would let one shadow the other in
silence, and any renamed member of a type that serde, clap, utoipa or pyo3 exposes.
