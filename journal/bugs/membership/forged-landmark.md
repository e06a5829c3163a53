# Three peers of sixteen could sign a landmark

**How it showed.** In the simulation, with four brokers of four peers each, three liars with 42 seats added empty headers to a client's own, named a
pool of themselves, and signed that as a landmark. The client read a confirmed booking as absent, and booked the slot again. A peer that
restarted was led off in the same way.

**Cause.** A landmark needs over half of the *stake*, and every voter and every invitation had its broker's key for that. `revoke` left
the key as it was. And a verifier leapt whenever anyone said that the log was far ahead.

**Fix.**

1. *One machine has the key* (`registry/witness.rs`). It is one peer's voting key, so nothing hands it out. The registry withdraws it in the
   block that revokes or rotates that peer, and the broker's newest voter takes over. `rekey` no longer changes it.
2. *A verifier that can walk does not leap.* It looks for a landmark only if it has nothing but genesis, or is told that its next header is gone.
3. *A landmark must be seconded* (`protocol/seconding.rs`, for clients and peers alike): by the verifier's own peer, or by holders of 67
   seats of its own pool. Named contacts count only for one that is new or has slept for a day, and 67 seats overrule them.

A refused leap costs only time, since [the archive can be walked](unbridged-keys.md).

**Wrong guesses.** The first step is not enough: the three liars may be the three witnesses, and the simulation still gives every peer its
broker's key for that reason. Nor is the second, since a liar can say that the header is gone. To take a landmark from any one contact would have
left out every client that has none, and trusted the seven members that an invitation picks at random. A rule by the clock does not
help, since the tests forge a landmark that is under 10 s away.

**Tests.** `sim`: the five `three_peers_of_sixteen_cannot_...`, which all failed before. `protocol`:
`the_key_that_signs_landmarks_is_one_peers_and_is_withdrawn_with_that_peer`, `a_landmark_is_seconded_only_by_a_quorum_of_the_seats_whatever_the_rest_do` (of the [later rule](leap-on-silence.md)). `harborline`:
`one_machine_signs_a_brokers_landmarks_and_neither_an_invitation_nor_a_retired_disk_can`. The sleeper in `newcomers_and_sleepers_skip_the_epochs_before_a_landmark`
used to leap over headers that it could have had. Its headers are now dropped first, with the same bound, and a second sleeper that can walk must not leap.

**What it costs.** Nothing on a booking's path. None of this was measured.

- A sleeper walks as far as the shelves reach: up to eight rosters with the usual settings, where it fetched three.
- A leap without a peer of one's own asks up to 200 members for a tip, about 1 KB and a handshake each, and may wait 1.5 s. An invited newcomer walks from its pin and asks none.
- A client with only genesis and no contacts walks the whole archive once two-thirds of the first pool has gone. It needs contacts to leap.
- A broker whose witness is down signs no landmark, and a dead one is not replaced until it is revoked.
  Each change of witness stays on record, and adds a card to the routes that cross it.
- Accounts have one more field, and codes and `secrets.toml` one less.

**Tried against it.** Four attacks worked, each with the witnesses' keys, by making those who would object say nothing.

- *One lying contact of three, while the honest were slow for 5 s,* was "most of the contacts that answer", and led an empty disk to a forged log. It now
  takes over half of all that are named. `sim`: `one_contact_of_three_cannot_lead_an_empty_disk_to_a_forged_log_while_the_honest_are_slow`. The
  rule's own test had a sleeper leap on one contact of three, and now needs two.
- *A command or a restarted gateway has a header and no roster,* so it asked none of its pool, however alive, and went by its contacts. It now walks
  an epoch first. `protocol`: `no_one_has_a_say_with_a_verifier_that_could_not_ask_its_own_pool`.
- *"Busy" counted as gone,* and a stranger can make any member busy. `protocol`: the busy verifier in `a_landmark_is_seconded_only_by_a_quorum_of_the_seats_whatever_the_rest_do`.
- *A client kept the first address that it was told for a key,* so a guide could name its own peer, or the pool, or the archivists, at false addresses.
  Hearsay now gives way to the next word. `client`: `a_guide_cannot_change_the_address_at_which_a_landmark_is_to_be_seconded`.

The cost is that a verifier which has lost half of its contacts and two-thirds of its pool walks the archive, until it comes to a pool that answers or
its operator names new contacts. By reading, these fail: a second voter or an invitation does not displace a witness; a recovery and a broker's removal go through
`revoke`; a clock that is a day fast only gives contacts their say; no honest tip extends a forged landmark, whatever its height.

**What was left,** and has been changed since: [a leap on the word of contacts, or of 67 seats](leap-on-silence.md), whose tests were replaced with that rule;
[the disks of retired peers](retired-keys.md); [receipts that rest on a landmark](receipt-on-a-landmark.md); and [a witness that is dead](absent-witness.md).
