# Sync by a firm's own names

**The problem.** A firm that tried release 0.2.0 with its TMS's export could not keep it in step. A changed time gave the load a second door, a changed phone number was refused, and no row could cancel.
The file itself was refused for its headings, for its US dates and for being a workbook. [stops.md](../../docs/reference/stops.md) describes what was built. The options below were weighed by reading, and only the chosen ones were built.

## From a name to an appointment

| option | why or why not |
| --- | --- |
| the gateway's own index | two gateways that race would each find nothing |
| an id that follows from the name, with no row | an adopted appointment has its id already, and a change of facility needs a new one |
| one row for each load, with all of its stops | the pickup and the delivery would write one key, which shows rivals a firm's lanes |
| a row for each stop, and the stop's name in the sealed load | chosen |

The name in the load tells one stop that a door is another's, with no second row, and puts `stop` in every feed. The price is that an adoption is an edit, which the owner sees as a revision.

**Which key hides the name.** Under the first sealing key the row would never be renamed, but a revoked laptop could test guesses at load numbers for good. So the present key names it, and earlier names are asked for only if a listing has shown them, as for request keys.
A restore gives every row height 0, so the rows count their own writes.

**Which loads are one.** The rule for second doors takes any of three readings, since a false match there only refuses. Here a false match would move another load's truck, and `1-12` shares a reading with `11-2`. So a stop goes by the strictest reading, and refuses to book beside a load that shares another.
The exact text would not do, since Excel saves `0098812` as `98812`.

## Not undoing the owner

The first design kept a digest of the last request in the stop's row, to tell a repeat from a new wish. That takes a write for each change, and knows nothing of an appointment that was evicted before it was adopted.
The claims have the answer already: a request is a repeat if it describes the appointment as its holder last placed it. That will hold for an owner's move too.

## Private fields

A second note beside the claim would have needed its own edits, history and room. They are instead a ciphertext in a field of the sealed load, which release 0.2.0 ignores. Base64 makes that a third larger, and bytes after the JSON would have made the load unreadable to that release.
A load with none is sealed byte for byte as before.

## Sheets

A plain import goes in steps of 500 rows. A sync cannot, since its first row may want the time that its last gives up. It is one request, whose rows go in rounds.
A request key would need a marker for each unchanged row to keep its promise, which is 5,000 writes for a run that needs none. So a synced sheet refuses one.

Workbooks are read with calamine, cell by cell. Its usual call fills the whole rectangle, so a file of 5 KB with one cell at XFD1048576 would ask for 17 billion cells.

## What tests found

The generated histories found that a hold which lapses between a cancellation's read and its block was answered as cancelled, and that load `7.000` got a door beside load `7` if both asked for the same time.
Of 66 variants of one export, two were misread. Headings in capitals edited every appointment, and a line break in a cell made the phone number `555-0101` look like another row's time.

A separate review found eight more, each now in `tests/test_stops.py` or beside its rule. The worst were that a column `Cancel Requested` cancelled, and that `7001.01` moved the truck of `7001.1`.
It also gave a stop two doors, by booking anew after a no-show that the owner then took back. So a no-show is now replaced only once it has ended.

## Time

An unoptimized build, with four peers on five shared cores of a busy machine, so the times are rough. An optimized build was [timed later](../testing/stops-search-and-visits-by-each-client.md#time).
The export has 5,000 rows of 18 columns at 500 facilities, of which a few are far busier than the rest. Each column is one run, in seconds.

| run | each write a task of its own | writes in the request's task, as built |
| --- | --- | --- |
| all new, as a dry run | 5.4 | 4.2 |
| all new | 8.8 | 9.9 |
| unchanged, twice | 6.9 and 6.3 | 4.5 and 6.2 |
| unchanged, as a workbook | 7.9 | 5.7 |
| a fifth changed, as a dry run | 7.5 | 4.8 |
| a fifth moved, edited or cancelled | 8.2 | 6.6 |

The runs that write nothing differ only by noise. Writes stay in the request's task because that counts what it sends.
A plain import of the same export took 54 s on one core in the same build. In an optimized build, half of its time [goes to its steps](../testing/stops-search-and-visits-by-each-client.md#time).
An unchanged row costs over half as much as a new one, since each replays its own appointment. A profile was flat. To open a facility's rows together is the next thing to try.
