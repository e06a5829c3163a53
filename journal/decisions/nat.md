# Peers behind NAT

Figures are from the test build, on an Intel Xeon (Emerald Rapids) VM whose load average was 100 to 500 from other
work. The networks are namespaces with nftables routers, with no delay or loss. No real router was tried.

## The problem

Most laptops cannot be dialled, and every role is dialled: clients call keepers and gatherers, and seats call each other.
In the prototypes iroh cost 94 KiB a connection against 11, and five to nine times as long as TLS to open 200 and send on
each. So it is used only where TCP cannot be.

## What we chose

- **The address says it.** `via/acme.example:7400,bolt.example:7400` is an address like any other, so the registry,
  the rosters, the client and every encoding are as they were. Only `links` reads it.
- **A relay has no port of its own.** Its peer looks at a caller's first byte, and hands all that is not TLS to the relay.
  So a relay's name is its peer's address, and `join` finds relays by trying the peers in its code.
- **TCP wherever one end can be dialled.** A peer behind NAT dials others as before. When one of them calls it through
  a relay, it calls back, and both keep that connection. Between peers, relays then carry only what passes between two NATs.
- **Holes are punched** when a relay's UDP port is open. With two ordinary masquerading routers we counted 78 packets
  going straight from one to the other during five bookings. The test gives one router random ports, so it must be relayed.
  A client is not told its outside address: behind NAT, no packet reached it directly.

## What the library does unless it is told not to

- Its resolver falls back on public name servers, even with its relays and discovery off, so we give it the system's. The test has a dead
  name server, and counts packets for anywhere else at each router. But it passed with the fallback left on too, so it does not guard that.
- It sends to all of an endpoint's relays from one queue, so each relay has an endpoint to itself. See below.
- Its relay's challenge does not name the relay. A liar could name its own relay, pass an honest relay's challenge to
  whoever calls, and take that caller's place there. We first wrote against iroh-relay 1.6, which mends this, and then found
  that a dependency of its server was not to be had. With 1.4, a peer signs its relay's name itself, and no caller without that
  can displace it. The signature travels in clear, so whoever can tap the line can still do so.

A relay serves whoever names its federation. That keeps other programs that use iroh away, and no one who tries: clients are
in no registry, and any peer tells a caller its federation. It holds at most 4,096 strangers, but limits no one's bytes.

## When a relay dies under load

`scripts/nat-faults` offers 500 bookings a second for 75 s to four brokers, two behind NAT. It kills each relay, moves a
router and kills a peer behind NAT. With one relay dead the log needs both of those peers, and their link to each other.

| a link is dropped after silence of | runs | longest spell with no commit, in each run | refused as overloaded, in each run |
| --- | --- | --- | --- |
| 8 s, our first guess | 1 | 6 s | 3,487 |
| 4 s | 6 | 3, 4, 6, 4, 7, 4 s | 0, 0, 1,944, 0, 3,355, 2,710 |

No run had a violation or an unknown outcome. With no fault, p99 was 0.26 and 0.33 s in the two runs on a quieter machine.
The price of 4 s is a packet a second on each idle link through iroh.

**The first two runs at 4 s looked like a cure, and were not.** In half of the six, the log went on only in fits until the dead
peer was back, 15 s later, though the other relay was up. We guessed at the library's pause before it goes
back to a relay that has been down, and tried a new endpoint after 3 s with no relay. Four runs of that refused 16, 6,130, 0 and 0,
and it failed the test of going on to another relay, so it was not kept, or committed.

**The cause was one queue.** Reading the library showed that one task hands packets to each relay's queue of 64, and waits when
that is full. A relay that refuses connections never empties its queue. So once 64 packets were meant for the dead relay, none went to the
live one, until the dead one was back. Whether 64 came in time was luck. A rival could have done the same on purpose, by naming a
relay that it then stopped. `what_waits_for_a_dead_relay_holds_up_no_link_through_another` failed before bc4a8e8, and passes since.

Now a peer has an endpoint for each relay, waits at all of its own, and calls through all of the other's at once. An endpoint whose relay
has hung up is closed after half a second, so its links need not wait out their silence. The script was not changed. These are all
of its runs since, in order, with the release build. Those in a row ran side by side.

| code | the machine | runs | p99 of the whole run | failed |
| --- | --- | --- | --- | --- |
| one endpoint (3ece153) | busy | 3 | 3.1, 4.2, 4.6 s | 0, 0, 93 |
| one for each relay, and clients punch holes | busy | 3 | 1.3, 3.3, 3.5 s | 0, 0, 24 |
| clients do not (bc4a8e8) | busy | 3 | 0.75, 0.79, 0.85 s | 0 |
| the same | starved: a read's p50 was 14 to 25 ms, not 4 | 3 | 1.9 s; never; never | 0, 1,115, 2,840 |
| the same, with debug logs | busy | 4 | no second without commits | not noted |
| 10a6aad, with debug logs | starved, at a load average of 270 | 3 | in fits even before the first fault | not noted |
| 10a6aad, and 3ece153 | starved, at 330 | 6, and 3 | never | 3,260 to 7,465, and 2,463 to 8,164 |
| **10a6aad** | **ahead of other work** | **6** | **0.54 to 0.75 s** | **0** |
| 3ece153, beside those | ahead of other work | 2 | 4.0, 4.0 s | 0 |

No run that was checked had a violation or an unknown outcome; the seven with debug logs were not checked. In the six good runs the slowest
booking took 0.9 to 1.2 s. The two starved runs of bc4a8e8 stalled for 3 and 5 s as a relay's peer was starting again, which itself took
twice as long as usual. We take that for the machine, but did not show it.

Two things went wrong on the way. Clients began to punch holes, and then bookings sagged for seconds when a router changed its address, we think because a
dead direct path is missed only by its silence. And the debug logs showed clients making their links afresh every 10 s. The library's resolver
waits 3 s for an IPv6 address, as long as it waits for a relay, so with a silent name server a client never counted as being at one.

## What it costs those who do not use it

It should have been nothing. These are idle peers of `dev`, eight samples each, 15 s after they were ready:

| | before | after | with iroh in use |
| --- | --- | --- | --- |
| threads; sockets; of those, UDP | 28; 8; 0 | 28; 8; 0 | not compared |
| private memory | 16.0 to 16.5 MB | 16.8 to 17.2 MB | 17.2 to 17.9 MB |
| resident, with the program's shared pages | 35.3 to 35.9 MB | 43.4 to 44.0 MB | 50.7 to 52.0 MB |

The last column is from when a peer had one endpoint. It is four peers in namespaces with two threads each, so it is only a guide. The program's code grew from 25 to
42 MB and its data by 0.77 MB, which is about what the private memory gained: we take that to be pointers that the loader
writes. Nothing was added to sending or reading a message.

With no features but `tls-ring` and the relay's `server`, iroh brings 145 crates to the 314 that we had. They took
555 CPU seconds to compile, 68 of them for iroh itself. `server` cannot be had without a client for Let's Encrypt.

## Not done

A relay that lets calls through and then drops them can win every race. An endpoint's own cost was not measured, and a peer that calls
peers at a thousand different relays would have a thousand. More than five peers, and a federation with liars, have not been run behind NAT.
