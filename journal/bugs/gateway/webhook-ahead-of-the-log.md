# A webhook is silent after a recovery that lost blocks

**How it showed.** In a reading of the webhooks. A federation is recovered from old data, with that loss accepted, and its webhook had got 60 blocks further.
An appointment of the new log was never posted, a later one was, and `webhook list` showed no error. [The office's guide](../../../docs/guide/office.md#webhooks) says that it stops and says so.

**The cause.** `delivered_through` is a height with no federation. The new log uses the lost heights again, and the webhook waits until it has passed them.

**The fix.** A webhook stores the log's root with its height, and goes on only in a log that has that root there. Otherwise it stops and says why. A federation's name would not have done, since a
recovery may keep a notarized block at a height where another was certified.

**Its siblings.**

- A change in the new log took the `webhook-id` of a lost one, which a receiver ignores. In a log that follows another, the id now ends with a part of the federation's identity.
- So do the ids of the three streams' events. An id that was lost is refused with 409. One that was kept, or a plain height, which could be of either log, gets a `notice`. The command line resumes from ids.
- The console loads itself again when its federation changes.
- `min_height` needs nothing: it asks only for a true state from that height on.
- [A watch of the libraries](../recovery/watches-from-lost-heights.md) starts from a place that names its log.

**Tests.** In `freight::restoring`: `a_webhook_misses_nothing_silently_after_a_recovery_that_lost_its_last_blocks`, `a_stream_misses_nothing_silently_after_a_recovery_that_lost_its_last_blocks`,
`a_change_after_a_recovery_does_not_take_the_webhook_id_of_one_that_was_lost` and `a_webhook_that_is_carried_into_a_restored_federation_says_that_it_has_lost_its_place`. In the browser,
`test_an_open_page_starts_afresh_when_its_federation_is_replaced`.

**The cost.** A header for each batch, which the client mostly has. `webhooks.toml` has a `root`, and one without it is trusted only in a first log. After a recovery or an import, an event's id is not a number.

**What was tried against it.** These held: `a_webhook_from_before_two_recoveries_that_lost_nothing_hears_it_all_under_the_same_ids` and
`a_webhook_that_stored_no_root_goes_on_in_a_first_log_and_stops_in_a_later_one`.

## A webhook stopped for a recovery that had not happened

**How it showed.** In a reading of the sender. After a restart or a failed read, a webhook could stop for good, and say that a recovery had left out its block.

**The cause.** After a quiet minute the sender asked for the root at the feed's height, and then stored the feed's height again. The feed goes on looking meanwhile, so one block's root could be stored with a later height.
That is likeliest while a webhook catches up on old blocks, whose headers must be fetched.

**The fix.** The height and the root that are stored are those of one block. It costs nothing.

**The test.** `a_webhook_stores_the_height_and_the_root_of_one_block_though_its_feed_moves_on` moves a stand-in for the feed during the look-up. With real peers it takes a quiet minute and then a block within one look-up of a header.
With that minute cut to 2 s and the look-up held for 5 s, a webhook stopped at its next restart in two runs of two. With the fix, it went on in the one run that was made.

**Its siblings.** By reading, a watch's and a facility's events take their height and their id from one reading of the place, and so does a feed of appointments.

## A webhook said nothing of a lost change that it had posted

**How it showed.** In a reading of the sender. A booking was posted, and the federation stopped before the receiver's answer came. A recovery lost that block. The webhook then went on with no error, so its receiver
believed in an appointment whose door was free for a rival. The same went for a change that had been answered, if a later one of its batch had not been, or if the peer died before it stored its place.

**The cause.** A webhook's place was stored only once a whole batch had been answered, and only that place was held to the new log.

**The fix.** Before it posts a batch, a webhook stores the height and the root of the batch's last change, as `posted`. It goes on only in a log that has the further of its two blocks.

**The test.** `a_webhook_that_has_posted_a_change_that_a_recovery_lost_says_so_though_it_had_no_answer`.

**The cost.** One more header and one more sync of `webhooks.toml` for each batch. While that file cannot be written, nothing is posted, and `webhook list` says why. A webhook also stops if a lost change was only due to be posted in its batch,
or if its receiver was down and heard nothing. A file without `posted` is read as before.

**Its siblings.** By reading, a stream's event carries its own id, and a library's feed returns its changes with their place, so neither can tell of a block that its cursor is short of.

**What was tried against it.** Its test fails without it. A change that was never answered was carried through two recoveries that lost nothing, each followed by 200 blocks in epochs of 64, and was then delivered with the later ones.
One that was lost still stopped the webhook after a second recovery, when the log had passed its height. By reading, an imported row is never a change, so `posted` is never of height 0. A header that cannot be had is an error
that `webhook list` shows, and is asked for again.
