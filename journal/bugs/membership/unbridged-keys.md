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
verifier with only genesis walks all the way to the change. An invitation's pin spares that.

**Tried against it.**

- *A guide could crash any peer or client that walked the archive.* It named an archivist and a digest of its own, for contents whose roster had no crews. The closing
  header's votes were checked against that roster before anything tied it to the verifier's header, and drawing the seats panicked. The tie now comes first, and no
  roster with an empty seat is accepted from anyone. `protocol`: `contents_whose_roster_has_seats_without_members_are_refused`.
- *A peer took at most 1 MiB from an archivist that it did not know,* which is too little for epochs of over about 1,500 blocks. The 64 strangers that were last introduced may now send
  2 KiB more for each block of an epoch, within the strangers' budget, and get longer to do so. `links`: `only_a_stranger_that_was_introduced_may_send_as_much_as_an_epochs_contents`;
  `protocol`: `the_largest_contents_of_a_long_epoch_fit_what_a_peer_takes_from_an_archivist`. No test walks such an epoch over real sockets.
- By reading, an epoch's contents hold no key and no value. They are about as large as the front of a large genesis, which anyone could ask for already, and
  share its bounds: 24 answers at a time, and the strangers' budget. Contents that hold the verifier's own leaf cannot have another opening, since that leaf's edge commits to it.
