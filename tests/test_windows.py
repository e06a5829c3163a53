"""The Windows program under Wine, alone and among Linux peers.

Wine keeps files on Linux's file system. So these tests show that the right calls are made, and not what NTFS does.
"""

import json
import os
import re
import shutil
import socket
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path
from xml.etree import ElementTree

import pytest
from conftest import ENVIRONMENT, PROGRAM

BUILT = Path(PROGRAM).parents[1] / "x86_64-pc-windows-gnu/cheap/harborline.exe"
EXE = os.environ.get("HARBORLINE_TEST_WINDOWS_PROGRAM", BUILT)
COPIED = "its folder is a copy"
PLAN = ["--time-zone", "America/Chicago", "--doors", "1,2,3", "--hours", "mon-sun=06:00-18:00"]

# Rust takes its randomness from this function of Windows 10, which Wine 8 lacks.
PROCESS_PRNG = """
#include <windows.h>
#include <ntsecapi.h>
__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE bytes, SIZE_T count) { return RtlGenRandom(bytes, count); }
"""
# Wine's `taskkill` has its victim exit with 0, where that of Windows gives 1.
KILL = """
#include <windows.h>
int main(int count, char **ids) {
    while (*++ids) if (!TerminateProcess(OpenProcess(PROCESS_TERMINATE, 0, atoi(*ids)), 1)) return 1;
}
"""


class Wine:
    def __init__(self, prefix):
        # Without the overrides, a new prefix offers to download Mono and Gecko.
        own = {"WINEPREFIX": str(prefix), "WINEDEBUG": "-all", "WINEDLLOVERRIDES": "mscoree,mshtml,winemenubuilder.exe="}
        self.environment, self.drive = ENVIRONMENT | own | {"LC_ALL": "C.UTF-8"}, prefix / "drive_c"

    def call(self, *words, code=0):
        """What a Windows program prints. Wine's own services would hold a pipe open, so it prints to a file."""
        with tempfile.TemporaryFile("w+") as said:
            ended = self.spawn(words, said).wait()
            said.seek(0)
            text = said.read()
        assert code in (None, ended), text
        return text

    def spawn(self, words, output=None):
        folder = self.drive if self.drive.exists() else None
        streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
        return subprocess.Popen(["wine", *words], env=self.environment, cwd=folder, umask=0o022, **streams)

    def run(self, *words, code=0):
        return self.call(EXE, *words, code=code)

    @contextmanager
    def running(self, *words, folder):
        """A command that stays up, once the peer in its folder serves. It is stopped however the test ends."""
        process = self.spawn([EXE, *words, "--dir", folder])
        try:
            while "is serving" not in self.run("status", "--wait", "10", "--dir", folder, code=None):
                assert process.poll() is None
            yield process
        finally:
            for settings in (self.drive / folder).glob("**/settings.toml"):
                self.run("stop", "--force", "--dir", settings.parent)
            process.kill()
            process.wait()

    def process_id(self, folder):
        return (self.drive / folder / "lock").read_text().strip()

    def kill(self, *folders):
        self.call("kill.exe", *map(self.process_id, folders))

    def log(self, folder):
        return (self.drive / folder / "peer.log").read_text()

    def book(self, folder, facility, door, load, *more, code=0):
        wish = [facility, "tomorrow 08:00", "--minutes", "60", "--door", door, "--load", load]
        return self.run("appointment", "book", *wish, "--dir", folder, *more, code=code)


@pytest.fixture(scope="module")
def wine(tmp_path_factory):
    prefix = tmp_path_factory.mktemp("wine")
    wine = Wine(prefix)
    wine.call("wineboot", "--init")
    for name, source, flags in [("bcryptprimitives.dll", PROCESS_PRNG, ["-shared"]), ("kill.exe", KILL, [])]:
        if not (path := wine.drive / "windows/system32" / name).exists():
            build = ["x86_64-w64-mingw32-gcc", *flags, "-x", "c", "-", "-o", path]
            subprocess.run(build, input=source, text=True, check=True)
    yield wine
    shutil.rmtree(wine.drive / "windows")


