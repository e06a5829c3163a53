# A genesis with brokers hidden

**How it showed.** `join` takes the front of the genesis file from the first contact whose copy has the right identity. A lying
contact hid every broker but its own. From then on that broker alone could sign a landmark for the new peer, despite the
invitation's pin, and `verify` passed forged receipts. The peer kept the file, and gave it to later newcomers.

**Cause.** A column with rows hidden has the same root, so the identity was unchanged. `Landmark::convinces` added up the stake in
sight, and took that for all of it.

**Fix.** `Genesis::from_front`, through which every genesis from a file or a peer passes, refuses one that hides a broker: of its own
table, or of the table whose stake signs a recovery. `Route::verify` also refuses to count a table that is not whole. It costs
one pass over the brokers, and changes no format.

**Test.** `protocol`: `a_contact_that_hides_brokers_from_the_genesis_front_cannot_sign_a_landmark_alone`.

## Where else something with hidden parts is summed or searched

Only the registry's columns can hide rows and still be iterated. A trie's proof fails at a hidden node that a search needs, and
a shard table is always whole.

| where | why it is sound |
| --- | --- |
| the signers of a recovery | `check_signed` asked for a whole table already. `signatories` did not, and now cannot be given another |
| the whole genesis file: the first draw, the salvaged stake | `from_file` refuses any hidden row |
| a seat's state, a salvage: the draw, resolutions, keepers, vaults | `Snapshot::verify` refuses a gap in any of the seven columns, frozen or not |
| a first member that has only the front | it does not start from that state (`has_whole_genesis`) |
| the stake that `resolution` shows, root keys, an export's brokers | `Topic::Brokers`, whose check wants every number below the column's length |
| a shard's keepers, a vault's archivists, a peer's own place | the row that lists them must be shown, and so must each that it lists |
| a key that is not found | that is never believed: others are asked |
| a broker's peers, for `peers`, `revoke` and `rekey` | The count was in no row, so a member could leave one out. [It is in the broker's account now](../client/hidden-peers.md) |

## Tried against it

By reading: a route's drift cannot uncover or hide a row, since `Column::set` leaves a hidden one alone. A hidden part cannot pass for an empty
one, nor can the table be cut short, since its length is under the root. `join`, `apply` and `verify` all read a genesis through `from_front`.
