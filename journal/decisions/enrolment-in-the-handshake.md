# Enrolment in the handshake, and what a new link costs

## The problem

An appointment opens about one link, to a keeper that has never seen its gateway. That read took five round trips: TCP, TLS, the greeting, the keeper's
[look-up of the reader](readers.md) at a member, and the read. The look-ups had 64 slots, so strangers with fresh keys [crowded readers out](../bugs/network/crowded-readers.md).

## The design

**The reader brings the proof.** An `EnrolmentProof` is one registry row with its Merkle path, and a height. The keeper compares its root with its own header of that height,
so the proof carries no header and needs no pairing. It is honoured for 96 blocks from its height, as a lease was, and the check is repeated for each batch of messages.
A link sends its credentials first on each connection, and again ahead of the next request after they change. A client does not wait for the callee's greeting.
So the greeting, the pass, the proof and the request share one write, and a cold read takes three round trips.

A proof that is up to 32 blocks ahead of the keeper makes the keeper check the headers that it has been fed, and waits 500 ms at most. After that the keeper says that it is behind.

**Where proofs come from.** Each peer renews its own every 48 blocks, from its registry or over a link to a member that it already has. It pushes each proof to its gateway.
A client with no peer of its own asks a member before it first reads outside the pool, and renews in the background while it reads. Only members can say that a key is not enrolled,
so a client that can reach no member reports a keeper's refusal as "busy".

| also considered | why not |
| --- | --- |
| Put the certified header in the proof | About 1.3 KB more, and a pairing that any stranger could cause. It would serve only at a keeper that is too far behind to answer most reads |
| Have the gateway ask for a proof when it needs one | An idle gateway's tip is old, so it cannot know that its proof has expired until a keeper refuses it |
| Let peers skip the greeting's round trip too | Two peers that call each other at once agree on a connection only if the callee attaches first. No booking waits for a peer's call |
| TLS resumption | It helps only a second visit, and links are kept for ten minutes anyway |

**The price.** A revoked key can show its last proof to any keeper outside the pool until that proof expires. Before, only keepers that already had a lease answered it. The promised bound of 128 blocks is the same.
Every peer outside the pool asks one more question in 48 blocks: by arithmetic, 21 a second at each of 1,000 members among 200,000 peers.

**A wrong guess.** `only_enrolled_keys_read_and_a_revoked_key_stops_in_the_pool_and_outside_it` first gave the thief one old proof. When that had expired, the stolen laptop's `get` still read with a newer one.
The thief in that test now shows every proof that the stolen peer gets.

## The roofline

Each end makes a key, exchanges, signs and verifies. These are medians in µs, on a busy Xeon VM, with the dependencies optimized as in a test build:

| | ring | AWS-LC | dalek |
| --- | --- | --- | --- |
| make an X25519 key, and exchange | 111 | **59** | |
| sign | 45 | **18** | 38 |
| verify | 96 | 80 | **56** |

So the floor of a mutually authenticated TLS handshake is 266 µs for both ends, where ring's was 504. The handshake now uses the three in bold. AWS-LC's random generator took 65 ms to start, so secrets come from the system.

`benches/costs.rs` makes 2,000 links and sends one message on each. These are both ends together, in a test build, where this crate is at `opt-level = 1`. The three builds were run in turn, three times:

| | CPU, µs | system calls | writes | memory, KiB |
| --- | --- | --- | --- | --- |
| before | 980, 995, 1,085 | 63 | 6 | 24 |
| with [fair turns](sharing-links.md), and the request in the greeting's write | 1,065, 1,085, 1,130 | not counted | not counted | 29 |
| and with the faster primitives | 840, 855, 695 | 56 | 5 | 29 |

The calls leave out the allocator's. About 24 of them are the runtime's `epoll_wait`, `futex` and wake-ups, which a busy peer shares among links. An accepted socket now inherits three options from its listener.
TLS takes 732 bytes and the two greetings 116. The bench shows no credentials. A pass adds 100 bytes and one signature check, and by arithmetic a proof among 200,000 keys adds about 1.2 KB and 26 hashes.
In the middle build the kernel took 22% of the time, about 240 µs. So about 300 µs remain between a link and its floor, and 40,000 links a second take at most 34 cores over the whole federation.
A release build was not measured.

**Links are kept** for ten idle minutes. A peer keeps 4,096 clients' links, and a client as many of its own, or a quarter of the limit on files if that is less. A client used to run out of files instead.

## What was tried against it

**No peer ever sent its proof.** Each peer renewed its proof and gave it to its links, but only clients called `send_with_credentials`. So a peer outside the pool was refused chunks, runs and archived pieces by every other peer outside it.
Small federations hid that, since their members keep shards and a refused keeper rebuilds from blocks. A peer's proof now precedes each question that needs enrolment.
`a_wiped_keeper_outside_the_pool_copies_its_shard_from_another_outside_it` checks where the rows came from. Without the fix the keeper was refused twice and sent none.

**A wiped founder showed its proof from genesis,** so that test still failed. A peer preferred its own registry, however old, to a member's. It now also asks a member when it starts, and after a refusal.

**A read outlived its admission.** By reading: a keeper that has just restarted admits an expired proof by its old headers, and a read may wait a second for its height, in which the keeper can catch up any distance.
Each read now carries the height at which it was admitted, and gets no rows from over 32 blocks later (`a_reader_that_was_admitted_far_behind_is_given_no_new_rows`).

**What held, by reading.** A proof with its row hidden makes no claim, and one with a forged row or height has another root. A revoked key's row leaves the registry. A proof from before a recovery is dropped.
A proof's decoder is bounded in depth and bytes, and it and the search for a knock are fuzzed. A client sends its first messages only once TLS has proved the callee's key.

**The two tests that changed.** The revocation test keeps its bound of 128 blocks, and its thief shows more than before. `a_members_handshake_does_not_wait_for_a_flood_of_calls` is weaker by itself, since it is handed the party that a knock earns.
`a_members_call_overtakes_a_flood_of_calls` covers that gap on real sockets, with the same limit of 200 calls.
