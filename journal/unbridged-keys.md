# No one could catch up after half of the stake changed its keys

**How it showed.** Two brokers of four ran `rekey` between two landmarks. Once the shelves had dropped that stretch, every new client got "not
held", and a peer with an empty disk stayed at height 0. One `rekey` and two absences did the same, since the registry keeps only a few landmarks.

**Cause.** Where no landmark leads on, a verifier walks. It asked only the shelves for headers and rosters, though the archive has them all.

**Fix.** Clients and peers walk through the archive (`Catalog::walk_from`), and look for a landmark again further on. The member that names the
archivists need not be believed: the verifier's own header commits to the epoch's roster, and that roster's votes to the closing header. An epoch's contents are
only headers and a roster, so anyone may now ask for them, as `join` must before it is enrolled. This cures every way in which a
route can be missing. To stop pruning at the last landmark that can be reached would not have, since newcomers never had those headers.

**Tests.** `sim`: `a_new_client_books_long_after_two_brokers_of_four_replaced_their_keys`, `an_empty_disk_catches_up_long_after_two_...`.
The list of questions that a stranger is refused now has a snapshot's contents and an epoch's pieces, in place of an epoch's contents.

**What it costs.** Over half a megabyte for each epoch that is walked, by arithmetic. A route is shown only if its last landmark is still on a shelf, so a
verifier with only genesis walks all the way to the change. An invitation's pin spares that. A peer takes at most 1 MiB in a message from an archivist that
is neither a contact nor a member that it knows, which is too little for the contents of epochs of over about 1,500 blocks.
