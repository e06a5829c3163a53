# A sheet's time zone, door or status was ignored

**Found by** trying sheets as other systems export them. 14:00 in `Asia/Shanghai` was booked as 14:00 in Tokyo, a row with `Door No` got the first free door, and two loads that Excel had rounded were both booked as `7.30042E+11`. No message said so.

**Cause.** A column was either a field, or a detail that meant nothing.

**Fix.** `ops/meaning.rs` knows the headings that bear on a booking. A cell with one meaning is obeyed, and any other refuses its row by the column's name. `ignore` says that such a column means something else.

| choice | why |
| --- | --- |
| refuse the row, and not the sheet | most cells agree with their row, and one cancelled load should not stop 500 others |
| refuse only after the log has been read | a request key of 0.2.0 is owed its first answer. The key stores the refusal in the clear, so the words quote no cell |
| a row that is merely in doubt is `already` if it has a twin | an unknown status in a sheet that 0.2.0 booked does no harm |
| a short name such as `CST` is taken only for the facility's own clocks | it is in Chicago and in Shanghai |

**Also read now:** a day with a time of zeros, a column `Date`, a data frame's index, `1.20E+02` minutes, and door `1.0` or `1` for `01`.
**Still refused:** a row with too few cells, since a cell that is lost in the middle makes the driver the load.

**A wrong guess** was that a list of whole headings would do. A separate attempt to break the fix got past it with one more word, as in `Pickup Time Zone` and `Tender refused`. Now one telling word makes a column suspect, and every word of a status must be known.
A heading with no such word, as in another language, is left out like any other column. The answer names it among those.

**Tests.** The last seven in `ops/sheet/tests.rs`, and `test_a_cancelled_row_books_nothing_and_a_door_is_found`.
