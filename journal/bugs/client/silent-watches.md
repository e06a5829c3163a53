# Watches that went silent

**How it showed.** A watch gave neither changes nor an error: at a gateway that was cut off, or when it was polled with a short timeout past a silent keeper or, in Python, through a quiet spell.
A folder's watch that resumed on a busy log fell ever further behind if one keeper said "busy". And silent keepers could use up the patience of every retry alike.

**The causes.** A step that got no further counted as a success, and renewed the deadline. A cancelled call threw its step away, deadline and all. Each 32 rebuilt blocks began with a turn round the keepers,
and each silent keeper had 5 s to itself and was not blamed.

**The fix.**

- Even an idle log makes a block a second, so a step must get further or fail. A keeper that proves nothing new is behind, and after the client's patience the watch says "stale". That takes no transaction.
- Liars could still feed a cut-off watch old blocks slowly. So a watch whose newest header is 20 s older than usual asks for one [proof of freshness](stale-reads.md). That also teaches it how wrong its clock is, so it does not ask again.
- The steps run in an `Errand`, which goes on when a call is cancelled. Freight's feed opens its loads in one, and Python names writers in one. HTTP, the command line, the console and webhooks all pass the error on,
  and a webhook's error is now cleared only by progress.
- After a refusal a watch rebuilds for a minute before it asks keepers again, or until that fails. After the first silent keeper, another is asked each second, and those that stay silent are blamed.
- A proof of changes may stop short of its header only when it is full. By reading, a keeper could give a busy folder's watch one block at a time. `no_byte_changes_a_watch` allowed that, and no longer does.

**A wrong guess** was to keep the step's future in the watch between calls. A future that no one polls holds the client's locks, and would hang other calls.

**Tests.** The watches in `client`'s `hindrances`, `a_watch_that_is_seldom_polled_keeps_up_between_the_polls`, `a_watch_that_is_fed_ever_older_blocks_says_so`,
`an_open_watch_sends_no_stream_of_transactions_however_wrong_the_dates_are`, `a_watch_at_a_gateway_that_is_cut_off_says_so_within_a_minute` and `test_a_watch_that_is_polled_through_a_quiet_spell_hears_the_next_change`.

**The cost.** A stall that outlasts the patience ends every watch with an error, 45 s after a cut at a gateway with the usual settings. `Watch` is no longer `Clone`, and goes on asking until it is dropped.

**What broke it.** While dates crawl, after clocks that were fast have been put right, each watch sent an empty transaction every half a minute. Now a proof that shows dates to be ahead and losing time doubles the lag that raises
the next doubt, so an hour of that takes about eight. Until dates are right again, a watch is that much slower to find that it is fed old blocks. The lag is taken from before the proof was asked for, so no one can have it doubled
by holding a receipt back. `an_open_watch_sends_no_stream_of_transactions_while_dates_crawl`.
