# A peer that joined at its second invitation could not open loads

**How it showed.** An invitation was made before `rekey`, so `join` was refused. With a new invitation and the same folder it said "enrolled", and the peer then showed its broker's new appointments without their loads.
By reading, so did one whose folder `apply` had made, or whose keys had been erased.

**The cause.** A code's sealing key was stored only when the folder was made.

**The fix.** Once the peer is enrolled, `join` stores the code's key if the folder has another, and a fresh registry shows that the code is of the broker's present root key. An old code takes nothing back.

**The test.** `a_peer_that_joins_at_its_second_invitation_has_the_sealing_key_of_that_one`.

**The cost.** A block more, for such a `join` alone.

**What was tried against it.** On real peers, with two `rekey`s and a load from each of the three keys: a folder that a refused code had made, and one that `apply` had made, each joined with a code of the last root key.
Each then ran `join` with a code of an earlier root key, and one with another broker's code. Both still opened all three loads. A folder whose keys were erased was not tried.
