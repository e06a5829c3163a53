# Input that was silently misread

**The problem.** Ordinary input got wrong answers with exit code 0. `08:00-09:00` booked 11:00 over HTTP, though the command line refused it. `--doors 1-40` made one door.
`"k1"` and `k1` were two request keys, and the empty string was a key for good. A trailing space in a sheet booked a slot that a rival held. Meanwhile `8:00`, night shifts and
semicolons were refused.

**The cause.** Each edge had its own checks, and the library read a request with the same code as a stored row. That code could be neither tightened nor widened without changing what stored plans mean.

**The design.** Typed text and stored text have separate readers. `freight::typed` turns what was typed into one canonical form, or names both readings and refuses. Only the canonical
form is stored, and `Schedule::new` and `Minute::stored` read stored rows as 882db9df did. `client::RequestKey` and `client::check_bookable` do the same for request keys and for keys.
They are in the libraries, so Python and Rust get them too.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Whose `tomorrow`? | The machine's, in every command. Answers name the date, and a booking warns if the facility's date differs | The facility's: a trailer and a list across facilities have none, which is how there came to be two. Refusing when the dates differ would stop a UTC server for 6 hours a day in Chicago |
| A start with no offset over HTTP | Still refused | Reading it by the plan would let a repeat name another instant after the owner edits the zone |
| `T22:00-06:00`, with no seconds | A range if it would last up to 12 hours, or ends later that day, or follows a space | Requiring seconds would refuse every time that Java's `OffsetDateTime` prints in America. `T16:00-05:00` is therefore still an offset |
| `1-40` | A range, unless the stored plan has a door of that name or it is in quotes. `B2-14` and `A-F` are refused | Always expanding would turn a stored door into forty at the next edit |
| Hours that overlap | Refused | Joining them would silently ignore `fri=06:00-12:00` after `mon-fri=06:00-18:00` |
| A closing time in the repeated hour | Open until its second occurrence | The first would strand appointments that were booked in the second 01:00 |
| Accents in names | A fixed table and the decomposition of two closed Unicode blocks | A transliteration library may change between releases, and keys are made from the result |
| Keys that look alike | Refused in bookings only; a sheet's cells are trimmed | Refusing them in every write would leave stored keys that cannot be updated |
| Quoted request keys that 882db9df stored | The key as typed is read beside the canonical one | Also reading the quoted form of every bare key costs each request a second shard. 882db9df took those for two requests |
| Windows-1252 | `--encoding`, and otherwise a refusal that names the line | Guessing would misread the other single-byte encodings in silence |
| A cell of several lines | Refused only if a line of it has another key in the key's column | Any two lines with commas, as [before](dropped-rows.md), refused every address |

**The cost.** A request that 882db9df saved from text that is now refused, such as a range, is refused as malformed when it is repeated. A JSON body is parsed twice, to find names that are given twice.
