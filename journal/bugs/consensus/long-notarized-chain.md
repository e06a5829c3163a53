# After 128 blocks that were only notarized the log could stop for good

## How it showed

While one peer of four was down, a liar voted to notarize and never to certify. After 140 blocks it fell silent, and the peer came back.
Three honest peers were up, and every round was skipped.

## The cause

No snapshot covers blocks that are not certified, so the peer needed all 140 deltas. It had room for 128, dropped the newest, and could
apply none without those.

## The fix

A member keeps the *parent* of each block that it has traced, which takes 80 bytes, whether or not it keeps the delta. A block's identity
commits to its parent's, so no liar can mislead it there. It traces back to a state that it holds, and then fetches and applies from the oldest on.

We first meant to lift the bound for deltas that lead to a notarized block. But a delta is known to be true only once it is applied, so a liar
could then have parked megabytes under each true header. A bound on the chain itself would change agreement, and is not needed for this.

Going through the bounds found two more ways to stand still:

- A crewmate sends a delta for every block that it decides, in skipped rounds too. After 128 of those its room was full of low blocks, and
  the newest, which was its answer, was dropped. Now a sender's *earliest* offer goes first.
- A member that had no certificate for the missing block asked the voters for the last *certified* one, who may all be behind too, and of whom
  there are none before the first block. Now it asks the voters for the block that it is working towards, who hold all that leads there.

The cost is time: deltas that were dropped while tracing are fetched twice, 64 for each question, and questions are then 1.2 s apart [while they are answered](ever-slower-questions.md).

## Every bound in catching up, and why asking again makes progress

| bound | why it cannot cut off what is needed for good |
| --- | --- |
| An answer has 64 deltas or 8 MiB, and a link 16 MiB | The first to be sent is the block that was asked for. While tracing, that alone gives one more parent. Afterwards each question that has led to nothing halves the span, down to the one delta that can be applied next |
| 128 offered deltas | The member that was last asked has room for 64, and its earlier offers go first, so its answer is held whole. Deltas of blocks that are held already take no room |
| False deltas | They show the true parent all the same. Once one has failed, its sender's are tried last, and are asked for as if they were missing |
| Parents are kept down to 128 blocks below the certified tip | Others keep only 48 certified deltas, and send a snapshot to whoever is further behind. Above the tip there is at most an epoch |
| 48 certified deltas | A question for an older one is answered with a snapshot, which is sent ahead of the deltas |
| One answer in 200 ms for each member | Questions to one member are further apart than that, or else are asked again. Only members count towards the 4,096 that are remembered |
| A snapshot comes in parts of 2 MiB, and a fresh one is asked for after six questions in vain | Each part fills the first gap, [however late it is](snapshot-on-a-slow-link.md), and is carried over to the fresh one. While the log is stuck no source moves on |
| 255 certificates | [A question starts near the first that is lacking](many-skipped-rounds.md). The 255 that a restarted peer is told are only a start, and it asks for the rest in the same way |
| A proposal has 8 certificates, and rounds over 4 away are ignored | Those of a proposal are taken in before its round is judged. A seat asks for the rest, and proposals and votes are sent again until their round ends |
| 64 headers, of one epoch | They start at the asker's tip, and it asks again after each answer that moved it. Beyond 128 it joins afresh |
| A header needs its own block's notarization | The voters for the next block have that in their journals. Each member seals as far as it can, and takes the next header from whoever could |
| 8 early messages of the next epoch | Proposals and votes are sent again, and shreds are asked for |

Each input also cost a look at every round since the last certified one, which took 2 µs after 100 rounds and 4 ms after 50,000.
Skipped rounds are now kept as ranges, and `finding_a_parent_takes_no_longer_after_days_of_skipped_rounds` passes.
Those rounds [take memory too](uncertified-blocks-in-memory.md#what-is-left).

## What was tried against it

A slow link broke it: see [the snapshot that never finished](snapshot-on-a-slow-link.md). These did not, by reading:

- *A false parent.* A delta's frontier must have the shape that its height gives, so one identity has one parent.
- *Filling the parents.* They are kept only on the way back from a notarized block.
- *Crowding out an answer with many senders.* A sender's earliest offer goes first, so the last of an answer to go is its oldest block, which is applied next.

`the_answers_of_members_that_were_asked_before_do_not_cut_short_the_latest` changed with the fix. It asserts the same of answers of 64 deltas as it did of 48, in the same room.

## Tests

- `sim`: `the_log_resumes_when_a_peer_comes_back_to_140_blocks_that_are_only_notarized`, and
  `the_log_resumes_after_600_notarized_blocks_though_a_liar_offers_false_deltas_for_all`. Neither log moved before.
- `sim`: `the_log_resumes_when_a_brokers_peers_come_back_to_both_and_seats_change_hands`, in which most members are off duty.
- `protocol`: `a_crewmates_steps_for_skipped_rounds_do_not_keep_out_its_answer`.
