"""Starts the longest tests first, and marks them `slow`.

durations.txt has their seconds, and --note-durations rewrites it.
"""

from pathlib import Path

import pytest

FILE = Path(__file__).parents[1] / "durations.txt"
SLOW_S = 3


def name_of(nodeid):
    return nodeid.partition("[")[0].partition("@")[0].rpartition("/")[2]


def noted():
    return {name: int(seconds) for seconds, name in map(str.split, FILE.read_text().splitlines())}


@pytest.hookimpl(tryfirst=True)  # Before -m chooses by the marks.
def pytest_collection_modifyitems(config, items):
    seconds = noted()
    for item in items:
        if name_of(item.nodeid) in seconds:
            item.add_marker("slow")
    if hasattr(config, "workerinput"):
        items.sort(key=lambda item: -seconds.get(name_of(item.nodeid), SLOW_S))


def pytest_terminal_summary(config, terminalreporter):
    if not config.option.note_durations:
        return
    taken = {}
    for report in terminalreporter.getreports("passed"):
        taken[name_of(report.nodeid)] = max(round(report.duration), taken.get(name_of(report.nodeid), 0))
    lines = sorted((noted() | taken).items())
    FILE.write_text("".join(f"{seconds} {name}\n" for name, seconds in lines if seconds >= SLOW_S))
