# A thousand gateways on one machine

On 88 machines, 2,700 gateways that offered 600 appointments a second all but stopped the log. The benchmarks had hidden that by sharing a few warm clients, and loopback hid every round trip.
`dev --voters`, `dev --site-delays` and `scripts/gateways` show both on one machine. The figures here are of dd16e7e4's protocol, one short run each, on 26 cores that were shared with compilers.
Counts and CPU times are therefore better evidence than waits. Every history passed `check`.

## How to delay a link

| option | why, or why not |
| --- | --- |
| netem in a network namespace | The most faithful, but the test machine's kernel has no netem, and nor has macOS |
| a TUN device in a namespace | Not built. It adds system calls for every packet and acknowledgement, and hides the gateways from other programs |
| `torture`'s forwarders | Not built. They cut links and have no delay. They double the sockets and the kernel's work, with a process for every 12 peers |
| **the caller delays its own socket, below TLS** | Chosen. It needs no privileges and no more sockets, and an undelayed link pays one branch. It models no bandwidth, loss or slow start, and older releases lack it |

A site is a port modulo the number of sites. A loopback address for each site would make callers bind before they connect, and so allow a site only about 28,000 links.

With 400 peers, 20 voters, a tenth lying and 100 appointments a second:

| | p50, p99, ms | first booking, fourth, ms | cores | a member's CPU for a block, ms | handshakes for each appointment |
| --- | --- | --- | --- | --- | --- |
| no delay | 177, 327 | 397, 199 | 4.8 | 16.4 | 3.6 |
| four sites | 646, 1,192 | 1,175, 554 | 6.3 | 18.3 | 4.6 |

So delays cost up to 30% more CPU, which includes a tenth more messages and a busier machine. Compare CPU only between runs with the same flags.

## The baseline

`dev --peers 1000 --crew 1 --liars 10`, with no delays. Most gateways had not booked before.

| offered a second | booked | p50, p99 | blocks a second | cores | handshakes a second | BLS, and Curve25519, in members' CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | 47.5 | 1.3, 2.7 s | 3.8 | 15.4 | 680 | 57%, 5% |
| 200 | 12 | 49, 59 s | 0.2 | 9.3, all that it could get | 2,690 | 19%, 16% in another run |

At 50 a second an appointment cost 565 KB: 187 of shreds, 183 of feeds and 138 of registry. In the collapse, 94% of the answers to gateways were about the log or the registry.
Among the 400 peers, a stall of 10 s raised gateways' handshakes 5.1 times and their messages 3 times. Offered 600 a second, they booked 229, and refused almost nothing.

## Why starting took three minutes

The first guess was that each gateway's first answer waited for a block. A profile showed 150 ms of CPU instead: the first read built the whole OpenAPI document, which tries every character in a name.
`dev` asked the peers in turn. Asking 64 at once took 1,000 peers from 181 s to 66 s by itself. Requests are now also checked against an outline of the document that has no patterns.

## What the rig does not show

- `flood` goes through the flooder's own gateway, which booked only 180 of 1,000 a second among four sites. A stolen key that writes straight to members, or a leader that fills payloads, needs other tests.
- `share` gives a member the clients that it would have if they spread evenly over 1,000 members. Its count of links includes other peers'.
- The driver's calls in flight are bounded by its limit on files. Later calls queue in the driver, and their waits include that.
- Members have no cores of their own. With 2,000 peers and 16 voters on 9.7 cores, 100 appointments a second left each member 0.065 of a core, and 10 a second were booked.
