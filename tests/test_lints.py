"""The linter and the type checker, on all Python but the older files that ruff.toml names."""

import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# test_python.py checks the package's types as it is installed.
UNTYPED = [ROOT / "tests", ROOT / "clients"]


def run(*words):
    ran = subprocess.run([sys.executable, "-m", *words], cwd=ROOT, capture_output=True, text=True, check=False)
    assert ran.returncode == 0, ran.stdout + ran.stderr
    return ran.stdout


def test_new_python_passes_the_linter():
    run("ruff", "check", "--no-cache")


def test_new_source_passes_the_type_checker(tmp_path):
    files = [Path(line) for line in run("ruff", "check", "--no-cache", "--show-files").splitlines()]
    assert Path(__file__).resolve() in files
    for file in files:
        if file.suffix != ".toml" and not any(file.is_relative_to(folder) for folder in UNTYPED):
            strictness = ["--disallow-untyped-defs", "--follow-imports=silent", "--ignore-missing-imports"]
            run("mypy", "--cache-dir", tmp_path, *strictness, file)
