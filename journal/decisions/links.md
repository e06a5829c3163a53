# Links

Figures are from `cargo bench -p harborline-links`: both ends in one process on loopback, on an Intel Xeon
(Emerald Rapids) VM that was also compiling. Three runs each, so ranges are given. Figures from the prototypes say so.

## The problem

Each byte of a transaction goes to 200 seats, and a pool of 1,000 peers keeps connections to each other. So bytes,
messages, handshakes and idle connections all count, and a vote must not wait for a 60 MiB fold on the same link.

## TLS over TCP, with lanes of our own

| from the prototypes | handshake, an end | memory a connection | |
| --- | --- | --- | --- |
| rustls over TCP, raw Ed25519 keys | 240 µs | 11 KiB | chosen |
| quinn | 440 µs | 39 KiB | three times the CPU a byte at MTU 1,500 |
| iroh | 670 µs | 94 KiB | used only for [peers behind NAT](nat.md) |
| libp2p | 800 µs | 64 KiB | |

QUIC would have given us lanes for nothing. On TCP they cost one small file, `frame.rs`: each write carries at most
64 KiB of each lane, urgent first. A second connection for bulk would have doubled handshakes and memory, and was
not built. What we give up is that a lost packet of bulk holds up the votes behind it for a round trip.
`connection.rs` takes any authenticated stream, which is where iroh joins.

What we have, both ends together: 0.9 to 1.1 ms to make a connection and 21 KiB to keep it; 5.6 to 6.2 µs for each
300-byte message at 30,000 a second; 0.9 to 1.5 ns a byte of bulk.

## A handshake cost five times what the prototype's did

The first version (81282a5) took 2.1 to 2.9 ms. We guessed at thread wake-ups on a busy machine. `perf` showed over
a third of the whole benchmark in P-384 arithmetic: this version of rustls lists P-384 first for ring. Offering only
X25519 brought it to 0.9 to 1.1 ms, which includes TCP, the greeting and a first message.

rustls now marks ring's provider as deprecated, because it has no post-quantum key exchange. We kept it: every member
can read all the data anyway, and the signatures that the links carry are not post-quantum either.

## A read buffer that gained nothing

rustls reads 4 KiB at a time, which looked like sixteen times too many system calls. 81282a5 had a wrapper that read
128 KiB at once. With it bulk cost 0.86 to 1.29 ns a byte, and with its size set to 4 KiB, 0.86 to 1.06 ns. The extra
copy ate the saving. Removed in b5a6100.

## Keeping the kernel from hiding a queue

Lanes are no use if the kernel has already taken megabytes of bulk. With `TCP_NOTSENT_LOWAT` at 64 KiB, a vote sent
behind 8 MiB had a p99 of 5.0 to 5.6 ms, and without it 9.1 to 11.5 ms. Loopback drains a buffer at once, and a later
run on a busier machine gave 20 ms with the option on, so this is weak evidence. The reason to keep it is arithmetic:
4 MiB of send buffer is a third of a second at 100 Mbit/s.

## After a partition

TCP doubles its pause between tries, so the longer the cut, the longer the silence after it. We sent a message every
50 ms inside a network namespace, took its interface down, and timed the first arrival after it came back (one run each).

| cut for | 2 s | 5 s | 8 s | 15 s | 21 s | 30 s | 33 s | 60 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| TCP left alone | 1.2 s | 1.6 s | 5.2 s | 11.6 s | 5.6 s | 24 s | 21 s | 47 s |
| `TCP_USER_TIMEOUT` of 3 s, then redial | 1.2 s | 0.3 s | 0.4 s | 0.9 s | 0.4 s | 0.6 s | 1.1 s | 0.5 s |

That kernel had no `netem`, so a dial during the cut failed at once. Where packets vanish silently it waits for the
next SYN, which should add up to 2 s; that was not measured here. The option is Linux's, and other systems fall back
on TCP's own patience. It also ends a connection whose receiver has read nothing for 3 s with its window full.

Heartbeats and keep-alives were not tried: 1,000 peers have half a million connections, and an idle peer should cost
nothing. The price is that a dead link is noticed only when something is sent on it.

## Dialling each other at once

Refusing the second caller is simplest, but a peer whose own dial hangs (a stale address, a firewall) would then
refuse the only connection that can work. Instead both are accepted. Both ends keep the one that the lower key
dialled, and the other finishes its messages and closes. A connection that is not such a crossing replaces the old
one, since no one dials while it has a connection. That also covers restarts, with no session numbers.

## Strangers

Clients are not in the address book, and anyone can make a key, so every limit that refuses newcomers is also a way
to lock clients out. When a limit is reached we drop the oldest handshake or the quietest stranger instead. Strangers
share 128 MiB, beyond 16 KiB that each may always use. A flood from many keys can still displace honest clients, who
then dial again; there is no limit by address yet.
