"""Reads known.txt, and sorts a checker's violations into those that fail a run and those that do not."""

import collections
import re
from pathlib import Path


def issue_of(kind):
    """The known issue that excuses this kind of violation, or this case, if one does."""
    for line in Path(__file__).with_name("known.txt").read_text().splitlines():
        pattern, _, issue = map(str.strip, line.partition("#"))
        if pattern and re.fullmatch(re.escape(pattern).replace(r"\*", ".*"), kind):
            return issue or "unnamed"


def report(violations, unjudged=()):
    """Prints each kind among these pairs of kind and text, and returns the exit code. Kinds that begin as in `unjudged` do not count."""
    kinds, failed = collections.defaultdict(list), 0
    for kind, text in violations:
        kinds[kind].append(text)
    for kind, texts in sorted(kinds.items()):
        if issue := issue_of(kind):
            print(f"known, {len(texts)} times: {kind} ({issue})")
        elif kind.startswith(tuple(unjudged)):
            print(f"not judged, {len(texts)} times: {kind}")
        else:
            print(f"BROKEN, {len(texts)} times: {kind}", *(text[:900] for text in texts[:2]), sep="\n    ")
            failed += len(texts)
    print(f"{failed} violations, and {len(violations) - failed} that are known or not judged")
    return int(failed > 0)
