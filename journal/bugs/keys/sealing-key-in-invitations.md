# An invitation or a revoked peer opened later loads

**How it showed.** An invitation's last 32 bytes were the broker's sealing key, a kiosk's too, and that key outlasted the code. `revoke` left the key in use. Every member has the ciphertexts.

**The constraint.** The fix had to work on a log of protocol version 1, where only the root key writes under `.keys/`, and the root key is put away when a laptop joins.

## Getting the key to a newcomer

| option | why not, or why |
| --- | --- |
| The root key grants after each join | The operator needs the root key twice for each laptop. It is kept as `grant`, for kiosks and for a firm with no peer left |
| A new question between peers | It changes the links' messages, which version 1 has frozen |
| Every peer watches a folder of requests | Each of 200,000 idle peers would hold a client and a watch for an event that is rare |
| **Only the peer that an invitation was made through watches, until the invitation expires** | Chosen. An idle peer only looks for one file each second. That peer must be up at the join |

A stolen peer can write the request and the answer, so neither is trusted. A sibling that sent the whole keyring could leave a key out, and an old request key would then book again. So it sends one key, which the newcomer
checks against the root key's announcement, and the root key's grant to that key has the rest. The key goes into `secrets.toml`, where the Python package and the last release look already.
The sibling reads the key first and the registry second. In the other order, a peer that is revoked between the two would be handed the key that replaces its own.

## Replacing the key

The new key is random and takes only rows, so the registry's ration of eight does not apply. A key derived from the last one was rejected: two `revoke`s at once would derive the same key, and each would grant it to the other's peer.
With random keys the slower command could still announce last, so each write depends on the root key's own grant, and a command that is overtaken starts again.

Two more holes were found by reading. A `rekey` that was run again after a `revoke` would have announced the root's own sealing key again, which the revoked peer has, so it now draws a random one.
And a peer that joins between the grants and the announcement gets the old key, so the registry is read once more afterwards.

**The cost.** The founders of a restored federation start with the first key, and need one `grant`.

## What was tried against it

| what broke | the fix, and what was rejected |
| --- | --- |
| `enrol --replacing` left a stolen key able to open later loads | It replaces the sealing key. That needs rows that the old key may be the last to keep, so `--retire` leaves it out for a planned change |
| A grant is one value, so the 501st key failed, and from then on no `revoke` or `rekey` could shut a thief out | A grant has the newest 500 keys, and a reader follows the grants to its oldest ones. Dropping old keys would lose loads and let request keys book again |
| After a restore, a firm that had run `revoke` read its later loads as null | A peer that may write, and lacks the announced key, refuses. No step of a founding has both the root key and the rows, so the grant cannot be made there |
| An `enrol` that was paused after its order wrote an old keyring over a newer one | Every grant depends on the root key's own. The rows are read before the order, which may replace their keepers, and the seats check that read |
| An invitation of 882db9df was called mistyped | A code whose checksum holds is said to be of another kind or release |

What held: a request key books nothing before `grant` after a restore, and gives its first result afterwards. By reading, a root key that is left enrolled gives rights only to whoever has the root key,
and a `revoke` that cannot read the keyring has revoked the peer first, and exits with 6. The examples in 882db9df's first day, runbook, office guide and guide for programs all end as they say.
