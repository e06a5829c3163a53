# A thief chose who reads a broker's loads

**How it showed.** A `book` token wrote its broker's `seal-to` row. Long after the token's revocation, loads were confirmed that their own broker could not read, and the thief
could. A stolen peer overwrote the root's grant with 500 keys, and `rekey` failed from then on. The plan of a facility named its owner's first key, and a token could change that too.

**The cause.** The sealing keys rested on ordinary rows, which everything that writes for a broker can write.

**The fix.** They now rest on the root key alone.

- Grants and announcements lie under `@name/.keys/`, where the seats deny every signer but the broker's present root key (`Right::Root`). `enrol` and `rekey` enrol the root key itself for a moment, where they enrolled a random one.
- A broker's first public sealing key is on its card in the registry. Plans and runs name none.
- A gateway refuses raw writes under `.requests/`, whatever the token.

**Wrong guesses.** To have the root sign each grant would stop a forgery, but not a deletion, nor an old announcement that is put back after `rekey`. A rule in the gateway does not bind a stolen peer.

**Tests.** `protocol`: `only_a_brokers_root_key_may_write_its_sealing_keys`. `harborline`: `a_token_that_books_cannot_choose_who_reads_the_loads_that_are_booked_after_its_revocation`,
`a_stolen_peer_cannot_stop_its_broker_from_changing_its_keys`, `a_token_can_neither_redirect_the_loads_at_its_brokers_facility_nor_touch_a_request_keys_marker`.

**The cost.** A broker's card is 32 bytes longer. The seats compare a folder's name for each write in a broker's own namespace. Two `enrol`s at once share the root key, so one may start over.

**What is left.** Peers write markers, so a stolen peer can delete or plant one. That [no longer outlasts its revocation](../client/tampered-markers.md).

**What was tried against it.** Two attacks worked, and are fixed. A founder's card could be [given another's sealing key](swapped-sealing-key.md). And a thief with a kiosk's invitation could copy the root key's card
out of the log and enrol it with no right to write, so that `rekey` failed. Such an entry is now revoked first: `a_stolen_invitation_cannot_stop_its_broker_from_changing_its_keys`.
An owner that announces a key that nothing can be sealed to only has bookings at its own facility refused: `an_owner_whose_sealing_key_is_rubbish_has_bookings_refused_in_its_name`.
