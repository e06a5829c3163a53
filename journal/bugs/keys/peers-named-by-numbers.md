# Peers that were named by each other's numbers could not be revoked

**How it showed.** Whoever had two invitations named each of its peers by the other's number. `revoke` took a name or a number, found two peers for either, and advised giving the number. `--force` did not help.
`recover draft --drop-peer` did the same with peers that were named by each other's keys.

**The cause.** A peer chooses its own name, and the commands had no way to mean a peer that a name could not copy.

**The fix.** `id:5` always means number 5, in `revoke` and in `enrol --replacing`. A bare number that is also a name is still refused, since a guess could revoke the wrong peer. In `--drop-peer` a key goes before a name. It costs nothing.

**Tests.** `peers_that_are_named_by_each_others_numbers_can_be_told_apart_and_revoked` and `a_peer_that_is_named_by_anothers_key_does_not_keep_that_one_from_being_dropped`.

**A wrong guess.** A name cannot forge a line of `peers`, since it holds no control character.
