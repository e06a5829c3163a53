# One leader could put an unsigned fold into a block

## How it showed

A confirmed booking read as "does not exist", with a proof that verified, and a rival then booked the same slot. It took one lying
leader and one round. If the liar did not serve the false tree, every read and booking in the shard failed with "not held".

## The cause

Each member checked two of three slices of a payload's fold certificates, as it does of its transactions' signatures. That counts on all
the voters having the same bytes. But a vote names a block, and a block has only the *results* of the folds that it kept.

So a leader made a fold F with a tree of its choice and no signatures, took any true certificate S, and sealed `[F,S,S]`, `[S,F,S]` and
`[S,S,F]`. Each member was sent the one with F in the slice that it left to the others. All decided the same block.

## The fix

Every seat checks every fold certificate. The rule is: **a seat may leave a check to other seats only for bytes that the block's identity
commits to.** A payload's hash in the header would have served too, but changes the format, and would leave two arguments to get right.

It costs each seat half as many fold signatures again: up to 67 for each certificate, in the same batch as the transactions'. That is on
a booking's path, in rounds that carry folds. The simulation's model of costs does not price those signatures, so its loads cannot show it.
[Measured](../../measurements/cost-of-the-fixes.md) with the other fixes on 4 and 16 peers, a booking's wait and CPU stayed within noise.

## Every check that is sliced, sampled or cached

| what is left out | why that is sound |
| --- | --- |
| A third of the batch's signatures | The body has the batch byte for byte, and the header has the body's root. So two voters for one block had one batch, with each signature at the same place in it. Who leaves which slice follows from the round, which the header has too. A closing block that is proposed again was notarized before |
| All signatures, by a leader of its own payload | It checked each part and each fold certificate as it came, and sealed only those |
| All signatures, by a seat that rebuilds a payload after its round | It can notarize only in the present round, and rounds never go back. Its block, pieces and delta are used only if a quorum notarizes that same identity |
| A fold's witness, by all but 67 seats | Each signs the whole result, with the federation, epoch and round, so one honest signer checked that very result. Only the last 64 rounds count, so liars cannot search for a committee of their own |
| A witness whose result is known | The seat signs the result that it worked out itself, and never the sender's. Results are dropped once the table no longer accepts them, and a carrier checks any witness that it sends on |
| Everything, by a member that applies a delta | It applies one only on the way to a notarized block. The header commits to the delta and to the outcomes' root, and must come out the same |
| Signatures and folds, in a replay or an audit | The body is that of a certified header, and so an honest seat checked each of them |
| A shred's seal, after the first | Each shred is proved against the root, and the rebuilt bytes against the hash, that the proposal names. The result of a check is taken only for the payload that it was started on |
| Single votes | The sum is verified before it is a certificate. Early checks only find whom to shun, and are done again if errors cancelled |
| Single cosignatures of a landmark | Every seat does the same with the block's own bytes. Only the sum of each broker's first is kept, and that sum is verified |
| A header's votes, if our seat has just checked a certificate | The certificate must be for that block's identity, which commits to the header, and of its epoch |
| The votes of all but the newest of some headers, outside the pool | Each is the parent that the next one names. Votes that were not checked are marked so, and are checked before they are shown |
| The votes of an old header that a client needs for a roster | A consistency proof ties it to the certified tip, and it is neither kept nor shown |
| A certificate for what is known already | It is dropped, and so changes nothing |
| A snapshot's parts, and a keeper's runs that come early | Nothing is used until it has the hash that a certified header leads to |
| Headers and certificates on our own disk | They were verified before they were written, and the store checks what it reads. Certificates from the journal are verified again |
| The memo | Only simulations turn it on, and its key is a digest of all the inputs |

The archive's panels are samples of another kind. They are no seats and no vote depends on them, and this file does not vouch for them.

## What was tried against it

The table's rows on payloads, folds, shreds and deltas were checked again against the code, by reading, in search of two proposals that make one block. None was found.

- All else that a proposal has is in the header (round, time, lot, parent), or is checked by every seat for itself (the parent's round, the certificates, the payload's hash).
- A batch that is encoded or ordered in another way, or has a transaction that gets no outcome, is another body.
- A check with no seats cannot lead to a vote. It is made only of a round that is over, or of the leader's own bytes, and no such result outlives a restart or an epoch.
- A late seat may decide a block with a false fold. That cannot make it panic, and no quorum notarizes that block.

## Tests

- `sim`: `one_leader_of_four_cannot_have_a_slot_booked_twice_by_sending_each_seat_its_own_payload` gave `(Ok(false), Ok(Choice(0)))` for the
  read and the rival's booking, and `one_leader_of_sixteen_cannot_empty_a_shard_by_sending_each_seat_its_own_payload` gave "not held".
- `protocol`: `an_unsigned_fold_gets_past_no_seat_wherever_it_is`.
- No liar sent different payloads for one block, which is why 10,000 seeds missed this. Now the liars of two seeds in seven tell the lie
  `PayloadForEachSeat`. It sends valid payloads that differ, too. Without the fix, seed 49 fails, and so does
  `a_leader_that_sends_each_seat_its_own_payload_gets_no_false_fold_into_a_block`. The lie takes no draw, so every plan is otherwise what it was.

The scripts' liar is the first term's leader. It was once a fixed peer, and among sixteen the lot could give that peer no term, so the script failed before it had tested anything.
