#!/usr/bin/python3
"""Runs the downloads of downloads.py while other programs keep some of the same cores busy.

    taskset -c 0-7 bench/busy_machine.py build/skein --others 0 4 8 16

`floor` is the share that would have been late for one thread that only polls the clock, just before the run.
"""

import argparse
import itertools
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import downloads
from harness import scenario
from harness.table import Table, percent

LATE_NS = 1_000_000


@contextmanager
def busy_programs(count: int) -> Iterator[None]:
    """Each has a session, since the kernel may share cores out by sessions."""
    with ExitStack() as programs:
        for _ in range(count):
            program = subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True)
            programs.enter_context(program)
            programs.callback(program.kill)
        yield


def pollers_late_share(seconds: float) -> str:
    began = last = time.monotonic_ns()
    late_ns = 0
    while last < began + seconds * 1e9:
        now = time.monotonic_ns()
        late_ns += max(now - last - LATE_NS, 0)
        last = now
    return percent(late_ns, last - began)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--others", type=int, nargs="+", default=[0, 4], help="programs that never sleep")
    parser.add_argument("--flows", type=int, default=4)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=5)
    parser.set_defaults(congestion_control="bbr", small_per_s=0, cores=None, set=[], tables=False)
    given = parser.parse_args()
    table = Table("skein", "others", "seed", "floor   ", "late    ", "stolen s", "verdict")
    with tempfile.TemporaryDirectory() as folder:
        for others, seed in itertools.product(given.others, range(1, given.runs + 1)):
            settings = {"seed": seed, **downloads.downloads(given.flows, "tcp", given)}
            file = scenario.write(settings, Path(folder) / "downloads.toml")
            with busy_programs(others):
                floor = pollers_late_share(given.seconds)
                for number, program in enumerate(given.programs):
                    *_, late, _, stolen, verdict = downloads.figures(
                        downloads.run(program, file, given), given.seconds
                    )
                    table.add(number, others, seed, floor, late, stolen, verdict)


if __name__ == "__main__":
    main()
