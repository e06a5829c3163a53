# Cold reads: through members, at a height that is already verified

**The problem.** [Among 1,000 peers](../measurements/many-gateways.md) an appointment cost 14 handshakes and 138 KB of registry, and a slow log made gateways ask for more of both.
The real federation has 200,000 gateways, and each has mostly never seen the facility that it books. Such a booking reads five shards, in two rounds:

| rows | shard | round |
| --- | --- | --- |
| the broker's sealing key | always the same | 1 |
| the request key's record | one of 256, by a keyed hash | 1 |
| the facility's deed | by its name | 1 |
| the plan, the lanes and the page | by its name and owner | 2 |
| the owner's sealing key | by its owner | 2 |

So four keepers were cold, and each needed a proved list of 20 keepers first. A log that began on protocol version 1 adds the old plan, deed, marker and cells, in four more shards.

**The roofline,** by arithmetic. A receipt needs one pairing, of about 1.2 ms, and five proofs take about 70 µs each. A handshake costs its two ends roughly ten times what a message and its answer do on a warm link.

## The options

| option | a gateway's new links | round trips | why, or why not |
| --- | --- | --- | --- |
| Direct reads | 4, or 8 after an upgrade | 8, with the lists | Measured below, and lost. It stays for busy shards, where a hop costs more than a link |
| Move version 2's rows: the deed beside the page, records in one folder, sealing keys in the registry | 1, or 5 after an upgrade | 5 | Not built. Version 1's rows cannot move, plain keys gain nothing, and a busy broker's records would fill one shard |
| **Forward through the gateway's proxies** | 0 | 4, or 8 if the member's links are cold | Chosen. Members hold the registry, so the client needs no list, and no stored format changes |
| Unproved lists of keepers | 4 | 8 | Not built. Lists are now rare, and hearsay would let a liar choose which hosts a client dials |

Forwarding moves the links to members, where many clients share them. With 1,000 members and 1,024 shards that is at most a million for each epoch, or 0.13 for each booking at the peak. At a light load it is more for each booking, and fewer in all.
Every client starts with a shard's first keeper, since spreading over two would double those links.

A client cannot tell whether the member or the keeper spoiled an answer. So each try changes both, no one is blamed, and the member that succeeded goes first next time. Only the member learns which keepers are silent.
A lying first keeper therefore costs each read one more try.

**Certificates.** A gateway kept its own copy of each roster, decoded its keys again, and verified the header of each keeper's answer as well as its receipt's. It now shares its peer's pools and tip, and a leased request reads at that tip.
Claims bear an old read well, since seats fit a take around later ones. Plain transactions would conflict more, so they still read at the keeper's newest height.
Verifying only the receipt, and the read's header by it, was rejected: the load would have been sealed to an unverified key.

## What each gained

These are single runs of `scripts/gateways` on a machine with a load average of 70 to 300, so only the counts can be compared. Every history passed `check`.
The flags were `--peers 320 --dev-flags='--voters 20 --keepers 6 --shards 256 --liars 10'`, at 50 appointments a second.

| for each appointment | before | the peer's log shared, and few polls | forwarding too, and proxies |
| --- | --- | --- | --- |
| gateways' handshakes | 4.43 | 3.80 | 0.24 |
| new links between peers | 0.25 | 0.27 | 0.43 |
| registry: messages, KB | 15.5, 27 | 6.9, 18 | 3.0, 5 |
| rows: messages, KB | 8.9, 18 | 8.2, 16 | 21, 27 |
| CPU of peers outside the pool, ms | 42 | 35 | 24 |
| CPU of members, ms | 25 | 26 | 24 |
| a first booking's median wait, against the fourth's | 4.0 | 2.0 | 2.8 |
| in a stall: gateways' handshakes and messages a second | 412; 2,319 | 224; 1,801 | 49; 928 |
| the same before the stall | 175; 845 | 160; 1,157 | 8; 498 |

The middle column also has enrolment in the handshake, which accounts for part of its fall in registry messages. It is the first commit of this design, in which **a wrong guess** kept forwarding off:
that a pool of up to 64 members means a small federation. Only a client with no peer of its own still goes by that. The pools' cache of certificates was not measured by itself.

With 600 peers, 100 voters and 100 appointments a second, the old program booked 4.5 a second on 6.9 cores. The new one booked 88 on 6.0, with a p99 of 3.1 s.
Each cost 0.4 handshakes by gateways, 0.9 new links between peers and 0.9 registry messages.

## What was tried against it

A keeper answers a forwarded read on the member's right to read. That made two leaks:

- **A member that is behind** admits a revoked key by its old registry. It used to have only old rows to give, but now fetched the newest from any keeper. It now passes on no proof of over 32 blocks past the height at which it admitted the client (`a_member_that_is_far_behind_passes_on_no_new_rows`).
- **A member with `answers_strangers`** forwarded strangers' reads, which opened every shard and not only its own. It now refuses those (`a_peer_answers_strangers_if_its_owner_says_so`).

A remembered certificate passes for no other epoch, round, motion, seats, signature or pool (`a_certificate_that_a_pool_remembers_passes_for_no_other`). A stranger, a self-made pass and a stolen pass are refused a forwarded read.

These held by reading:

- A later answer serves a transaction only if it shows that no row has changed since the read height. Otherwise the read is made again at exactly that height.
- The gateway's tip is used only if it is at or above the lease, the caller's `min_height` and any proof of freshness. A refusal that rests on it is either guarded or proved fresh, and even a move that changes nothing sends a guarded note.
- A host's header joins the client's log by the same tie as any other, and never lowers its height.

## What is left

- Gateways' traffic still rises in a stall. Half of the members were paused, so reads were hedged and proxies replaced.
- A new pool's members have no links to keepers. Each opens them as reads come, which slows an epoch's first seconds. They [now dial ahead](hedging-at-members.md) under load.
- A keeper charges a forwarded read to the member. One broker that floods through many members is bounded only by its share at each.
- A proxy that answers just before the hedge stays first, and can add up to a second to each read.
