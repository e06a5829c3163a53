# More input that was silently misread

**Who found it.** A week's trial of 9647447a as a dispatcher would use it, separate tests of the clients and the console, and a reading of this journal.

| how it showed | cause | fix |
| --- | --- | --- |
| `1-5pm` opened at 01:00, and so did `8-12,1-5`, a closure and a window | Each end of a range was read alone | `Clock::check_range` refuses a range that the other half of the day would make shorter |
| `--doors '"Bay 1, North"'` made two doors. `10 through 20` and `7 and 8` each made one | clap split at every comma, and only `to` was known | Lists are split outside quotes. `through` is a range, and `and` is refused |
| `DC4` was made beside a rival's `DC 4` | Folding keeps one space, and stored keys are made from it | A new facility, trailer or door is compared with the existing ones |
| A repeated `--door-type`, or a name twice in `--details`, lost its first value | Both were collected into a map | Door types add up. One JSON parser serves HTTP, flags, files and Python |
| A long fraction was rounded. A detail named `$serde_json::private::RawValue` made its load unreadable | serde_json keeps a double, and reserves that name | That parser refuses both |
| A `DELETE` ignored `replaces` in its body | Only query parameters were held to the OpenAPI document | Bodies are too |
| A key with U+FE0F was booked beside its twin | `escape_debug` passes variation selectors and fillers | Unicode's `Default_Ignorable_Code_Point` is refused too |

Some input with one meaning was refused, and is now taken: a trip's file with local times or a byte order mark, and a request key that is not ASCII.
A search finds a load however its accents are encoded. A body that is too long, and the year 9999, are told the true limit.

## Request keys that 9647447a saved

A marker holds a digest of the request as it was read, and a row's marker is named by that. A new reading would miss it, and a new refusal would say that nothing was saved.

- A plan's digest is still of `Reading::Former`. The present reading runs inside the transaction, which only an unused key reaches.
- The gateway asks whether a key has been used before it refuses a body that 9647447a took. A batch's rows have keys of their own, so a batch is told "unknown".
- The command line refuses some flags before it sends anything. Under a key it then says "not confirmed".

## Tests

`freight/src/typed/two_meanings.rs` has the spellings, and `harborline/tests/federation/misread.rs` has the requests and the repeats. Those repeats first save what 9647447a made of the text, by spelling that out.

## Cost

Making a facility, or a trailer's first run, reads the list of all facilities or of that day's runs.
A JSON body is scanned once more for its numbers. None of this was timed.

## Wrong guesses, and what is left

- To refuse every fraction of over 17 digits looked enough. But `9007199254740993.5` has 17 and is rounded, while C may print a double exactly with more. So the digits are compared.
- Two brokers that make `DC4` and `DC 4` within one block or so both succeed. To depend on the whole list would make any two new facilities conflict. The rule wanted in protocol version 3 is that seats compare a new deed's name without its spaces.
- `2027-01-04T18:00-07:00` is still a time with an offset, and `tomorrow` is still the machine's. Programs that follow the manual send both, as [typed-input.md](typed-input.md) explains. The manual now states the rule for the first.
- A move gives a typed load its type's present length, since the plan allows no other. Only `--help` was wrong.
