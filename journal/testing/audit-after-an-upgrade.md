# The old reproductions, tried again after an upgrade

**The question.** Do the fixes of misread input, repeats and leaks hold for a federation that began on 882db9df? A model that wrote none of the fixes tried them at 27ff9273.

**The setup.** 882db9df's `dev` ran four peers with `--epoch-blocks 12`, and saved a facility, an appointment with a quoted request key, a trailer's run and pallets.
The new program resumed that folder, and the log had switched 22 s after `upgrade ready`. Every request went through HTTP or the command line.

## What failed

| steps | result | cause |
| --- | --- | --- |
| Under version 1, b0 offers trailer T0 on March 1. On January 8, after the switch, b3 offers T0 on June 1 | b3 owns T0. b0 gets 403 for March 2. b3 offers March 3, and reads the load that b1 books there. The old run stays b0's, with its loads sealed | a new deed checks only old runs within `OLD_RUNS_DAYS`, 31, of today and of the new run |
| A copy of the program ends Chicago's summer time in October. Two brokers, one on that copy, book 08:00 on October 18 at a plan that 882db9df saved | both are told 08:00 at door 1, and the owner has one of them at 09:00. Once the plan is saved again, the copy is refused | an old plan has no `zone_rules`, so nothing is compared, and nothing warns |
| `book KEY VALUE --request-key K`, release, let a rival book, and repeat | exit 0 and "Booked by an earlier request", with no word of the rival | only freight's repeats have `current` |
| `--doors '1;2;3'` or `'1 2 3'` | one door, with no warning | only commas and ranges are recognized |
| An old request key is repeated with another spelling of its facility and offset | 409, which says that the first request was saved. Nothing is booked | version 1 stored a hash of the raw text |

## What held

- Ranges as times, contradictory zones, `EST` and `MST`, night shifts, joined hours, the night that clocks go back, ranges of doors, and American times and dates.
- Sixteen sheets: invisible characters, empty values, doubled columns, other separators, title rows, UTF-16 and cells of two lines.
- Doubled JSON names, empty and quoted request keys, an old quoted key sent bare, and a retry with no key.
- A change of slot length, raw writes to freight's rows, a `PUT` that drops a closure, and an expelled broker's doors, pallets and facility.
- Strandings in webhooks and calendars; the calendar's scope, folding and `DTSTAMP`; receivers that answer 429 and 410; half a head.
- A stream that resumes at a peer restarted in a stall gets 200 and an `error` event, though its first byte takes 30 s.
- An unclosed export is refused. `found` holds `trailer/`. `revoke` replaces the sealing key. `doctor` and `status` fail an expelled broker's peer.
- A backup brought back its webhook. Its tokens got 503, since wiping one of the three remaining voters had stopped the log.

**Not tried:** cancelling an appointment that has ended, closing a log, the contents of an invitation, nginx, the console, Python, and an overload.

## The changed checks, by reading

- The outside check of claims is stricter than that of cells, since it holds at every height. It excuses one known issue, a stranding that is not told.
  A read with `min_height` may now be over a minute old if it gives its block's date, as the promise now says.
- The oracle's excuse for a recalled vote needs both an earlier, checked send and a tampered disk that lost the vote. "Too old" for claims read before the switch is an added demand.
- The oracle accepts any `Denied(Claim(_))`, even where it expects "too old". So the oracle cannot see a ledger that wrongly denies some honest claims.
- The version 1 tests of couriers and of an overload keep their assertions. Their version 2 twins are weaker: refusals may last 20 s and not 15 s,
  and a courier must be prompt while the liar leads, and not after it stops. One seed does not show that the draws alone explain the first.
- schemathesis now allows 422 for six writes, and not for every route of freight. A hook rewrites the keys of well-formed bookings into ones that can be booked.
