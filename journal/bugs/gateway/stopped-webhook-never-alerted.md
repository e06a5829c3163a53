# A stopped webhook never alerted

**Found by** a design review of release 9647447a.

The alert needed failed attempts in every five minutes. A webhook makes none after a 410, during a long `Retry-After`, or once a recovery has lost its block.

The gauge `harborline_stalled_webhooks` now counts the webhooks that show any error, and the alert fires on that too.
`a_stopped_webhook_shows_in_the_metrics_until_it_is_resumed` and `test_a_webhook_that_makes_no_more_attempts_fires_its_alert` show it.
