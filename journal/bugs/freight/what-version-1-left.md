# Leaks and wrong answers that version 1 left

[Freight on claims](../../decisions/freight-on-claims.md#what-is-left) has each cause. None of these rules costs a booking anything in a federation that began empty on version 2.

## Names

**A rival's late deed kept a name from its maker.** The earlier of the plan and the deed now names the owner, so the maker needs no new deed and seats need no new rule.
Two rows cannot show that the earlier was not itself a rival's. So bookings are refused until its writer saves the plan again, which checks the histories, as each sealing does.

**A rival outwrote a plan's history.** After 10,000 writes, a late deed looks like the first. To ask that the deed's transaction also wrote the plan fails, since the rival can write both at once.
Such a maker is now unknown, and nothing is sealed there. That also closes an honest facility that was saved so often under version 1.

**A rival took a trailer's name.** The name is that of the broker that made its first run, deleted or not. An import sees every run. It writes the deed, or else a row that lists the only brokers that loads may be sealed to.
After an upgrade in place, a client works that out before it seals to a deed's holder. At first it read three years of days, and let any broker with a run there have the name. That leaked the loads of a trailer whose runs were further off,
or had been deleted, or that a rival had also offered once.

**An import gave away a deleted name.** An export names only a key's last writer, but it has the heights of all writes. A held key takes three writes to change hands, so with one or two the last writer is the first holder.
The import keeps such a name for that broker, and closes any other whose deed is not untouched. That also closes an honest plan with no deed and three writes, whose export is the same as a stolen one's. Only a plain write makes a plan with no deed.
First writers in the export would spare it, for an old block and its proof for each such key, and would do nothing for the files of 882db9df.

**A rival evicted old bookings** under a name that the present rows gave it. For a while readers dropped the evictions of an owner that the histories showed not to be the maker (61cbb0dd has that), which was worse.
A receipt has no histories, so the holder was shown "booked" and was refused a receipt, since "its rows do not show that the appointment held a door". By reading, the rival could claim that door and prove it; an import turned the booking
into an eviction that no feed had told of; and a read of several pages dropped evictions that a read of one page counted. So the rule may use only present rows.

A frozen row has its height, which receipts prove and restores keep. A cell that is older than the owner's earliest row was not booked with that owner, and `Sheet` drops the owner's releases of it.
To spare such a cell from a bulk eviction is not enough: keepers skip the rows before an eviction, so a cell that its holder had cancelled would come back. No bulk eviction counts in that page, which is read again with nothing skipped.
The price falls on a maker that wrote its deed anew, or made a deleted facility again: it cannot evict the earlier bookings, and an expelled holder keeps its doors on their days.
A rule for seats was rejected, since they can see neither a page's cells nor a key's history, and every eviction in every federation would have carried proofs.

A resolution that points a name at another folder was considered, and not built. It comes after the loads have been read, so it cures no leak. And titles are cached for good: each booking would have to depend on its deed.

## Finding every run

Version 1 filed a run under `space/DAY/`, and a folder's shard follows from its hash. There are 2.5 million days, and no row lists a trailer's runs. A rule that skips a day gives the same answer whether or not a run is there, so it must read every day or the whole store.
We first took that for a proof that nothing could be done. But the days in use are the same for all trailers, and frozen. So a broker finds them once, and saves them under a MAC by its sealing key, which no token has and `revoke` replaces.

| way to search | cost, by arithmetic | |
| --- | --- | --- |
| Copy each shard, as an export does | the size of the store | used until a shard has cost as much as the next way would |
| Prove each day's folder | 2.5 million ranges at about 400 bytes, whatever the store's size | used for larger shards |
| The old owner publishes a proof of one run | one row | it cannot list its own runs either, and loads leak until it has |
| Ask keepers which days they hold | one question a shard | any number of keepers may lie by leaving one out |

A process then reads two keys for each such day and the history of each run, once for each trailer. Neither search has been timed on a large store. The second is tested only in the client, on 3,000 folders.
By that arithmetic a search fetches up to 2 GB, so a large federation's first pallet bookings will outlast their callers. At first a caller that gave up took the unfinished shards' work with it, so a shard that took longer than a request was never finished. The search is now a task of its own.
A request waits 8 s for it, and is then told how many shards are done. The search itself is no shorter. To start it in every gateway at the switch would fetch 6 TB among 3,000 brokers, most of it for nothing, and another broker's result cannot be trusted to be whole.

## Wrong answers

| what was wrong | the rule now | what was rejected |
| --- | --- | --- |
| A key that was saved with white space booked again when it was sent bare | Where version 1 booked the wanted time or run for this broker, its markers are listed once, and 2,826 paddings are tried against their names, with no read | Listing for every keyed request would cost each process all of its broker's markers |
| A padding that is not among those booked again | A hash cannot be undone. So a request for the very load, details and time or pallets of an old booking is "unknown" if its key has no marker. A second truck needs other details | A refusal would say that nothing was booked, which may be false |
| A write under version 1 was told "Nothing changed", and a twin under its key booked after the switch | Only a marker gives a key a final answer, so every such write is "unknown" | "Unknown" only in the last half epoch left out a twin that was held up for longer. To store the refusal would use up the key |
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
| A load is sealed to the rival after an import | In 22. In 19 both rows were deleted, so the name is free. In 3 the rival replaced a plan that never had a deed, which an export cannot tell from an honest second save. Neither was new. Now never |

By reading only:

- The writer of a late deed cannot take a deed of version 2, which would outrank the plan. Seats refuse that while another broker holds either old row.
- An honest cell gives way only if its owner wrote a plan by hand, with false `recuts` or with another length under standing appointments; or, after an import from version 1, at a door that the plan had dropped. Its holder is shown a stranding, and no door goes twice.
- A move's deadline is no earlier than what the client already required, since a move cannot start in the past.

## What is left

- **A rival can still spoil a name**, though it reads no load. Seats see no histories, so they give a modified client a trailer's deed, and deny a facility's maker one. Receipts and restores go by the present rows, so readers cannot move the name by themselves. A resolution could, but holders' cancellations of old cells lie in the rival's folder, and would be undone by pointing the name at another.
- **A key needs the padding that it was first sent with**, as under 882db9df, if its request left no booking standing at the switch. Two equal writes of plain keys are ordinary, so nothing marks one as a repeat.
