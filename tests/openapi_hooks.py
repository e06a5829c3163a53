"""Tells schemathesis the one rule for keys that the document can state only in words."""

import re

import schemathesis


@schemathesis.hook
def before_call(context, case, kwargs):
    """A key to book has no invisible or combining character, and no space at the edge of a part."""
    if case.meta.generation.mode.is_positive and isinstance(case.body, dict) and "any_of" in case.body:
        case.body["any_of"] = [[re.sub("[^!-~À-ɏ]", lambda found: chr(97 + ord(found[0]) % 26), key) for key in keys] for keys in case.body["any_of"]]
