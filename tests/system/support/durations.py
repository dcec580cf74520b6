"""Starts the longest tests first, and marks them `slow`. Those that own most of the machine come last.

durations.txt has their seconds, and --note-durations rewrites it.
"""

from collections import Counter
from pathlib import Path

import pytest

from .cores import SEEN, cores_to_own, mark_if_alone

FILE = Path(__file__).parents[1] / "durations.txt"
SLOW_S = 3


def name_of(nodeid):
    return nodeid.partition("[")[0].partition("@")[0].rpartition("/")[2]


def noted():
    return {name: int(seconds) for seconds, name in map(str.split, FILE.read_text().splitlines())}


def exists(name):
    file, _, test = name.partition("::")
    path = FILE.with_name(file)
    return path.exists() and f"def {test}(" in path.read_text()


@pytest.hookimpl(tryfirst=True)  # Before -m chooses by the marks.
def pytest_collection_modifyitems(config, items):
    seconds = noted()
    for item in items:
        mark_if_alone(item)
        if name_of(item.nodeid) in seconds:
            item.add_marker("slow")
    if hasattr(config, "workerinput"):
        items.sort(key=lambda item: -seconds.get(name_of(item.nodeid), SLOW_S))
        # Cores stand idle while such a test gathers its own, and least so at the end.
        items.sort(key=lambda item: max(cores_to_own(item), SEEN))


def pytest_terminal_summary(config, terminalreporter):
    if not config.option.note_durations:
        return
    taken = {}
    fixtures = Counter()
    for report in terminalreporter.getreports(""):
        fixtures[report.nodeid] += report.duration
    for report in terminalreporter.getreports("passed"):
        seconds = round(report.duration + fixtures[report.nodeid])
        taken[name_of(report.nodeid)] = max(seconds, taken.get(name_of(report.nodeid), 0))
    lines = sorted((name, seconds) for name, seconds in (noted() | taken).items() if exists(name))
    FILE.write_text("".join(f"{seconds} {name}\n" for name, seconds in lines if seconds >= SLOW_S))
