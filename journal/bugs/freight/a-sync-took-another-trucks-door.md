# A sync cancelled, moved or doubled a door that no row asked it to

**Found by** separate tests of the clients, of freight's rules and of a working week, and by an audit of the journal. Each test is in `tests/test_stops_and_owners.py`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The same sheet, sent again, cancelled a second truck's door | A cancelled row adopted whenever its stop had no appointment, also when it had just cancelled that | A cancellation always writes the stop's row, and a stop that is cancelled adopts nothing | `test_a_cancelled_row_cancels_once` |
| A load's return took and moved its pickup's appointment | The pickup's rows were refused before the others were told what they describe | Refused rows are introduced too. Beside a row that is refused or in doubt, a stop adopts only what it describes. The first fix counted only rows that cannot be read, and a separate test found three more kinds | `test_refused_rows_door_stays` |
| Load `A11` moved and cancelled the truck of `A-11` with no word | They are one load by the rule that finds `98812` for `0098812` | Every answer names the other spelling | `test_another_spelling_of_a_load_is_told` |
| A load that was synced as `0098812` was not found by that number | An adoption kept the dispatcher's `98812` | It takes the row's spelling | `test_an_adoption_is_saved_with_the_rows_spelling` |
| A stop that was renumbered got a second door for the same hour | Other stops' doors were passed over | A row that describes the door of a stop which its sheet lacks is refused. A single call warns | `test_a_renumbered_stop_gets_no_second_door` |
| A cancelled row with a slip in its time was `already`, and its door stood | The error was dropped, since a cancelled row needs no time | It is given, if the stop has no appointment | `test_a_cancelled_row_with_a_slip_is_not_in_step` |

**Cost.** A stop that is cancelled, and is then booked by hand, keeps that booking while its row still says Cancelled. The row names it. A stop's move now looks at its load's other doors, as a booking does.

**A wrong guess.** To take the row's spelling in every edit would also mend earlier adoptions. But `A11` would then rename `A-11`, and nothing would tell of that a second time.
