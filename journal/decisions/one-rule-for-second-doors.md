# One rule and one lock for a load's second door

**The problem.** In release 0.2.0 one load got two doors in six ways, each shown on real peers.

| way | cause |
| --- | --- |
| a row with a window raced a booking, in 4 to 9 of 36 tries | they shared none of three devices: a lock of the start, a lock of the load's day, and a guard on the broker's rows |
| `1200.0`, and then `1200` | details were compared as text. Under a request key the repeat got 409 |
| Excel saved `0048213` as `48213` | leading zeros counted |
| a row's time was corrected | only an appointment at an overlapping time barred a row |
| the console booked a declined load again, after a colleague had | the same, for a form |
| the console moved one of a load's appointments onto another | a move made no check |

Each earlier fix had added a device for one pair of requests ([two consoles](../bugs/gateway/two-consoles-one-load.md), [two kinds](../bugs/freight/twins-of-two-kinds.md)).

**The rule.** A row or a form that has no twin is refused if its load has any appointment at the facility that is still to be kept, and that no other row describes. `model/same.rs` compares loads, and `rules/twin.rs` applies the rule.
That replaced four special cases about windows and overlaps. A stranded appointment now counts, since a later plan may restore it. A program's own booking is exempt: programs book many trucks under one name, and the manual promises them that.

**Finding the other appointment.** The keyed booking must not write an index, so nothing leads from a load to its appointments.

| option | why or why not |
| --- | --- |
| keep the ids in the lock's row | it would miss every keyed booking |
| read all of the facility's future pages | a rival can fill any number of pages, and so stop every form |
| list the broker's own claims from yesterday on, once for each request | chosen. Only the broker decides that size. A handle remembers each load by the position of its last claim or edit |

With 2,260 appointments to come, a form took 0.35 to 0.41 s, against 0.36 to 0.40 s in 0.2.0. That was two peers on a busy machine, one run, with the loads remembered. A broker with hundreds of thousands would notice the listing, and that was not measured.

**The lock** is in `rules/lock.rs`.

| option | a series of 260 weeks | why or why not |
| --- | --- | --- |
| release 0.2.0's locks, one for each day | 1.0 s | two days of one load do not conflict |
| one key for the load, which every request reads and writes | not run | bookings under one name, such as `TBD`, would go one to a block |
| single bookings only write that key, and a batch's rows go ten at a time | 11.0 s | it also made a long overload take over 20 s to end a batch, which its test forbids |
| a batch's first row takes the key, and the rest only read it | 1.6 s, in an unoptimized build | chosen |

**A wrong guess** was that those further rows need write nothing. Another version of the sheet could then match the first row, and book beside a later row that committed after its read. So they write a second key, which everyone else reads.

**Another wrong guess** was that sharing the key of the start was enough beside 0.2.0. A separate test raced a gateway of each release at overlapping times, and two sheets got two doors in 8 tries of 8. So until protocol version 4, rows and forms take that release's key for each day too.

**Zeros inside a name.** At first each name had one canonical form, and `48213-01` and `48213-1` were two loads, as were `48213` and `48213.000`.
No canonical form can mend that and keep the pairs that were the same already. `48213-01` is `4821301`, and `48213-1` is `482131`, so by transitivity no zero counts anywhere: `L10` would be `L100`, and `48201` would be `48021`. Firms number their loads in sequence, so those would meet daily.
So a name has up to three readings, and two loads are the same if they share one. The lock has its keys for each reading, so it conflicts just where the comparison matches. A name with no separator before a zero and no fraction has one reading, and costs what it did.

**Numbers.** A marker holds a digest of its request's text, so old spellings must still be found. A request now has both digests. A new marker gets the one without fractions only under protocol version 4, since a gateway of 0.2.0 would refuse the repeat.
A key that was stored before then with `1200.0` is known only by that spelling: to try every spelling of n numbers takes 2^n digests.

**Tests.** `second_doors.rs` in the client's tests draws 300 pairs from twelve kinds of request, races each pair through two gateways, and compares the doors with both orders in turn. With only the key of the start left in the lock, it fails at its 29th pair. Without the further rows' write, `of_two_versions_of_a_loads_stops_that_race_only_one_is_booked` fails.
`tests/test_sheets.py` has the rest against real peers.

## The listing grew, and was replaced

Each attempt of a form listed its broker's appointments to come at all facilities. In an unoptimized build, with 71,500, a form took 1.4 s at an empty facility, against 0.39 for a keyed booking, and eight at once took 6.5 s each.
The first form at a facility with 47,500 of them ended `unknown` after 53 s. Appointments were opened 512 at a time in order of id, so each part replayed every page, and eight forms each opened them all.

| option | why or why not |
| --- | --- |
| keep one search for all of a form's attempts | a gateway of 0.2.0 does not take the lock that shows a listing to be out of date |
| follow the broker's copies with a watch | a form would pay for every booking at every facility since the last form |
| one range of the copies for each facility | copies lie by day and then by facility, and that layout is frozen |
| one range for each day, from the last row seen there | chosen |

A handle keeps an index for each facility (`state/loads.rs`), which every attempt brings up to its own height, so it still sees what a gateway of 0.2.0 has booked.
The first proof asks for 32 days. Beside it, two reads of one row each find the next day on which the broker has any claim, and the next on which the facility has. The listing goes on from the later of those, so a rival's rows can only fail to shorten it.
`a_form_reads_only_what_is_new_at_its_own_facility` counts the bytes.
With 38,000 appointments at another facility, eight forms took 1.2 s before and 0.4 s after, as eight keyed bookings do. That was the best of three, in an optimized build.

## What is left

A gateway's first form at a facility still opens all that its broker has to come there, once, in order of day.
