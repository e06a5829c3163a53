"""What a record shows: the log as it was read back at the end, the requests, and who knew which height when."""

import bisect
import collections
import json
from dataclasses import dataclass, field
from urllib.parse import parse_qsl

Write = collections.namedtuple("Write", "place value writer id")  # A place is (height, index)
NEVER = Write((None, None), None, None, None)
SAVED = ("booked", "done")


def end_of(height):
    return (height + 1, -1)


def folder_of(key):
    return key.rsplit("/", 1)[0] + "/"


@dataclass(eq=False)
class Commit:
    place: tuple
    id: str
    writer: str
    writes: dict = field(default_factory=dict)
    request: "Request" = None


class Log:
    """Every key's history. The checker holds these against each other and against every answer, so a false one is found too."""

    def __init__(self, pages, wanted):
        self.writes, self.commits, self.folders = collections.defaultdict(list), {}, collections.defaultdict(set)
        whole, reached = set(), {}
        for after, page in pages:
            key = page["key"]
            if after != reached.get(key):  # A page is missing
                continue
            reached[key] = page.get("next")
            for each in page["writes"]:
                place = (each["height"], each["index"])
                self.writes[key].append(Write(place, each.get("value"), each["writer"], each["id"]))
                self.commits.setdefault(place, Commit(place, each["id"], each["writer"])).writes[key] = each.get("value")
            if page["complete"] and not page.get("next"):
                whole.add(key)
        self.missing = wanted - whole
        for key, writes in self.writes.items():
            writes.sort(key=lambda write: write.place)
            self.folders[folder_of(key)].add(key)
        self.by_id = {commit.id: commit for commit in self.commits.values()}

    def before(self, key, place):
        writes = self.writes.get(key, [])
        n = bisect.bisect_left(writes, place, key=lambda write: write.place)
        return writes[n - 1] if n else NEVER

    def row(self, key, height):
        write = self.before(key, end_of(height))
        return {"key": key, "value": write.value, "writer": write.writer, "written_at": write.place[0]}

    def under(self, path):
        return sorted(self.folders.get(path, [])) if path.endswith("/") else [path]

    def changed(self, path, height, place):
        """The keys under `path` that were written after `height` and before `place`."""
        return [key for key in self.under(path) if (self.before(key, place).place[0] or 0) > height]

    def changes(self, path):
        """What a watch must give: each key's last write in each block, as (height, key)."""
        return sorted({(write.place[0], key) for key in self.under(path) for write in self.writes.get(key, [])})


@dataclass(eq=False)
class Request:
    """One call without a request key, or all of a broker's calls with the same key and body."""

    broker: str
    key: str
    route: str
    body: dict
    calls: list = field(default_factory=list)
    effects: list = field(default_factory=list)

    @property
    def choices(self):
        return self.body.get("any_of", [])

    @property
    def gives_up(self):
        return self.body if self.route == "releases" else self.body.get("from") or self.body.get("replaces") or {"keys": [], "value": None}

    @property
    def value(self):
        return self.body["from"]["value"] if self.route == "moves" else self.body.get("value")

    @property
    def keys(self):
        return {*sum(self.choices, []), *self.gives_up["keys"], *self.body.get("writes", {}), *self.body.get("also", {})}

    def held(self, log, place):
        """Those keys of the booking that it gives up that are still its broker's. A rival may have booked with the same words."""
        return [key for key in self.gives_up["keys"] if log.before(key, place)[1:3] == (self.gives_up["value"], self.broker)]

    def is_gone(self, log, place):
        """A release needs some part of the booking, and a move all of it."""
        held = self.held(log, place)
        return not held if self.route == "releases" else held != self.gives_up["keys"]

    def is_lengthened(self, log, place):
        """Whether the booking that this moves or replaces was last written again with a further key, which is still as that left it."""
        keys = self.gives_up["keys"]
        if self.route == "releases" or not keys or (own := log.before(keys[0], place)).place not in log.commits:
            return False
        others = log.commits[own.place].writes.keys() - set(keys)
        return log.before(keys[0], own.place).value == own.value and any(log.before(key, place) == own for key in others)

    def is_free(self, log, choice, place):
        """A booking's own keys do not stand in the way of its move."""
        own = self.held(log, place) if self.gives_up["value"] == self.value else []
        return all(log.before(key, place).value is None or key in own for key in choice)

    def writes(self, log, choice, place):
        """What the request must write if it commits at `place` with this choice."""
        if self.route == "transactions":
            return self.body["writes"]
        freed = dict.fromkeys(self.held(log, place))
        return freed | {key: self.value for key in choice} | self.body.get("also", {})

    def could_make(self, commit):
        if self.route == "transactions":
            return commit.writes.items() <= self.body["writes"].items()
        return commit.writes.keys() <= self.keys and (self.choice_made(commit) is not None or self.route == "releases" and not any(commit.writes.values()))

    def choice_made(self, commit):
        booked = {key for key, value in commit.writes.items() if value == self.value}
        return next((n for n, choice in enumerate(self.choices) if booked == set(choice)), None)


def result(call):
    return call["answer"].get("result")


def is_undecided(call):
    if "exit" in call:
        return call["exit"] in (4, None)
    return call["sent"] and (call["status"] is None or result(call) == "unknown")


def says_not_saved(call):
    return call["sent"] and not is_undecided(call) and result(call) not in SAVED


def take_apart(call):
    path, _, query = call["path"].partition("?")
    _, _, call["route"], *name = path.split("/", 3)
    call["name"] = "".join(name)
    call["query"] = {word: text if word == "fresh" or word == "after" and call["route"] == "folders" else int(text) for word, text in parse_qsl(query)}


def requests_of(calls):
    requests = {}
    for call in calls:
        if call["body"] and call["sent"]:
            name = (call["broker"], call["key"], json.dumps(call["body"], sort_keys=True)) if call["key"] else call["n"]
            call["request"] = requests.setdefault(name, Request(call["broker"], call["key"], call["route"], call["body"]))
            call["request"].calls.append(call)
    return list(requests.values())


class Heights:
    """The greatest height that some set of answers had given by each moment."""

    def __init__(self):
        self.times, self.heights, self.calls = [], [], []

    def add(self, call, height):
        if not self.heights or height > self.heights[-1]:
            self.times.append(call["at"]), self.heights.append(height), self.calls.append(call)

    def by(self, time):
        n = bisect.bisect_left(self.times, time)
        return self.heights[n - 1] if n else 0

    def source(self, time):
        return self.calls[bisect.bisect_left(self.times, time) - 1]

    def reached(self, height):
        n = bisect.bisect_left(self.heights, height)
        return self.times[n] if n < len(self.times) else float("inf")


def overlap(spans, began, ended):
    return sum(max(0, min(ended, to) - max(began, since)) for since, to in spans)
