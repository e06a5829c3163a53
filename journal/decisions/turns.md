# Turns at contended keys

**The problem.** A separate stress test had one gateway add to a counter ten times a second. A gateway 150 ms away conflicted until its deadline. Earlier tests had
[starved an offer](../bugs/consensus/fallback-though-free.md#what-is-left) by deleting its first choice in every block, or by rewriting six better ones.
The lottery is fair only among transactions whose reads are still good, and a slow writer's never are.

**Options.** Only the last two were built. The others were weighed on paper.

| option | why not |
| --- | --- |
| A busy gateway pauses now and then | It cannot see who waits, and a liar would not pause |
| Seats do the adding | They have no values, and it helps only counters |
| Commit over a deletion | It was tried before, and broke the second promise |
| Every loser gets a turn | Each ordinary race would hold up its winner's next move |
| A loser gets a turn if it asks | Chosen |
| A choice that only reads stops the offer if any of its keys was deleted | Chosen too |

We looked for one rule, and need two. A turn must not cover keys that a rival holds, or anyone could keep a holder from its own booking. So it does nothing about rewrites of better choices.
The second rule says in two choices what took a choice for each subset.

A turn is asked for by reading a key that no one can write, is kept as marks in the window, and makes others' writes `Full`, which clients retry and no request key stores. So no encoding changes.
`Conflict` would have been false, and final for a caller that named its own read height. A turn belongs to the signer, so that one broker's gateways take turns too. The rest after it is the broker's, so that more keys buy no more turns.

The first rule gave each lost key apart, after three losses, and [made honest use worse](../bugs/consensus/turns-held-up-honest-use.md). A turn is now for all that a transaction writes, and for one try.

**Tests.** `crates/protocol/tests/ledger/turns.rs`, `a_rival_that_keeps_deleting_the_first_choice_does_not_starve_an_offer`, `a_rival_that_keeps_rewriting_six_choices_does_not_starve_an_offer` and
`outside/run far-counter`.

**Cost.** Quick writers wait for a slow one's round trip. For 20 blocks after any turn, each write costs a seat one more hash and look-up, which was not timed.
A liar can hold up writes to a key that it may write for 20 blocks in every 60, and leaves no row.

## What is left

By reading: three liars can keep a key's turn among them. A client that needs over 20 blocks for an attempt cannot use its turn.

What is only read gets [a reader's turn](../bugs/consensus/reader-of-a-busy-key.md#what-is-left), which one liar can spoil.
