# An owner's eviction or bar that is overtaken

Both were decided on what the owner had read, and committed whatever had happened since.

## Evicting everything

`evict-all` dropped its guards after five conflicts, or at once at a facility with over 20,000 rows, so that a hoarder could not starve it. A mark that raced it was then lost.
It also swept any page with over 1,000 claims, marks and all. Its count was a prediction, which a hold that lapsed on the way made wrong with no conflict and no liar.

| option | verdict |
| --- | --- |
| Guard the holder's rows in every attempt | A hoarder starves it with one note in each block |
| Bar the holder while it runs | A crash leaves a bar that no one asked for, at all of the owner's facilities |
| A sweep that names claims to spare | Keepers skip all rows before a sweep, so every range proof would change |
| **A guard against only the rows that the owner signed** | Chosen. Marks are such rows, and a hoarder can sign none. The window already counts them, so seats need one more line |

Each transaction reads again only as many pages as have 20,000 rows, and guards their neighbours too, where the mark of an appointment across midnight may be.
A page with a spared visit gets 512 releases in each transaction, for as long as readers will count them. The answer is counted afterwards from the committed rows, and has what remains.
Under a request key that costs one more transaction, for a marker that keeps the counts.

From the sixth attempt on, a move can overtake the eviction. The appointment then keeps its new time, or the part of it that is new, and counts as remaining.

## Bars

An action already has a read height. An owner's account now keeps, for 64 blocks, when it last barred each broker or lifted that bar, and seats refuse an action that read before then.
The client gives the height at which it read the request's intent, and reads again if it is refused. It acts even if the registry agrees already, since that is what fences off an earlier action.
One sequence number for each owner would have let only one of its bars commit in a block.

| other action | why a late one does no harm |
| --- | --- |
| a root key's orders, and resolutions | They are numbered |
| `Present`, `Leave` | They are ordered by read height already |
| `Ready`, `Cosign`, `Join` | They have no opposite, and count once |
| `Move` | A late one does land. The peer compares its entry with its address, and moves again |
| `Filled` | A late one can vouch for a shard that was since taken away and given back within 64 blocks. Keepers are not trusted, so no answer rests on it |

## What was tried against it

Each of these had a test that failed, and is fixed:

- **Half of an appointment.** A page with over 512 releases ended its transaction at once, so an appointment across midnight lost its first half alone. The next page now gives its halves too.
- **A bar that "changed nothing".** With no request key, a failed action was a definite failure, though the intent was saved and an opposite request gives way to that and answers "done". It is now unknown.
- **A restore changed what is [inherited](what-version-1-left.md).** A cell in the same block as the owner's earliest row was inherited only if the deed was doubted, and a restore can add that doubt. An eviction would then be undone after its door was sold again. Such a cell is now always inherited. Only the rule is tested, not a whole restore.
- **Readers disagreed after 16,384 void releases.** `Sheet` did not count an owner's releases of an inherited cell, and keepers do. A later, true release then reached only the readers that had asked for more rows. Void releases now use up room.
- **Cells under one id**, of which only some were inherited, could not be released and did not all say so. With over 512 of them, by reading, `evict-all` would never have ended.
- **A holder's calendar for one facility** lacked its bookings of version 1, if that facility had been deleted and made again.

These held in tests: 10,690 appointments across 400 midnights, with over 20,000 rows, and the repeat of that request; a page with room for three releases; 2,200 releases in one page, which outwait the seats' window;
a confirmation, an edit and a ruling that arrive after a lapse; and a batch under a daily limit, overtaken by its own broker and by a rival.

These held by reading: a restore starts with no recent bars; a refused resignation leaves no resigned stake; a booking, a day, a receipt and a history all read a page again when a sweep in it is void; and a list takes only its candidates from the holder's copies.

Left: a modified client that fills all 16,384 of its rows on a day that cannot be swept keeps about 32 claims there, since rulings share the owner's rows with releases. The answer counts them as remaining.
