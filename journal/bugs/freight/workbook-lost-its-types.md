# A workbook's cells lost their types, and rows were booked as the sheet did not show them

**Found by** a separate test of ordinary inputs, with files from LibreOffice, openpyxl and XlsxWriter, and by an audit of the journal. Each of these exited with 0:

| the sheet | what happened |
| --- | --- |
| `Cancelled` or a door, merged over two rows | it counted for the first row alone |
| a formula that a program saved with no result, or with 0 | a cancelled load was booked, and a stop moved to midnight |
| a start that is the one above plus an hour | 0:00 was booked a day late |
| a start with a day and no time | it was booked at midnight |
| load `1-2`, which had become a date | it was booked as `2027-01-02` |
| a day-first export that a month-first spreadsheet had half converted | a sync moved stops by months |
| hidden rows; load `000048`; a rate of `2450.00` | they were booked; it became `48`; it became `2450` |

An address of three lines also refused a whole workbook for a stray quote. An .xls file was called text in a wrong encoding. And 4 KB of cell styles that shared a font with a long name ended a peer of 4 GB.

**Cause.** A workbook was turned into CSV, so the reader could no longer tell a date from text, or a blank cell from a merged one. The guesses that CSV needs then ran on cells that were certain. The library copies a font into every style before any bound applied.

**Fix.** `sheet/grid.rs` keeps each cell's type, what it shows and what it holds. The row's one reader asks for a cell by its column's role, and gets a text or a reason that names the cell. `sheet/package.rs` reads what the library hides: formulas, merges and hidden rows. It also bounds the styles before the library sees them. The command line knows a workbook by its first bytes.

| choice | why |
| --- | --- |
| refuse a hidden row | a filter may choose what to send, or only what to look at |
| refuse a start past midnight | its `day` may have been advanced already, or not |
| a load is its shown text only if that has its number's digits | `"L-"0000` was booked as `48` before, so taking `L-0048` would give a synced truck a second door |
| a subset of number formats, written here | the one library for them was at 0.1, and would parse strangers' files in a voter's process. A format outside the subset gives the bare value, or refuses a name |
| keep the bare values too | they name what 0.3.0 stored under request keys |

**Cost.** About 500 lines of freight, and one more pass over the sheet's XML. A synced workbook whose shared or private numbers have a format gets one `edited` revision for each such row.

**Wrong guesses.** Treating 0.3.0's reading as one more former reading needed no new code. But a row that was booked as `000048` would then have been its own former twin, and been refused on the next import. So that reading is used only under a key that 0.3.0 stored.

A separate attempt to break the fix found five more. The library also copies a part's name for each sheet, so the bounds now count every part. An array's formula lies only in its first cell. Minutes by formula are not quite whole. A format can add words to text or to `General`.
The fifth was the fix's own: headings that were merged over two rows looked like a second header.

The same attempt then found five more, and the first three were the fix's own.

| workbook | what happened | now |
| --- | --- | --- |
| two million cells share 30 MB of spaces | blank text was no longer counted, and one request held a gateway's slow lane | it counts |
| one tall row lists three orders | with that column shared, one truck took three doors | the further lines are refused |
| a heading is a formula with no result | its `Status` column was left out | the sheet is refused |
| `h:mm" PM"`, or a negative length of time | 02:00 for 2 PM, and `00:00` | as shown |
| long headings over 10,000 short rows, in a CSV too | 32 MB were charged for 390 MB, and two tokens ended a peer of 4 GB | `weight.rs` charges the headings for each row, which costs one more reading of the table |

A second attempt broke two of those. A further line whose shared cell was blank still took a door, so every further line is now refused. And taking any words after a time refused `08:00 hrs`, and moved a synced stop whose format ended in `Z`. Only `AM` and `PM` are now taken.

**Tests.** `tests/test_workbooks.py`, and `a_number_is_shown_by_its_format`.
