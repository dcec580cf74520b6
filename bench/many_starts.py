#!/usr/bin/python3
"""Times the start and the end of runs with many endpoints, and how late their applications begin.

    bench/many_starts.py build/skein 2000:2000 10:1000 --command date

Each size is ENDPOINTS:APPLICATIONS. All applications have one `start`. Use taskset to choose the cores.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

SHELL = '{ name = "s", altitude = "550 km", inclination = "53 deg", planes = 30, per_plane = 30 }'


def scenario(endpoints: int, apps: int, command: str, seconds: float) -> str:
    places = (
        f'{{ name = "e{n}", lat = {n % 80 - 40}, lon = {n * 7 % 360 - 180} }}' for n in range(endpoints)
    )
    jobs = (
        f'{{ on = "e{n % endpoints}", start = "0.2 s", command = {json.dumps(command)} }}'
        for n in range(apps)
    )
    return (
        f'duration = "{seconds} s"\nshells = [{SHELL}]\n'
        f"endpoints = [{', '.join(places)}]\napps = [{', '.join(jobs)}]\n"
    )


def has_process(store: Path) -> bool:
    """Whether the helper that removes a run's endpoints is still at work."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"XDG_DATA_HOME={store}".encode() in (process / "environ").read_bytes().split(b"\0"):
                return True
    return False


def measure(program: str, text: str, seconds: float, folder: Path) -> str:
    (folder / "many.toml").write_text(text)
    store = folder / "store"
    environment = {**os.environ, "XDG_DATA_HOME": str(store)}
    began, started, lines = time.monotonic(), None, []
    with subprocess.Popen(
        [program, "run", folder / "many.toml"],
        env=environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as run:
        for line in run.stdout or ():
            lines.append(line)
            if "has started" in line:
                started = time.monotonic()
    ended = time.monotonic()
    if started is None:
        return "failed: " + "".join(lines[-3:])
    while has_process(store):
        time.sleep(0.1)
    removed = time.monotonic()
    fetch = [program, "fetch", "last", "--out", str(folder / "result")]
    subprocess.run(fetch, env=environment, capture_output=True, check=False)
    summary = json.loads((folder / "result" / "summary.json").read_text())
    late_ms = [app.get("start_late_ns", 0) / 1e6 for app in summary["apps"]] or [0]
    wrong = sum(app["failed"] or app.get("never_started", False) for app in summary["apps"])
    return (
        f"start {started - began:.2f} s, end {ended - started - seconds:.2f} s, "
        f"removal {removed - ended:.1f} s; "
        f"began {statistics.median(late_ms):.1f} ms late, the last {max(late_ms):.1f}; "
        f"{summary['verdict']}, {wrong} did not run"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("sizes", nargs="+")
    parser.add_argument("--command", default="sleep 600")
    parser.add_argument("--seconds", type=float, default=1)
    options = parser.parse_args()
    for size in options.sizes:
        endpoints, apps = map(int, size.split(":"))
        text = scenario(endpoints, apps, options.command, options.seconds)
        with tempfile.TemporaryDirectory() as folder:
            print(f"{size}: {measure(options.program, text, options.seconds, Path(folder))}", flush=True)


if __name__ == "__main__":
    main()
