# A needed voter was replaced by a peer that never ran

**Found by** a separate test of the operator's tools.

`enrol --replacing` gave a needed voter's seats to a card whose peer was not running, and only warned. The old entry's presence carries over, so the new key is drawn, and the log then waits for it.

The [one check of seats](commands-that-stopped-the-log.md) had no way to describe that change. It now has, and calls the card's peer as it calls any voter. If the log cannot spare the seats, the new peer must be started first, or `--force` given.

`a_voter_that_the_log_needs_is_replaced_only_by_a_peer_that_answers` shows it.
