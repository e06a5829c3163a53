# Two false alarms of the outside check

Both showed on 6d2b339. Each record was checked again after the change, and no run was repeated.

## A run's version, in the answer to a repeat

`freight-16` (seed 9206) and `freight-4` (seed 9205) said "a key gave two results", six times, each of a repeated `PUT /v1/trailers/ID/DAY`.
The answer to that call shows the run as it stands now, so the checker leaves `height`, `pallets`, `free` and `bookings` out when it compares two answers.
Runs have since gained a `version`, which belongs with those: it must be the version of the size that is shown, or an edit would replace a size that its caller never saw.

The checker now leaves a run's `version` out too, and in its place holds `pallets` and `version` to the log at the answer's height, in every saved `PUT` and every `GET`.
Before, nothing checked either in a `PUT`. A plan's `version` is still compared. The plant is `give_a_repeat_a_false_version`.

## A watch that was refused, and was called silent

`old-disks` (seed 9201) had `P41/silent` twice. A gateway gave height 32, was killed, and came back with old data in a log that was stuck at 32.
Two watches were opened there, and after 30.01 s each got 503: "this peer has seen no new block since it started". P61 requires that refusal.
The checker allows 30 s from when the gateway gave the height, which here was before its restart, and 30 s is just how long a gateway waits to catch up.

A watch that ends in a 503, at a gateway that has given no new height since its start, now has the 45 s that every other call has. Any other watch still has 30 s, and every watch
has 10 s in a calm. The plant is `a_gateway_that_serves_others_is_slow_to_refuse_a_watch`.
