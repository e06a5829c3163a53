# One fair queue, and how links share a peer

## The problem

Fair sharing was written nine times, and each copy had its own gap. On the links, a member's handshake waited behind a flood of calls, strangers displaced brokers' quiet links,
one broker's links could fill the clients' inbox, and a few brokers could hold [all look-ups of names and checks of relays](../bugs/network/shares-of-links.md).

## The queue

`fair::Queue` has three levels, each scheduled by self-clocked fair queueing. A sender pays for an item before it is served. With start-time fair queueing, which pays afterwards, a sender that empties must be remembered,
or else it gains by sending heavy items one at a time. Deficit round robin needs a quantum, and no one quantum suits bytes, microseconds and weights. Neither was built.
One tournament tree at each level finds the next, the heaviest and the oldest child.

## What is charged to whom

A link's `Caller` has a class, a broker and a key. A caller that has shown nothing yet is charged to its IP address, or its IPv6 /48.

| resource | rule |
| --- | --- |
| the runtime's time | Each poll is a turn, charged at what the last one took. The turns that are out together are expected to take 1 ms, or are four. On a member, handshakes and strangers together get half a core |
| 1,024 handshakes | One more displaces the oldest of whoever has most. Those that have been answered are counted apart, and go first |
| 4,096 open links | One more displaces the quietest link of the heaviest key of the heaviest broker of the heaviest class |
| 128 MB of clients' messages | The longest holders are cut, unless they are a broker's key within its share |
| an inbox | Brokers take turns, then keys, then links. A broker may hold as much as is still free |
| look-ups and checks of relays | A thread cannot be displaced, so half are kept for each broker's first. It takes 64 brokers with slow names, or 32 with silent relays, where it took 8 and 4. A relay's name is resolved before the relay is locked, and its endpoint keeps those addresses |
| a relay's packets | A packet cannot be taken back, so receivers that have lately fallen behind get only half of the budget |

## Telling a member's call from a flood

TLS names the caller only in its last flight, after the callee has paid for the handshake.

| option | verdict |
| --- | --- |
| By IP address alone | Kept for unknown callers. Members share addresses with others, and a flood may have many |
| A ticket from an earlier link | None exists at the start of an epoch, or after a restart |
| A signature in the first bytes | Each forgery would cost 56 µs |
| The caller's key and a MAC | It would show an eavesdropper who holds a root key |
| **A hash of the two keys' X25519 secret, in the ClientHello** | One look-up in a table. A replay crowds only that key's own calls |

This *knock* costs 97 µs at each end. So the callee works out its table only once 32 calls are waiting, and a client knocks only when it tries again.

## Tests

`a_members_call_overtakes_a_flood_of_calls` uses real sockets: without the knock, all 400 calls were answered before the member's.
`a_members_handshake_does_not_wait_for_a_flood_of_calls` now gives the member the party that its knock earns. Its limit is unchanged, as are those of the four tests on names and relays.

The simulation now reads and writes peers' links before clients', as real peers do. It has no handshakes.

## What is left

By reading:

- A call through a relay carries no knock, and all such calls count as one address. An enrolled key that is in no address book has no knock either, so a flood from many addresses slows its handshakes.
- A link to a key in the address book takes no turns, whether or not that key is in the pool.
- A revoked key's links that finish no message keep their broker's turns for up to 96 blocks at a member, and twice that elsewhere.
- Outside the pool, each key counts as a broker for look-ups and relays.
- Slow readers at a relay that keep changing their keys can use the other half of its budget too.
