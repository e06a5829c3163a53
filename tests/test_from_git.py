"""The program that `cargo xtask test` has had `cargo install` build from a git URL."""

import subprocess
from pathlib import Path

from conftest import PROGRAM


def test_the_program_that_cargo_installs_from_git_runs_the_demo(tmp_path):
    program = Path(PROGRAM).parents[1] / "tested/installed/bin/harborline"
    assert "their files are gone" in subprocess.check_output([program, "demo"], cwd=tmp_path, env={}, text=True)
