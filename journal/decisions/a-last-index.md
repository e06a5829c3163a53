# A last read index, and what else 600 peers wait for

## The problem

Among 600 peers at 100 appointments a second, a p50 of 590 ms and a p99 of 850 were wanted. We had 603 to 662 and 924 to 1,004, on 20 to 21 cores. **This entry does not show that aim to be met, nor 1,000 a second, and it saves no CPU.** [A later race](../measurements/release-0.3.0-raced.md#the-last-changes-against-5e155e28) showed no gain on real peers, and perhaps a loss.

## No loss since ab207fd4

[An earlier race](../measurements/the-waitlist-and-kept-dates-raced.md#against-020) suggested one, so the two were raced on an idle 32-core VM, in turns and with the same three seeds. Every history passed `check`.

| | ab207fd4 | 5e155e28 |
| --- | --- | --- |
| p50, ms | 638, 617, 573 | 662, 603, 623 |
| p99, ms | 981, 914, 910 | 1,004, 924, 958 |
| cores | 20.6, 20.3, 20.2 | 21.0, 20.6, 20.1 |
| freshness; reads; commit: the middle run's means, ms | 199; 65; 354 | 205; 65; 353 |
| handshakes for each appointment | 16, 14, 17 | 23, 25, 24 |
| messages about rows for each appointment | 13.6, 13.3, 14.9 | 18.5, 18.9, 17.0 |

Three runs cannot exclude a loss of a few percent. Neither of the last two rows is likely to be lasting work:

- **Handshakes.** A test federation's epoch lasts a minute, and keepers now call the next pool from the draw on, where members used to call them near the edge. By reading, those are the same links. Over one whole epoch, 2952626e made 10 for each appointment.
- **Rows.** Over that minute it sent 13.6 such messages, and 12.9 in a run of 10 s. We found no new read in the code. Our guess is that the race's sampler delayed the last census into the driver's read-back.

## The roofline

These counts are from reading, for crews of one and 20 bookings a block. A check is a decompression, a subgroup test, a sum of keys, a hash to the curve, two pairs and a final exponentiation, and takes [1.2 ms](fixed-cost-by-role.md#the-roofline).

| who | for each | checks | signings | other decompressions | checks a block, in all |
| --- | --- | --- | --- | --- | --- |
| 200 seats | block | the lot, and the notarization | 2 | | 400 |
| the same | block | the certificate, or a quarter of one if it may be deferred | | | about 150 |
| 3 collectors | block | 12, and any search for false votes | | 268 | 36 |
| the leader; its seats | index, of which a block has 1.7 | 6 | 1 | 134 | 10 |
| a batcher; a member | booking | the index | | | up to 34 |
| a gateway | booking | the index with its header, which is 1.5, and the receipt | | | 50 |
| other peers | block | 1 for a front keeper that is read, and otherwise 1/14 | | | about 110 |

With 700 signings that is 1.1 s a block, or 5.5 cores whose siblings are idle. A profile of 600 peers agreed on the proportions. Of its time in BLS, members' own threads had 50%, lots 19%, tallies 11%, gateways 11% and other peers 9%.
That run waited for a shared disk, so BLS was only 27% of it.

**We found no check that is done twice, or for no reader.** Half of them are the lot and the notarization, on which a seat's next vote rests. Those fall due 100 ms or more apart, so they cannot share a batch.

The wait has a floor too. The path's hops and work take about 465 ms there. A booking also waits half a round for a seal, and a quarter of one for an index if there are two that are evenly spaced. That makes 615 ms, which is what was measured.

## The choice

A leader of 200 members asks for an index as its round begins, and [again after 80 ms](a-shorter-path.md#the-index). Once a block takes over 120 ms to be notarized, the proposal comes first, and the round has one index.
A nonce then waits 100 ms for it on average, and not 50. That may be why freshness [rose from 244 to 300 ms and more](../measurements/the-peak-at-full-size.md#each-rate) at 15,000 a second, while rounds kept their pace.

**So a leader asks once more just ahead of its proposal, if it last asked 50 ms ago or more.** Seats' rules are as they were. A committee of up to 125 members asks every 50 ms anyway, and so has another index only if a root comes while its proposal is overdue.
The price is one more index in the rounds that this applies to, which is about 4% of what 600 peers spend on a block, by arithmetic. A lying batcher can have it asked for in each such round.

## What each option gave

The options were temporary switches, and in these simulations every booking waited for its proof, as a freight request does. A cell is the mean of four spells' p50s and p99s, in ms, on one seed unless it says otherwise. Spells differ by about 15 ms at the p50, and 50 at the p99.

- **Slow disks** is `--load --pool 200 --machines 100 --seconds 4 --clients 60 --scale 2 --rates 100,100,100,100 --slow-at 0,1,2,3`, with that `--slow-ms`.
- **Shared cores** has `--machines 12 --mbit-s 10000 --seconds 8`, and quick disks. There a last index needed only 25 ms since the one before.

A *later seal* gives up the hop by which a payload is sealed ahead, in proportion to how light the payload is, and only out of the round's spare time.

| option | syncs of up to 100 ms, seeds 1 and 2 | up to 60 ms | shared cores |
| --- | --- | --- | --- |
| before | 593/893; 598/890 | 545/758 | 508/722 |
| **a last index** | 577/865; 591/897 | 538/755 | 512/754 |
| a later seal | | | 515/730 |
| both | 573/804; 582/849 | 536/729 | 505/715 |
| both, and indexes 100 ms apart | | | 503/720 |
| a last index, and a seal with no head start | | | 504/699 |

So a last index gains 7 to 16 ms at the p50 where rounds are slow, and nothing where they are quick. Its p99 is within chance.

**We had expected 20 to 40 ms of each.** Among 100 simulated members with no proofs, three later seals gave p50s of 282 to 294 ms against 289 to 293. A simulated block is notarized in 55 ms, so the head start is only about 20, and deciding takes 6 of those.
With slow disks, both together took 9 to 20 ms off the p50 and 30 to 90 off the p99, so the later seal is the next to race on real peers. It changes every small pool's rounds too, and has not run under the load tests, so it was left out.

**Real peers gave no usable comparison.** The options took turns of 3 s on one federation, whose folders were in memory, while other work filled the machine. Both histories passed `check`. A cell is the p50, and the range of its turns' p50s.

| option | 600 peers, five turns each | 200 peers, eight turns each |
| --- | --- | --- |
| before | 850 (602 to 1,121) | 1,591 (1,238 to 2,326) |
| a later seal | 779 (582 to 1,047) | 1,746 (1,234 to 3,563) |
| a last index after 25 ms | | 2,020 (1,224 to 2,887) |
| both | 750 (604 to 1,443) | 1,926 (1,213 to 2,827) |
| both, and indexes 100 ms apart | 941 (603 to 1,153) | |

## Not built

| option | gain, by arithmetic | why not |
| --- | --- | --- |
| Read while the proof is on its way | 65 ms | A request key's marker is named under the sealing key. Before the proof that key may be a stolen one, and a keeper would see the name |
| Read only the page meanwhile | 12 ms | The marker's round trip stays, and the two reads would be of different heights |
| Take a notarization as the index of the roots in its block | an index a round | A seat may vote to notarize after it has voted to skip, or on the word of an old WAL |
| Show the lot a round early, so that it shares a check | 100 checks a block | Clients could then grind their places in the block |
| Only 133 seats check the lot | 67 checks a block | [As before](a-shorter-path.md#not-built) |
| One collector sends a seat that is no batcher its certificate | 6% of messages, and 1% of CPU | If that collector lies, the seat's keeper lacks the block that fresh reads want |
| Proxies are always batchers | four hops, for two clients in three | 64 members would hold every client's links |

## Raced by itself

[The release's races](../measurements/release-0.3.0-raced.md) were slower among 600 peers than its parent's, so 1d0e6029 was raced against 913cbb19, which lacks only the last index. Each ran five times in turn, with the same seeds, at 100 a second. Every history passed `check`.

| | with | without |
| --- | --- | --- |
| wait for the host in a whole run, s | 38, 12, 7, 2, 1 | 2, 2, 3, 1, 2 |
| p50, ms | 602, 658, 617, 594, 639 | 604, 592, 670, 602, 622 |
| p99, ms | 899, 998, 1,203, 924, 928 | 904, 874, 988, 900, 1,084 |
| members' cores | **15.8, 15.6, 15.4, 15.8, 15.2** | 15.3, 14.8, 14.9, 15.6, 15.0 |
| index messages a block | **761, 734, 725, 801, 744** | 679, 680, 648, 683, 668 |

**It gains no time that five pairs can show, and costs 9% more index messages and 1 to 5% of members' CPU.** The p50s with it match the parent's 605 to 661, so the loss in the release's races was probably the host's.
The index is still in the release, since this result came after the run at full size and the last seeds, which both had it. On this evidence it should go, unless slower disks show the simulated gain.
