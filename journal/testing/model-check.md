# The model check

`cargo test -p harborline-protocol --test model -- --nocapture`. All figures were measured, on an Intel Xeon
(Emerald Rapids) VM that was busy with other work. The whole check takes 10 s on two cores, and under 500 MB.

## The problem

Simplex was proved for a fixed committee. We change the committee every round, end an epoch with a block that is
proposed again, and let a peer with an empty disk come back. A simulation samples the orders of events. We wanted
all of them for a few rounds, on the `Agreement` that ships, since a model of it could be right while it was wrong.

## The model

Four honest peers and a liar. Each round seats the liar and another three, and three seats are a quorum. The liar
leads every round, runs the network and signs everything. An honest peer is restarted from its journal before every
vote, and then hears any subset of the certificates that exist. That covers loss, delay and every restart at once,
and leaves the votes as the only state. One thing must always hold: whatever is notarized or certified in a
certified round, or after it, extends the certified block.

| check | rounds in each epoch | limits | states | must also reach |
| --- | --- | --- | --- | --- |
| two rounds | 2 | none | 227,641 | a notarized block is abandoned |
| an epoch's end | 3, 1 | split, one waiting | 21,710 | a closing block is proposed again, and the next epoch certifies |
| the same, run once (66 s of CPU) | 3, 2 | split, one waiting | 189,938 | the same |
| an empty disk | 2 | two waiting | 155,018 | it votes again |
| an empty disk, across an epoch | 2, 1 | split, two waiting | 23,980 | it votes again |
| two peers' data or folders restored | 2 | one waiting | 117,745 | both go back after a block is certified |
| two images restored, and no liar | 2 | split, one waiting | 63,226 | both resume, and certify |
| the same | 1 | none | 24,995 | the same |

*Split* keeps one honest seat to certifying and another to skipping, so that quorums overlap as little as they can.
*Waiting* limits how many motions may have one honest vote and lack the second. We believe that neither hides a
violation, but that is an argument and not a check, so the first row has neither.

## It can fail

Four flaws are planted in every run. Each reverses a certified block, in about this many steps: a quorum of two (3),
a vote that is sent and forgotten (6), an empty disk that votes at once (10), and one that waits only until its
heartbeat is *notarized* (12 to 15). The last is why a heartbeat needs certify votes: its round may have been skipped
before the disk was lost, and the peer may have voted in the next.

We also broke `agreement.rs` itself, four ways: no skip certificates needed, a skip allowed after a certify, a parent
that need not be notarized, and a closing block that has children. The check found a reversed block for each.
It found none in the real code.

## What failed

- The first model kept in each peer's state the last certificate that it had heard. Two rounds took 387,481 states,
  and three did not finish in 40 s and 2.5 GB. A peer can always hear a certificate again, so that knowledge could go.
- We expected the split alone to make three rounds small. With an empty disk it gave 3.4 million states, and in
  none of them did that peer vote again: no heartbeat could be certified without its own vote. The check had passed
  for an empty reason, and only the "must also reach" property said so.
- Lone votes were what multiplied the states. Limiting them did what the split had not.

## What it does not cover

Progress, signatures, whether a block's contents are valid, and the code around `Agreement`. When a peer may vote
again is written out a second time in the model, from `seat/standing.rs`.
What proves a disk old, and which journals may resume, are the rules that ship, from `resume.rs`, but the note is only assumed to work. The check finds the fork that [is still possible](../bugs/consensus/old-disks.md#what-no-rule-can-close).
