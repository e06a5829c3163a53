# Leaks and wrong answers that version 1 left

[Freight on claims](../../decisions/freight-on-claims.md#what-is-left) has each cause. None of these rules costs a booking anything in a federation that began empty on version 2.

## Names

**A rival's late deed kept a name from its maker.** The earlier of the plan and the deed now names the owner, so the maker needs no new deed and seats need no new rule.
Two rows cannot show that the earlier was not itself a rival's. So bookings are refused until its writer saves the plan again, which checks the histories, as each sealing does.

**A rival outwrote a plan's history.** After 10,000 writes, a late deed looks like the first. To ask that the deed's transaction also wrote the plan fails, since the rival can write both at once.
Such a maker is now unknown, and nothing is sealed there. That also closes an honest facility that was saved so often under version 1.

**A rival took a trailer's name.** An import sees every run, so it writes the deed for a name that only one broker had runs under. A name that two had is left to the clients' rule.
After an upgrade in place, a client searches the old runs before it seals to a deed's holder. That is 1,161 keys for each trailer, once a day in each process.

A resolution that points a name at another folder was considered, and not built. It comes after the loads have been read, so it cures no leak. And titles are cached for good: each booking would have to depend on its deed.

## What no rule can do

Version 1 filed a run under `space/DAY/`, and a folder's shard follows from its hash. There are 2.5 million days, and no row lists a trailer's runs.
Take two logs that differ only by one run, on a day that a rule does not read. Every proof that the rule checks shows the same rows in both, so it gives both the same answer.
In the log without the run it must let a new name be taken and booked, or no upgraded federation could ever have a new trailer. So it must read every day, or the whole store, for each new name.
Seats hold no rows, and a transaction cannot carry those proofs. Only an import reads the whole store.

## Wrong answers

| what was wrong | the rule now | what was rejected |
| --- | --- | --- |
| A key that was saved with white space booked again when it was sent bare | Where version 1 booked the wanted time or run for this broker, its markers are listed once, and 2,826 paddings are tried against their names, with no read | Matching by the request's digest would refuse a second truck under a new key. Listing for every keyed request would cost each process all of its broker's markers. A hash cannot be undone, so other paddings and other requests still need the key as it was first sent, as they did under 882db9df |
| An old plan had no time zone rules | 882db9df had release 2026f built in, so its offsets are a frozen table of 26 KB | Cargo cannot link two compatible versions of the rules' crate |
| After a restore, a claim beyond a run's size was a booking | An import ranks each trailer's rows, and a claim is earlier than the run if its row is | A date in the run's value is the owner's word, and could hide an honest booking |
| After a restore, a deleted list of pages hid a moved appointment | A move's claims are its first rows, so a gap in a transaction's row numbers sends the reader to the broker's copies | To keep the tombstone would miss a list that was written over |
| A cell that no plan allowed disputed an appointment | A cell of another length that was written after the frozen plan gives way. Where an import has kept no order, one that starts off the plan's grid does | Cells from before the last plan stay disputed, since only old blocks show which plan they were under |
| A cancellation judged "ended" by an old header | Moves, cancellations and releases give the seats a deadline, for 8 bytes | A proof of freshness doubles the wait, and a transaction can still be held up after it |
| Python's repeat of a plain booking did not say that it had gone | `stands`, from the read that the gateway makes | |

## What was tried against it

`old_names.rs` writes every history of up to three writes or deletions of a plan and its deed, by the maker or a rival, after a start with or without a deed. That is 170 facilities.
Both then try to save each, and a third broker books there: after a switch in place, after a restore of that log, and after an import from version 1.

| | result |
| --- | --- |
| A load is sealed to the rival after a switch | Never |
| A restore hides a booking | Never. It can close a facility whose deed a rival wrote and deleted, since the maker is then unknown |
| The maker loses its name in a switch | In 29 histories. In the shortest that involves no deletion, it saves its plan again after the rival's deed, which makes that deed the earlier row. Two rows cannot tell that from a rival's plan beside the maker's deed, and a receipt has only those rows to go by. So this is still a known issue |
| A load is sealed to the rival after an import | In 22. In 19 both rows were deleted, so the name is free. In 3 the rival replaced a plan that never had a deed, which an export cannot tell from an honest second save. Neither is new, and both are now a known issue |

By reading only:

- The writer of a late deed cannot take a deed of version 2, which would outrank the plan. Seats refuse that while another broker holds either old row.
- An honest cell gives way only if its owner wrote a plan by hand, with false `recuts` or with another length under standing appointments; or, after an import from version 1, at a door that the plan had dropped. Its holder is shown a stranding, and no door goes twice.
- A move's deadline is no earlier than what the client already required, since a move cannot start in the past.