def joined(wine, federation, folder, name, *terms):
    with socket.create_server(("127.0.0.1", 0)) as free:
        listen = f"127.0.0.1:{free.getsockname()[1]}"
    code = federation.run("invite", "--broker", "b1", *terms)
    return wine.running("join", code, "--name", name, "--listen", listen, folder=folder)


def test_a_windows_peer_joins_linux_peers_books_is_killed_and_comes_back(wine, federation):
    federation.add_facility("b0", "ORD-17")
    with joined(wine, federation, "ann", "ann", "--voter") as peer:
        first = wine.book("ann", "ORD-17", "1", "L123", "--request-key", "in")
        assert "is in use by process" in wine.run("peer", "--dir", "ann", code=1)
        wine.kill("ann")
        assert peer.wait() != 0
    assert "L123" in federation.run("facility", "day", "ORD-17", "tomorrow", "--broker", "b1")

    with wine.running("peer", folder="ann") as peer:
        again = wine.book("ann", "ORD-17", "1", "L123", "--request-key", "in")
        assert re.search("[0-9a-f]{20}", first)[0] in again
        assert "Not booked" in wine.book("ann", "ORD-17", "1", "L124", code=3)
        wine.book("ann", "ORD-17", "2", "L124")
        assert "MB are free" in wine.run("doctor", "--dir", "ann")
        wine.run("stop", "--dir", "ann")
        assert peer.wait() == 0
    assert '"stopped"' in wine.log("ann")
    assert COPIED not in wine.log("ann")

    # As a backup tool would, this keeps the files' times.
    shutil.copytree(wine.drive / "ann", wine.drive / "restored")
    with wine.running("peer", folder="restored"):
        assert COPIED in wine.log("restored")


def test_a_federation_of_windows_peers_keeps_its_bookings_when_all_are_killed(wine):
    with wine.running("dev", folder="harbor") as dev:
        wine.run("facility", "put", "MDW-2", *PLAN, "--dir", "harbor")
        wine.book("harbor", "MDW-2", "1", "L1")
        peers = [f"harbor/{peer['name']}" for peer in json.loads((wine.drive / "harbor/peers.json").read_text())]
        wine.kill("harbor", *peers)
        dev.wait()
    with wine.running("dev", folder="harbor"):
        assert "Not booked: b0 has" in wine.book("harbor", "MDW-2", "1", "L2", "--broker", "b2", code=3)
        wine.book("harbor", "MDW-2", "2", "L2", "--broker", "b2")
    assert not any(COPIED in wine.log(peer) for peer in peers)


def test_the_demo_runs_on_windows(wine):
    assert "their files are gone" in wine.run("demo")


def test_secrets_are_made_private_and_refused_once_they_are_not(wine):
    """Wine turns an access list into a Unix mode, and a mode into a list. It takes the user's group for the user."""
    wine.run("card", "acme", "--root", "acme.root", "--dir", "firm/acme", "--listen", "127.0.0.1:7401")
    for name in ["acme.root", "firm", "firm/acme", "firm/acme/secrets.toml"]:
        assert (wine.drive / name).stat().st_mode & 0o007 == 0, name
    assert (wine.drive / "firm/acme/never-voted").stat().st_mode & 0o004, "an ordinary file is open to all"
    (wine.drive / "firm/acme/secrets.toml").chmod(0o644)
    assert re.search("other users can open .* run `icacls", wine.run("peer", "--dir", "firm/acme", code=1))


def test_the_scheduled_task_restarts_a_killed_peer_and_leaves_a_stopped_one(wine, federation):
    folder = "Zoë & Bo"
    with joined(wine, federation, folder, "bo"):
        assert "no Unix socket" in wine.run("socket", "gateway.sock", "--dir", folder, code=1)
    task = ElementTree.fromstring(wine.run("service", "--dir", folder).encode("ascii"))
    assert task.findtext(".//{*}Command").endswith('.exe"')
    assert task.findtext(".//{*}Arguments") == f'service --run --dir "C:\\{folder}"'

    with wine.running("service", "--run", folder=folder) as supervisor:
        starts = wine.log(folder).count('"started"')
        wine.kill(folder)
        wine.run("status", "--wait", "100", "--dir", folder)
        assert wine.log(folder).count('"started"') == starts + 1
        wine.run("stop", "--dir", folder)
        assert supervisor.wait() == 0
