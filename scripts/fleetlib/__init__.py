"""The parts of scripts/fleet. They need only Python's standard library, since test machines may have nothing else."""

import os

HARBORLINE = os.environ.get("HARBORLINE", "target/release/harborline")


class Trouble(Exception):
    """Why this machine cannot go on."""


def harborline(*words):
    return [HARBORLINE, *map(str, words)]


def last_words(log):
    return " ".join(log.read_text(errors="replace").splitlines()[-2:])[:300]
