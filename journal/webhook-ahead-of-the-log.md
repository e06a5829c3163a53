# A webhook is silent after a recovery that lost blocks

**How it showed.** In a reading of the webhooks. A federation is recovered from old data, with that loss accepted, and its webhook had got 60 blocks further.
An appointment of the new log was never posted, a later one was, and `webhook list` showed no error. [The office's guide](../docs/office.md#webhooks) says that it stops and says so.

**The cause.** `delivered_through` is a height with no federation. The new log uses the lost heights again, and the webhook waits until it has passed them.

**Not fixed.** A webhook should store its federation, and stop if it is past the height at which the next one began, or if the log is not that one's successor at all.
`a_webhook_misses_nothing_silently_after_a_recovery_that_lost_its_last_blocks` is expected to fail.
