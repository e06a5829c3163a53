"""What `cargo xtask dist --tested` has made, unpacked and run away from the source."""

import json
import plistlib
import re
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

from conftest import PROGRAM

PACKAGES = Path(PROGRAM).parents[1] / "tested/packages"
LAST_RELEASE = "0.1.0"


def run(*words, folder):
    return subprocess.check_output(words, cwd=folder, env={"PATH": "/usr/bin:/bin"}, text=True)


def package(ending):
    (found,) = PACKAGES.glob(f"harborline*{ending}")
    return found


def test_every_package_has_its_checksum():
    checked = run("sha256sum", "--check", "SHA256SUMS", folder=PACKAGES).splitlines()
    assert set(checked) == {f"{package(ending).name}: OK" for ending in [".tar.gz", ".deb", ".zip", ".whl"]}


def test_the_linux_archive_runs_the_demo_and_the_debian_package_has_the_same_program(tmp_path):
    run("tar", "--extract", "--strip-components=1", "--file", package(".tar.gz"), folder=tmp_path)
    assert "their files are gone" in run("./harborline", "demo", folder=tmp_path)
    assert (tmp_path / "docs/guide/install.md").exists()
    assert "Tokio Contributors" in (tmp_path / "THIRD-PARTY.txt").read_text()

    run("dpkg-deb", "--extract", package(".deb"), "root", folder=tmp_path)
    run("cmp", "harborline", "root/usr/bin/harborline", folder=tmp_path)
    version = run("root/usr/bin/harborline", "--version", folder=tmp_path).split()[1]
    fields = run("dpkg-deb", "--field", package(".deb"), folder=tmp_path)
    assert f"Version: {version}\n" in fields
    assert "Depends: libc6 (>= " in fields


def test_the_debian_package_replaces_the_last_release_and_has_what_the_policy_asks(tmp_path):
    version = run("dpkg-deb", "--field", package(".deb"), "Version", folder=tmp_path).strip()
    run("dpkg", "--compare-versions", version, "gt", LAST_RELEASE, folder=tmp_path)
    assert package(".whl").name.startswith(f"harborline-{version}-")
    assert json.loads((Path(__file__).parents[1] / "clients/typescript/package.json").read_text())["version"] == version
    assert re.fullmatch(r"[^<]+ <\S+@\S+>\n", run("dpkg-deb", "--field", package(".deb"), "Maintainer", folder=tmp_path))
    run("dpkg-deb", "--extract", package(".deb"), "root", folder=tmp_path)
    assert "Permission is hereby granted" in (tmp_path / "root/usr/share/doc/harborline/copyright").read_text()


def test_the_windows_program_needs_no_library_of_its_compilers(tmp_path):
    zipfile.ZipFile(package(".zip")).extractall(tmp_path)
    headers = run("x86_64-w64-mingw32-objdump", "--private-headers", "harborline.exe", folder=tmp_path)
    libraries = re.findall(r"dll name: (\S+)", headers.lower())
    assert "kernel32.dll" in libraries
    assert [name for name in libraries if name.startswith(("lib", "std"))] == []


def test_the_wheel_installs_without_an_index_or_cargo(tmp_path):
    run(sys.executable, "-m", "venv", "own", folder=tmp_path)
    run("own/bin/pip", "install", "--no-index", package(".whl"), folder=tmp_path)
    found = run("own/bin/python", "-c", "import harborline._core as core; print(core.__file__)", folder=tmp_path)
    assert found.startswith(str(tmp_path))


def test_launchd_can_read_the_file_that_service_prints(tmp_path):
    peer = tmp_path / "Zoë & <Bo>"
    run(PROGRAM, "card", "acme", "--root", "acme.root", "--dir", peer, "--listen", "127.0.0.1:7401", folder=tmp_path)
    job = plistlib.loads(run(PROGRAM, "service", "--for", "launchd", "--dir", peer, folder=tmp_path).encode())
    assert job["ProgramArguments"] == [str(Path(PROGRAM).resolve()), "peer", "--dir", str(peer)]
    assert (job["KeepAlive"], job["Umask"]) == ({"SuccessfulExit": False}, 0o077)


def test_service_refuses_a_program_that_systemd_would_not_start_and_takes_such_a_folder(tmp_path):
    folder = tmp_path / "o'brien"
    run(PROGRAM, "card", "acme", "--root", "acme.root", "--dir", folder, "--listen", "127.0.0.1:7401", folder=tmp_path)
    assert f'--dir "{folder}"' in run(PROGRAM, "service", "--for", "systemd", "--dir", folder, folder=tmp_path)
    words = [shutil.copy(PROGRAM, folder), "service", "--for", "systemd", "--dir", folder]
    ran = subprocess.run(words, capture_output=True, text=True, check=False)
    assert (ran.returncode, ran.stdout) == (1, "")
    assert "systemd would misread" in ran.stderr
