# A read that names a `min_height` can be of any age

Two promises could not both be kept, so the limit of a minute was withdrawn for these reads.

**How it showed.** By reading the promises against their first form. A read was to fail if its block was over a minute old. Since [reads were proved fresh](stale-reads.md), one that names no height is stricter than that,
but one that names a `min_height` has no limit. So a gateway that has been cut off for hours tells a program which passes its last height that a colleague's later booking did not exist at the height that it gives.
`a_read_that_names_a_min_height_is_not_answered_from_a_block_that_is_over_a_minute_old` showed it.

**The cause.** Such a read is promised an answer in a stall too, which is how the console and a repeat under a request key go on. A client hears the same from a log that has stalled as from peers that withhold its newer blocks:
true blocks up to some height, and then nothing. So whatever answers in a long stall also answers when it is cut off.

**Tried, and undone.** A read whose block was over a minute old got a proof of freshness, and failed without one. The test passed, and so did a stall of 70 s on real peers. But after a stall's first minute those reads got 503,
a repeat under a request key ended as unknown though its result was on the disk, and by reading, a console that was opened then could show no day. A dispatcher needs the day most when the log is down, so that was the worse of the two.

**What limits the harm.** The caller has asked for it, the answer gives its height, and a booking that is made from it cannot take an occupied slot.

**What was decided.** `min_height` keeps its meaning. Making it mean "fresh too", with a new word for "stale will do", would have failed every existing caller in a stall. Instead every answer gives its block's date, and `fresh` asks for both.
One layer of the gateway does this for every route that takes `min_height`, so a new read cannot forget it. A field in each of a dozen shapes was the other way. The layer adds `block_time` to the JSON's text and does not parse and print it again,
which would reorder its fields. `in_a_long_stall_a_read_with_a_min_height_gives_its_date_and_a_fresh_one_fails` took the old test's place.
