# Two alarms of the outside check, of which one was false

Both showed on 6d2b339, and both were first taken for faults of the checkers. A second reading, against the promises, kept only one of the two changes, and made that one stricter.
Each record was checked again, and no run was repeated.

## A run's version, in the answer to a repeat

`freight-16` (seed 9206) and `freight-4` (seed 9205) said "a key gave two results", six times, each of a repeated `PUT /v1/trailers/ID/DAY`.
**The checker was right.** A repeat gives the first result (P29), and these gave the version of a colleague's later resize, which an edit that built on the answer would undo.
[That is fixed](../bugs/freight/edit-over-a-colleagues.md).

Our wrong guess was that `version` belongs with `height`, `pallets`, `free` and `bookings`, which show the run as it stands now. For a while the checker left it out, and so demanded the bug.
It compares `version` again, and also holds it to the log: in a `GET` it is that of the answer's height, and in a `PUT` that of the request's own write. `pallets` is that of the answer's height in both.
The two records fail it six times, as at first. On 428efbe, which has the fix, `freight-16` (seed 9302) and `freight-4` (seed 9303) failed the mistaken checker seven times, and their records pass this one.
The plants are `give_a_repeat_another_version` and `give_a_repeat_a_false_version`.

A third reading found that change less strict than the one before it. It took the version of *any* write of that size at about that time, so it passed an answer with a colleague's
later or earlier version. A version may now be no higher than its answer's height, and no two requests may be given the same. An answer with no version had always passed, since the saved record had none, so
that record is new. The plants are `give_a_resize_a_later_ones_version`, `give_a_resize_an_earlier_ones_version` and `leave_out_a_runs_version`.

## A watch that was refused, and was called silent

`old-disks` (seed 9201) had `P41/silent` twice. A gateway gave height 32, was killed, and came back with old data in a log that was stuck at 32.
Two watches were opened there, and after 30.01 s each got 503: "this peer has seen no new block since it started". P61 requires that refusal.
The checker allows 30 s from when the gateway gave the height, which here was before its restart, and 30 s is just how long a gateway waits to catch up.

A watch that ends in a 503, at a gateway that has given no new height since its start, now has that patience and one second for the refusal to arrive. It was first given 45 s, which nothing called for.
Any other watch still has 30 s, and every watch has 10 s in a calm. The plants are `a_gateway_that_serves_others_is_slow_to_refuse_a_watch` and `a_restarted_gateway_refuses_a_watch_later_than_its_patience`.

## A wrong version that passed for a lost read

When `recovery-edits` learned of versions, it took an appointment's read for one of a kept revision only if its door, sequence and version agreed too. So a read that was made after the backups, and had a wrong version,
counted as lost, and a refusal of it passed. A second reading found that with a plant. A read is again matched by its start and its log alone, and any that is matched must have that revision's fields.
The plant is `a_kept_revision_is_read_with_another_version_after_the_backups`. The saved record still has no violation.
