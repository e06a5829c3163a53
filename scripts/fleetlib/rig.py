"""A new federation on this machine, and checked runs of traces against it."""

import argparse
import contextlib
import json
import random
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NoReturn

from . import HARBORLINE, Trouble, check, federation

Figures = dict[str, Any]


def parser_with_rig_flags(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--driver", default=HARBORLINE, help="makes, offers and checks the load [default: %(default)s]")
    parser.add_argument("--program", help="runs the peers [default: the driver]")
    parser.add_argument("--peers", type=int, default=4, help="each of a broker of its own [default: %(default)s]")
    parser.add_argument("--cores", help="for the peers, as taskset takes them [default: all]")
    parser.add_argument("--load-cores", help="for the driver [default: --cores]")
    parser.add_argument("--seed", type=int, default=random.randrange(100_000), help="[default: new each time]")
    parser.add_argument("--dev-flags", default="", help="more flags for `dev`, as in --dev-flags='--liars 10'")
    return parser


def pinned(cores: str | None, *words: object) -> list[str]:
    return [*(["taskset", "-c", cores] if cores else []), *map(str, words)]


class Rig:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.program = args, args.program or args.driver
        self.federation, self.trace, self.history = folder / "federation", folder / "trace", folder / "history"

    def driver(self, *words: object, is_plain: bool = False) -> list[str]:
        """Plain bookings use the client library, which must speak the peers' own protocol."""
        return pinned(self.args.load_cores or self.args.cores, self.program if is_plain else self.args.driver, *words)

    def bench(self, on_start: Callable[[int], None], on_end: Callable[[int], None], is_plain: bool = False) -> Figures:
        """Runs the trace, and returns bench's report with the check's verdict as `ok`.

        The hooks get bench's process id, after setting up and before reading back.
        """
        files = ["--dir", self.federation, "--trace", self.trace, "--history", self.history]
        words, line = self.driver("bench", *files, is_plain=is_plain), ""
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
            try:
                for line in bench.stdout or ():
                    if line.startswith("Set up."):
                        on_start(bench.pid)
                    elif line.startswith("The load has ended."):
                        on_end(bench.pid)
                    elif line.startswith(("The first", "The read-back")):
                        print(line[:400].strip(), file=sys.stderr)
            except BaseException:
                bench.kill()
                raise
        if bench.returncode:
            raise Trouble(f"bench failed: {line.strip()}")

        verdict = check.verdict_of(self.driver("check", self.trace, self.history, is_plain=is_plain))
        if not verdict["ok"]:
            kept = tempfile.mkdtemp(prefix="appointments-failed-")
            for path in self.trace, self.history:
                shutil.copy(path, kept)
            print(*verdict["complaints"], f"The trace and the history are in {kept}", sep="\n", file=sys.stderr)
        return {**json.loads(line), "ok": verdict["ok"]}


@contextlib.contextmanager
def new_rig(args: argparse.Namespace) -> Iterator[Rig]:
    with tempfile.TemporaryDirectory(prefix="appointments-") as name:
        folder = Path(name)
        rig = Rig(args, folder)
        flags = ["--dir", rig.federation, "--peers", args.peers, "--brokers", args.peers]
        federation.launch(folder, pinned(args.cores, rig.program, "dev", *flags, *shlex.split(args.dev_flags)))
        try:
            federation.await_ready(folder, 600)
            yield rig
        finally:
            federation.stop(folder)


def exit_with(measure: Callable[[], bool]) -> NoReturn:
    """Exits with 0 if `measure` says that every history passed. SIGTERM unwinds it, so no peer is left running."""

    def unwind(*_: object) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        raise Trouble("stopped by a signal")

    signal.signal(signal.SIGTERM, unwind)
    try:
        sys.exit(0 if measure() else 1)
    except (Trouble, OSError, subprocess.CalledProcessError) as trouble:
        sys.exit(f"{Path(sys.argv[0]).name}: {trouble}")
