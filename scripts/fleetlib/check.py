"""Checks histories where they were made, each machine one slice. The steps are in crates/load/src/check/slices.rs."""

import concurrent.futures
import json
import os
import subprocess
import threading

from . import harborline

FETCHES_AT_ONCE = 6


def step(*words):
    return verdict_of(harborline("check", *words))


def verdict_of(command: list[str]) -> dict:
    ended = subprocess.run(command, capture_output=True, text=True)
    lines = ended.stdout.splitlines() or ["{}"]
    complaints = [line for line in lines if line.startswith("VIOLATION")][:3] + ended.stderr.splitlines()[:1]
    return {"ok": ended.returncode == 0, "complaints": complaints, "counts": json.loads(lines[-1])}


def split(folder, exchange, part, count):
    """Checks what needs no other machine's history, and offers the rest to the `count` slices' machines."""
    verdict = step(folder / "trace", folder / "history", "--part", part, "--split", count, "--into", folder / "split")
    for path in list((folder / "split").glob("*")):
        exchange.publish_file(path)
    return verdict


def replay(folder, exchange, sources, number, count):
    """Replays slice `number` of the histories of the machines at `sources`."""
    # Not every machine starts with the same source.
    sources, writing = sources[number % len(sources) :] + sources[: number % len(sources)], threading.Lock()
    with open(folder / "slice.trace", "wb") as trace, open(folder / "slice.history", "wb") as history:

        def copy(source):
            for kind, file in ("trace", trace), ("history", history):
                lines = exchange.fetch_bytes(source, f"{number}.{kind}")
                with writing:
                    file.write(lines)

        with concurrent.futures.ThreadPoolExecutor(FETCHES_AT_ONCE) as threads:
            list(threads.map(copy, sources))
    doubts = folder / "doubts"
    verdict = step(folder / "slice.trace", folder / "slice.history", "--slice", f"{number}/{count}", "--doubts", doubts)
    return verdict | {"doubts": doubts.read_text() if doubts.exists() else ""}


def conclude(folder, splits, replays):
    """Holds the slices' findings about unknown attempts against each other, and adds up the verdicts."""
    (folder / "all-doubts").write_text("".join(replay["doubts"] for replay in replays))
    steps = [*splits, *replays, step(os.devnull, os.devnull, "--doubts", folder / "all-doubts")]
    total = lambda steps, name: sum(step["counts"].get(name, 0) for step in steps)
    return {
        "ok": all(step["ok"] for step in steps),
        "violations": total(steps, "violations"),
        "ops": total(splits, "ops"),
        "committed": total(replays, "committed"),
        "reads": total(replays, "reads"),
        "complaints": [complaint for step in steps for complaint in step["complaints"]][:10],
    }
