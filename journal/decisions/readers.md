# Who may read

## The problem

Anyone who could reach a peer could read every broker's rows, with no enrolment, and revoking a stolen laptop did not stop
its reads. Three things made a check harder than a look-up:

- Only the pool's members hold the registry, and most keepers are outside the pool.
- A client's links have a throwaway key, since one enrolled key may be in use in several processes.
- A newcomer must follow the log and see its own enrolment through before it is enrolled.

## The design

**Questions are sorted by what their answers hold.** `Question::needs_enrolment` names those that can hold keys or values: a
keeper's, a block's pieces, a feed and the archive. Headers, rosters, landmarks, the registry and a transaction's outcome stay
open, which is all that `join`, `apply` and the root key's commands use. The match has no default arm, so a new question has to be sorted.

**A pass ties a link to an enrolled key.** The enrolled key signs the client's link key once. A client sends that pass before its first such
question on each link, and does not wait for an answer, so it costs no round trip. A peer checks one signature for the link.
A liar that is shown a pass cannot use it, since the handshake proves the link key. Peers need no pass: their link key is the enrolled one.

**The check is in `peer/readers.rs`, where messages come off a link**, once for each batch that a link delivers. The protocol's state machines
do not know of it, and so the simulator does not run it. A member of the pool looks the key up in its own registry. Any other peer asks a member for a proof of
that one row, checks the proof and its certificate, and holds a lease for 96 blocks ([why](../bugs/keys/revoked-readers.md)). Use renews a lease in the background from
its 64th. A lease is counted in blocks because only a block can revoke a key: with seconds, a stalled log would also have ended all reads.

A key's absence cannot be proved, so a peer asks three members before it refuses, and remembers a refusal for half a second. A client
believes that it is not enrolled only once most of the peers that it can ask have said so, for two seconds.

| also considered | why not |
| --- | --- |
| Sign each request | A signature for each read, where a pass needs one for each link |
| Use the enrolled key as the link key | One key is one process on the links, and a peer's own gateway already shares its key |
| Send every peer the registry's keys | 200,000 keys and their churn, to laptops that should do almost nothing |
| Let the client carry the proof of its enrolment | It saves a keeper outside the pool one round trip for each new reader, and the pool most of these look-ups. But each client, keeper and archivist would renew its proof on every link. It is the next step if look-ups load the pool |

## What it costs

The same program with `answers_strangers` on and off, in alternation, each on a fresh federation. The peers and the load shared
four cores of a machine that was busy with other work, and the program was a development build from before payloads were coded. The workload is `bookings` with 500 brokers.

| | answers anyone | answers only enrolled keys |
| --- | --- | --- |
| 4 peers, offered 12,000/s for 10 s: committed a second, p99 | 11,593, 315 ms | 11,627, 317 ms |
| the same: peers' processor time for each commit | 169 µs | 170 µs |
| 4 peers, offered 30,000/s for 12 s, which is overload: committed a second | 15,560, 13,675, 14,279 | 15,723, 15,351, 14,202 |
| 4 peers and 8 kiosks, offered 5,000/s for 30 s: committed a second | 4,896, 4,870 | 4,887, 4,889 |
| the same: p99 | 565, 299 ms | 352, 303 ms |
| the same: peers' processor time for each commit | 430, 395 µs | 371, 402 µs |

The cost is lost in the noise between runs. The kiosks hold no registry and sent about 70% of the keepers' messages, and no read was refused. These runs
have a few clients with long-lived links. The cost with very many clients, each of which reads once from a keeper, has not been measured: each such read adds a look-up.

## Limits

[threats.md](../../docs/design/threats.md) lists what a stranger still learns. Besides:

- A reader's first question to a peer outside the pool waits for one round trip to a member.
- A revoked key that asks for a block's pieces, as a history or a receipt does, is told only that no peer answered, and only when its patience ends.

## What it broke

A test federation's commands went to its first peer. Under churn that peer may be revoked and still running for the sake of its seats, and it
could no longer fetch a receipt. Commands now pass over a peer that is being retired.
