# After skipped rounds, every payload could stay empty

**How it showed.** In a new story of the load tests with 66 faulty seats, ten of the first twelve rounds were skipped. The log then made five blocks a second, and not one more booking was confirmed.

**The cause.** Skips halve the leaders' cap, down to 128 KiB. Shared among dozens of batchers that was a few KiB each, which was less than one transaction, so a leader took none.
An empty block is not timed, so the cap never rose again. Real transactions of 2 to 32 KiB could do the same.

**The fix.** Batchers whose share is too small for their first transaction pool their shares, and take turns. The payload is no heavier than its cap.

**The cost.** Two looks at each batcher's first transaction when a payload is sealed.

**Tests.** `protocol`: `batchers_take_turns_when_no_share_has_room_for_a_transaction`. It showed in `once_leaders_are_settled_literal_bookings_commit_within_five_seconds_though_66_seats_withhold_all`.

**What is left.** In that story every booking now commits once the leaders have settled, but they settle only in the second spell of ten seconds, whose p99 was 9 s where the test allows 5. [The cap had been halved too readily](../consensus/a-run-of-lying-leaders.md).
