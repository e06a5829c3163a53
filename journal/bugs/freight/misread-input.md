# More input that was silently misread

**Who found it.** A week's trial of 9647447a as a dispatcher would use it, separate tests of the clients and the console, and a reading of this journal.

| how it showed | cause | fix |
| --- | --- | --- |
| `1-5pm` opened at 01:00, and so did `8-12,1-5`, a closure and a window | Each end of a range was read alone | `Clock::check_range` refuses a range that the other half of the day would make shorter |
| A column `LoadType` went into the details, so a frozen load got a dry door | Only case and one space could differ | Names are compared by their letters. A name one slip away is refused |
| An import with times such as `0800` dropped rows, and exited with 0 | A line counted as a row only if its start had a colon | The guards ask the parser of times |
| Rows under a second header were booked with swapped columns. A wrapped header was cut | The header was sought once, and by lines | The header is sought by rows, and a second one that differs is refused |
| `15`, which Excel makes of `0015`, booked 15:00 | A bare hour is a time | Refused in a sheet that also has times such as `1030` |
| `--doors '"Bay 1, North"'` made two doors. `10 through 20` and `7 and 8` each made one | clap split at every comma, and only `to` was known | Lists are split outside quotes. `through` is a range, and `and` is refused |
| `DC4` was made beside a rival's `DC 4` | Folding keeps one space, and stored keys are made from it | A new facility, trailer or door is compared with the existing ones |
| A repeated `--door-type`, or a name twice in `--details`, lost its first value | Both were collected into a map | Door types add up. One JSON parser serves HTTP, flags, files and Python |
| A long fraction was rounded. A detail named `$serde_json::private::RawValue` made its load unreadable | serde_json keeps a double, and reserves that name | That parser refuses both |
| A `DELETE` ignored `replaces` in its body | Only query parameters were held to the OpenAPI document | Bodies are too |
| A key with U+FE0F was booked beside its twin | `escape_debug` passes variation selectors and fillers | Unicode's `Default_Ignorable_Code_Point` is refused too |
| Python booked 03:30 for a 02:30 that the clocks skip | `isoformat` drops the zone | Such a time is sent with its zone, and contradicts itself |

Some input with one meaning was refused, and is now taken: `60.0` minutes, a dated `latest_start` beside a `day`, a trip's file with local times or a byte order mark, and a request key that is not ASCII.
A search finds a load however its accents are encoded. A body that is too long, and the year 9999, are told the true limit.

## Request keys that 9647447a saved

A marker holds a digest of the request as it was read, and a row's marker is named by that. A new reading would miss it, and a new refusal would say that nothing was saved.

- A plan's digest is still of `Reading::Former`. The present reading runs inside the transaction, which only an unused key reaches.
- A batch is read both ways. A row that differs is looked up by its former reading, and keeps that if it has ended. With no key, a row whose misread appointment stands is refused.
- The gateway asks whether a key has been used before it refuses a body that 9647447a took.
- The command line refuses some flags before it sends anything. Under a key it then says "not confirmed".

## Tests

`freight/src/typed/two_meanings.rs` and `freight/src/ops/sheet/tests.rs` have the spellings, and `harborline/tests/federation/misread.rs` has the requests and the repeats. Those repeats first save what 9647447a made of the text, by spelling that out.

## Cost

A batch is parsed twice, and each row that the two readings disagree on takes one more look-up for each week. Making a facility, or a trailer's first run, reads the list of all facilities or of that day's runs.
A JSON body is scanned once more for its numbers. None of this was timed.

## Wrong guesses, and what is left

- To refuse every fraction of over 17 digits looked enough. But `9007199254740993.5` has 17 and is rounded, while C may print a double exactly with more. So the digits are compared.
- Two brokers that make `DC4` and `DC 4` within one block or so both succeeded. To depend on the whole list would make any two new facilities conflict. That seemed to need a new rule for seats, [and did not](names-that-raced.md).
- `2027-01-04T18:00-07:00` is still a time with an offset, and `tomorrow` is still the machine's. Programs that follow the manual send both, as [typed-input.md](typed-input.md) explains. The manual now states the rule for the first.
- A move gives a typed load its type's present length, since the plan allows no other. Only `--help` was wrong.
