"""A sheet's row books what it shows, or is refused by name. b0 owns each dock, and b1 books."""

import base64
import io
import zipfile
from datetime import date, datetime, time, timedelta

import openpyxl
import pytest
from openpyxl.worksheet.formula import ArrayFormula
from test_sheets import DAY, ask, batch, command, results, visits

ON = date.fromisoformat(DAY)
HEADER = ["facility", "day", "start", "minutes", "load", "stop", "status", "door", "Note"]


class Book:
    """A workbook for one dock, whose rows are as HEADER says."""

    def __init__(self, federation, dock):
        self.federation, self.dock, self.book = federation, dock, openpyxl.Workbook()
        self.sheet = self.book.active
        self.sheet.append(HEADER)

    def row(self, load, **cells):
        usual = {"facility": self.dock, "day": ON, "start": time(8), "minutes": 60, "stop": "PU", "status": "New"}
        self.sheet.append([(usual | {"load": load} | cells).get(name) for name in HEADER])

    def bytes(self, changes=()):
        """Each of `changes` replaces some text in the file's XML."""
        self.book.save(saved := io.BytesIO())
        with zipfile.ZipFile(saved) as old, zipfile.ZipFile(file := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as new:
            parts = {name: old.read(name).decode().replace("<v></v>", "<v />") for name in old.namelist()}
            for before, after in changes:
                assert any(before in text for text in parts.values()), before
                parts = {name: text.replace(before, after) for name, text in parts.items()}
            for name, text in parts.items():
                new.writestr(name, text)
        return file.getvalue()

    def send(self, changes=(), key=None, **more):
        body = {"xlsx": base64.b64encode(self.bytes(changes)).decode(), **more}
        return ask(self.federation, "POST /v1/appointment-batches", body, key)

    def booked(self, *fields):
        return sorted(tuple(visit[field] for field in fields) for visit in visits(self.federation, self.dock))


@pytest.fixture
def book(federation, dock):
    federation.add_facility("b0", dock, hours={"mon": ["00:00", "24:00"], "tue": ["00:00", "24:00"]})
    return Book(federation, dock)


def refusals(answer):
    return [row["message"] if row["result"] == "invalid" else row["result"] for row in answer["rows"]]


def test_a_merged_cell_counts_for_each_of_its_rows(book):
    book.row(book.dock, door=3)
    book.row(book.dock, stop="DEL", start=time(14), facility=None, day=None, status=None)
    for cells in ["A2:A3", "B2:B3", "G2:G3", "H2:H3"]:
        book.sheet.merge_cells(cells)
    assert results(book.send(sync=True)) == ["booked", "booked"]
    assert book.booked("door") == [("3",), ("3",)]
    book.sheet["G2"] = "Cancelled"
    assert results(book.send(sync=True)) == ["done", "done"]


def test_a_tall_row_is_one_row_and_a_cell_across_two_fields_is_refused(book):
    book.row("L1")
    book.sheet.append([])
    for column in "ABCDEFG":
        book.sheet.merge_cells(f"{column}2:{column}3")
    book.row("L2")
    book.sheet.merge_cells("G4:H4")
    first, second = refusals(book.send())
    assert first == "booked" and "cell H4 is merged" in second


@pytest.mark.parametrize("saved", ["<v />", "<v>0</v>"])
def test_a_formula_that_was_never_calculated_is_refused(book, saved):
    book.row("L1", status='=IF(D2>0,"Cancelled","New")')
    book.row("L2", start="=C2+TIME(1,0,0)")
    book.sheet["C3"].number_format = "h:mm"
    book.row("L3", Note="=D2*2")
    book.row("L4", minutes="=D2+1")
    answers = refusals(book.send([("D2+1</f><v />", "D2+1</f><v>90</v>"), ("<v />", saved)]))
    assert "cell G2 is a formula that was never calculated" in answers[0] and "cell C3 is a formula" in answers[1]
    assert book.booked("load", "minutes") == [("L3", 60), ("L4", 90)]


def test_no_cell_of_an_array_that_was_never_calculated_is_taken(book):
    book.row("L1", door=ArrayFormula("H2:H3", "=ROW(H2:H3)"))
    book.row("L2")
    assert [f"cell H{row} is a formula" in it for row, it in zip((2, 3), refusals(book.send()), strict=True)] == [True] * 2


def test_a_tall_header_is_one_header(book):
    book.sheet["I2"] = "(lbs)"
    for column in "ABCDEFGH":
        book.sheet.merge_cells(f"{column}1:{column}2")
    book.row("L1", minutes=59.9999999860302)
    assert results(book.send()) == ["booked"] and book.booked("minutes") == [(60,)]


def test_a_format_that_adds_words_counts(book):
    for load, style in [(123, '"PU-"General'), ("123", '"DEL-"@'), ("L1", "@")]:
        book.row(load, Note=900)
        book.sheet.cell(book.sheet.max_row, 5).number_format = style
        book.sheet.cell(book.sheet.max_row, 9).number_format = 'General" lbs"'
    assert ["shows another name" in it for it in refusals(book.send(share=["Note"]))] == [True, True, False]
    assert book.booked("details") == [({"Note": "900 lbs"},)]


def test_a_time_is_read_with_the_words_and_the_sign_that_it_shows(book):
    book.row("L1", start=time(2), Note=-1.5 / 24)
    book.sheet["C2"].number_format = 'h:mm" PM"'
    book.sheet["I2"].number_format = "[h]:mm"
    assert results(book.send(share=["Note"])) == ["booked"]
    [(start, details)] = book.booked("start", "details")
    assert (start[11:16], details) == ("14:00", {"Note": "-01:30"})


def test_other_words_in_a_starts_format_do_not_change_it(book):
    for load, style in [("L1", 'hh:mm" hrs"'), ("L2", 'yyyy-mm-dd"T"hh:mm:ss"Z"')]:
        book.row(load, start=datetime.combine(ON, time(8)))
        book.sheet.cell(book.sheet.max_row, 3).number_format = style
    assert results(book.send()) == ["booked", "booked"]
    assert [start[11:16] for (start,) in book.booked("start")] == ["08:00", "08:00"]


def test_a_tall_row_with_a_list_in_it_takes_one_door(book):
    book.row("L1", Note="PO 1")
    book.sheet["I3"], book.sheet["A4"] = "PO 2", book.dock
    for column in "BCDEFG":
        book.sheet.merge_cells(f"{column}2:{column}4")
    book.sheet.merge_cells("A2:A3")
    first, *others = refusals(book.send(share=["Note"]))
    assert first == "booked" and ["is a further line" in it for it in others] == [True, True]
    assert book.booked("load") == [("L1",)]


def test_a_heading_that_was_never_calculated_refuses_the_sheet(book):
    book.row("L1", status="Rejected")
    book.sheet["G1"] = "=Labels!A1"
    assert "heading of column 7 is a formula" in book.send().get("error", "")


def test_blank_text_counts_towards_a_sheets_size(book):
    for nth in range(40):
        book.row(f"L{nth}", Note="blank")
    assert "MiB of text" in book.send([(">blank<", ' xml:space="preserve">' + " " * 1_000_000 + "<")]).get("error", "")


@pytest.mark.parametrize("choices", [({}, {"private": ["Note"]}), ({"private": ["Note"]}, {})])
def test_a_keyed_row_keeps_its_result_though_one_choice_of_columns_refuses_it(book, choices):
    key = f"first with {len(choices[0])} private"
    book.row(f"L1 {key}", Note=5)
    book.row(f"L2 {key}", Note="=1+1")
    first, again = (results(book.send(key=key, **choice)) for choice in choices)
    assert first == ["booked", "invalid" if choices[0] else "booked"]
    assert again == [result.replace("booked", "already") for result in first]


def test_a_time_that_has_passed_midnight_is_not_booked_on_a_guess(book):
    for load, hours, style in [("L1", 23, "h:mm"), ("L2", 24, "h:mm"), ("L3", 25, "h:mm"), ("L4", 25, "[h]:mm")]:
        book.row(load, start=hours / 24, Note=timedelta(hours=50))
        book.sheet.cell(book.sheet.max_row, 3).number_format = style
    first, *others = refusals(book.send(share=["Note"]))
    assert first == "booked" and all("has passed midnight" in it for it in others), others
    assert book.booked("load", "details") == [("L1", {"Note": "50:00"})]


def test_a_start_is_at_midnight_only_if_it_shows_that(book):
    book.row("L1", day=None, start=datetime.combine(ON, time(8)))
    book.row("L2", day=None, start=ON)
    book.row("L3", day=None, start=datetime.combine(ON, time(0)))
    assert results(book.send()) == ["booked", "invalid", "booked"]


@pytest.mark.parametrize("error", ["#N/A", "#SPILL!", "#NV", "Err:502", "2-Jan"])
def test_a_stop_that_a_spreadsheet_has_destroyed_changes_nothing(federation, error):
    federation.add_facility("b0", dock := f"destroyed-{error.encode().hex()}")
    sheet = "facility,day,start,minutes,load,stop,status\n" + "".join(
        f"{dock},{DAY},8:00,60,{dock}{nth},@,{status}\n" for nth, status in enumerate(["New", "Open"])
    )
    assert results(batch(federation, sheet.replace("@", "DEL"), sync=True)) == ["booked", "booked"]
    answers = refusals(batch(federation, sheet.replace("@", error).replace("Open", "Cancelled"), sync=True))
    assert all("has turned its stop into" in it for it in answers) and len(visits(federation, dock)) == 2


def test_a_load_is_the_name_that_its_cell_shows(book):
    loads = [(48, "000000"), (77, "0.00"), (date(2100, 1, 2), "d-mmm"), (12000, "0.00E+00"), (1.5, "0.00")]
    for load, style in loads:
        book.row(load, Note=2450)
        book.sheet.cell(book.sheet.max_row, 5).number_format = style
        book.sheet.cell(book.sheet.max_row, 9).number_format = "0.00"
    answers = refusals(book.send(share=["Note"]))
    assert [f"its cell E{row}" in answers[row - 2] for row in (4, 5, 6)] == [True] * 3, answers
    assert book.booked("load", "details") == [("000048", {"Note": "2450.00"}), ("77", {"Note": "2450.00"})]
    assert results(book.send(share=["Note"]))[:2] == ["already", "already"]


def test_a_hidden_row_is_neither_booked_nor_dropped(book):
    book.row("L1")
    book.row("L2")
    book.sheet.row_dimensions[3].hidden = True
    first, second = refusals(book.send())
    assert first == "booked" and "hidden or filtered out" in second


def test_dates_that_a_spreadsheet_has_half_converted_change_nothing(book):
    for nth, day in enumerate([date(2100, 2, 1), date(2100, 3, 1), "13/01/2100"]):
        book.row(f"L{nth}", day=day)
    assert "swaps days and months" in book.send(date_order="dmy").get("error", "")


def test_an_order_that_scatters_a_weeks_dates_over_months_is_doubted(federation, dock):
    federation.add_facility("b0", dock)
    sheet = "facility,day,start,minutes,load\n" + "".join(
        f"{dock},0{day}/01/2100,8:00,60,L{day}\n" for day in (4, 5, 6)
    )
    assert all("one day of several months" in it for it in refusals(batch(federation, sheet, date_order="mdy")))
    assert results(batch(federation, sheet, date_order="dmy")) == ["booked"] * 3


def test_a_cell_of_several_lines_is_one_cell(book):
    for row in book.sheet.iter_rows(max_row=1):
        row[1].value, row[8].value = "Driver\nName", "day"
    book.row("L1", day="Example Foods\n12 Sample Road\nAnytown, IL 60431", Note=ON)
    assert results(book.send(share=["Driver Name"])) == ["booked"]
    assert book.booked("details") == [({"Driver\nName": "Example Foods\n12 Sample Road\nAnytown, IL 60431"},)]


def test_a_workbooks_styles_and_sheets_cannot_fill_memory(book):
    book.row("L1")
    changes = [("Calibri", "F" * 10_000), ("</cellXfs>", '<xf fontId="0"/>' * 64_000 + "</cellXfs>")]
    assert "too many cell styles" in book.send(changes).get("error", "")
    assert results(book.send(changes[1:])) == ["booked"]
    sheets = '<sheet name="Again" sheetId="2" r:id="rId1"/>' * 2000
    changes = [("</sheets>", sheets + "</sheets>"), ("/xl/worksheets/sheet1.xml", "s" * 50_000)]
    assert "too many cell styles, sheets" in book.send(changes).get("error", "")
    book.sheet["XFD9"] = "stray"
    assert "cell XFD9" in book.send()["error"]


def test_a_file_is_a_workbook_by_its_bytes(book, tmp_path):
    book.row("L1")
    text = f"facility\tday\tstart\tminutes\tload\n{book.dock}\t{DAY}\t9:00\t60\tL2\n".encode()
    old = bytes.fromhex("d0cf11e0a1b11ae1").ljust(512, b"\0")
    for content, code, words in [(book.bytes(), 0, ""), (text, 0, ""), (old, 1, "Save it as .xlsx")]:
        (file := tmp_path / "export.xls").write_bytes(content)
        done = command(book.federation, "appointment", "import", file)
        assert (done.returncode, words in done.stderr) == (code, True), done.stderr


def row_with(federation, dock, columns, cells, start="8:00", **more):
    sheet = f"facility,day,start,load,stop,{columns}\n{dock},{DAY},{start},{dock},1,{cells}\n"
    return refusals(batch(federation, sheet, **more))[0]


def test_an_end_with_a_pm_does_not_make_a_start_with_none_early(federation, book):
    assert "may lack an AM or a PM" in row_with(federation, book.dock, "End", "3:00 PM", "2:00")
    assert row_with(federation, book.dock, "End", "3:00 PM", "2:00 PM") == "booked"


def test_a_cell_that_speaks_for_itself_counts_under_any_heading(federation, book):
    for heading, cell in [("Disposition", "Cancelled"), ("Zona horaria", "Asia/Tokyo")]:
        assert f"its column `{heading}`" in row_with(federation, book.dock, f"minutes,{heading}", f"60,{cell}")
    assert row_with(federation, book.dock, "minutes,Zona horaria,Ruta", "60,America/Chicago,ORD/DFW") == "booked"


def test_a_row_that_contradicts_itself_does_not_cancel(federation, book):
    def sync(columns, cells):
        return row_with(federation, book.dock, f"minutes,Status,{columns}", f"60,{cells}", sync=True)

    assert sync("Cancelled", "Rescheduled,No") == "booked"
    assert "`Status`" in sync("Cancelled", "Cancelled,No") and len(book.booked()) == 1
    assert "--ignore" not in row_with(federation, book.dock, "minutes,Status", "60,On hold", "9:00", sync=True)
    assert sync("Deleted", "Cancelled,No") == "done"


def test_a_column_that_the_owner_must_read_cannot_be_private(federation, book):
    sheet = f"facility,day,start,minutes,PO\n{book.dock},{DAY},8:00,60,PO-77123\n"
    (refusal,) = refusals(batch(federation, sheet, columns={"load": "PO"}, private=["PO"]))
    assert "`PO` cannot be private" in refusal and book.booked() == []


def test_a_databases_export_is_read_under_its_printed_title(federation, book):
    sheet = (
        f"Printed,1/2/2100 8:00,Page 1\nfacility,start,load,day,minutes\n{book.dock},12/30/1899 9:30:00,L1,1/4/2100,60"
    )
    assert results(batch(federation, sheet, date_order="mdy")) == ["booked"]
    assert book.booked("start") == [(f"{DAY}T09:30:00-06:00",)]
