# A revocation gave the other brokers the seats to forge a fold

## How it showed

Of four equal brokers, one revoked its only peer, as it would a stolen laptop. Two epochs later each of the others had 66 to 68
seats. With 67, one broker alone can sign a fold certificate, and the test's liar so replaced a shard with an empty tree.

## The cause

The floor on the draw keeps an absent broker for as long as another would otherwise have over a quarter of the seats. But it
looked at enrolled voters, so a broker with none was passed over before the floor was applied, and left `attendance` too.
Rotating the last voter to a card that does not vote did the same.

## The fix

A broker's account notes the last height at which any voter that it has given up was present. The draw treats the broker as
having gone then. If the floor keeps it, its seats go to a voter that it has enrolled and that is yet to be heard from, which can
then end a stall by starting. With none they go to a member whose link key is a hash and whose voting key is no point. That member
never leads, relays, collects or batches. A removed broker has no stake, and a recovery clears the notes.

`revoke` refuses, unless given `--force`, if the peer is its broker's last voter and a draw could then have under 134 seats that are present.
It asks for every broker's rows to tell, since the pool's own attendance is up to two epochs old, and would miss a revocation of a minute ago.

The tests are `revoking_a_brokers_only_peer_does_not_give_another_the_seats_to_forge_a_fold`,
`a_broker_that_gives_up_its_last_voter_keeps_seats_that_only_a_successor_can_fill` and
`empty_seats_are_kept_only_where_an_absent_brokers_would_be` on the ledger, and
`the_log_goes_on_beside_empty_seats_and_revoke_refuses_to_leave_too_many` on real peers.

## Restarted peers waited for them

A restarted peer asked the empty member what it remembered, like any collector, and so the log stood still for 9 s after a power cut from which every peer came back. `status` said that it
was waiting for "the empty seats of broker 0", as if that could be started. Now no one asks an empty member, and `status` counts its seats and names only peers.
Those asked are then fewer than 200, so two-thirds of them still share 67 seats with any quorum. We had also feared that two-thirds might never answer, but 134 seats always are that.
The test is `no_restarted_peer_waits_for_empty_seats_and_no_status_names_them`, in `sim`.

## What it costs

Among four brokers, the log spares no second failure until the successor is drawn, just as if the peer had died. Two sets of empty
seats stop it until it is recovered. An account is one byte longer, or nine. Revoking a last voter takes one question for each broker.

## Turned down

Leaving the seats with the revoked peer needs no new kind of member, but a thief would then vote in them for ever. A link key of
zeros would have been worse: it is a point of small order, for which anyone can sign a fold certificate.

## What was tried against it

By reading, none of these worked: a vote, a lot or a certificate that names the empty member, enrolling its link key, rotating the last voter to a card that does not vote,
and a rogue that revokes a voter in order to be the broker that went last. `a_broker_that_a_recovery_leaves_without_a_voter_has_no_empty_seats` fails if a recovery keeps the notes.
