"""Tells schemathesis the rules that the document can state only in words."""

import re
import uuid

import jsonschema_rs
import schemathesis

SHEET = "facility,start,minutes,load,share,ignore\nORD-17,2100-01-04 08:00,60,L1,a,b\n"


@schemathesis.hook
def before_call(context, case, kwargs):
    """A key to book has no invisible or combining character, and no space at the edge of a part."""
    if case.meta.generation.mode.is_positive and isinstance(case.body, dict) and "any_of" in case.body:
        case.body["any_of"] = [[re.sub("[^!-~À-ɏ]", lambda found: chr(97 + ord(found[0]) % 26), key) for key in keys] for keys in case.body["any_of"]]


@schemathesis.hook("before_call")
def keep_rules_between_fields(context, case, kwargs):
    """A list names a day, a load or a state, a report's or a list's days are in order and do not go with one day, `all` does not go with `limit`, and a batch has either rows or a sheet."""
    operation = case.meta.generation.mode.is_positive and case.operation.definition.raw["operationId"]
    if operation in ("list_appointments", "list_visits") and all((case.query or {}).get(name) is None for name in ("day", "load", "state")):
        case.query = (case.query or {}) | {"day": "2100-01-04"}
    if operation in ("list_appointments", "list_visits"):
        days = sorted(case.query.pop(name) for name in ("from", "to") if case.query.get(name) is not None)
        if case.query.get("all") in (True, "true"):
            case.query.pop("limit", None)
        if case.query.get("day") is None:
            case.query |= dict(zip(("from", "to"), days, strict=False))
    if operation in ("report", "report_csv", "appointments_csv", "visits_csv"):
        case.query["to"] = case.query["from"]
    if operation == "book_batch":
        case.body["csv"] = None if case.body.get("appointments") else SHEET
        # These fit only some sheets. test_stops.py covers them.
        for name in ("xlsx", "columns", "date_order", "private", "sync", "give_up_approval", "rebook"):
            case.body.pop(name, None)
        # These lists name columns that the sheet has, and that a booking does not need.
        for names in ("share", "ignore"):
            if case.body.get(names):
                case.body[names] = [names] if case.body["csv"] else []


@schemathesis.hook("before_call")
def evict_from_a_run_that_is_to_come(context: schemathesis.HookContext, case: schemathesis.Case, kwargs: dict) -> None:
    """A past day is refused. 400 years later the calendar is the same."""
    if case.meta.generation.mode.is_positive and case.operation.definition.raw["operationId"] == "evict_space":
        year, rest = case.path_parameters["day"].split("-", 1)
        if int(year) < 2100:
            case.path_parameters["day"] = f"{2400 + int(year) % 400}-{rest}"


@schemathesis.hook("before_call")
def give_a_malformed_batch_a_new_key(context: schemathesis.HookContext, case: schemathesis.Case, kwargs: dict) -> None:
    """A made-up request key may have been used for other rows, and that refusal would hide what becomes of these. Malformed headers stay."""
    if case.meta.generation.mode.is_negative and case.operation.definition.raw["operationId"] == "book_batch":
        malformed = {place.value for place, part in case.meta.components.items() if part.mode.is_negative}
        if "header" not in malformed and "Idempotency-Key" in (case.headers or {}):
            case.headers["Idempotency-Key"] = uuid.uuid4().hex


@schemathesis.check
def malformed_rows_are_invalid(context, response, case):
    if case.meta.generation.mode.is_negative and case.operation.definition.raw["operationId"] == "book_batch" and response.status_code == 200:
        batch = response.json()
        results = [row["result"] for row in batch["rows"]]
        # A made-up row is invalid anyway, so that excuses nothing else in the request.
        document = case.operation.schema.raw_schema | {"$ref": "#/components/schemas/BatchRequest"}
        rest = {name: value for name, value in case.body.items() if name != "appointments" or not isinstance(value, list)}
        assert jsonschema_rs.is_valid(document, rest), "a batch was accepted that is malformed outside its rows"
        # `offset` and `limit` may leave the malformed row for another request.
        is_partial = (rest.get("offset") or rest.get("limit")) and len(results) < batch["total"]
        assert "invalid" in results or is_partial, "a malformed batch was accepted"
