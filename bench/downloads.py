#!/usr/bin/python3
"""Runs full-rate downloads over the `starlink` preset, with skein and the applications on the same few cores.

    taskset -c 0-3 bench/downloads.py build/skein --flows 4 8 --runs 10

Several programs take turns, seed by seed. `thread us` is the time that skein's forwarding threads had work,
for each real packet, and `cores us` is all that the cores did. Packets include acknowledgements.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from harness import scenario
from harness.table import Table, percent
from harness.trial import environment

START_S = 0.5


class Outcome(NamedTuple):
    verdict: str
    packets: int
    late: int
    error_p99_ns: int
    bytes_down: int
    threads: int
    thread_s: float
    cores_s: float


def downloads(flows: int, seconds: float, congestion_control: str) -> scenario.Scenario:
    """Without `count`, so that older releases can run it."""
    download = "iperf3 --client server-{} --reverse --time 0"
    numbers = range(flows)
    return {
        "duration": f"{START_S + seconds} s",
        "presets": ["starlink-gen1", "starlink"],
        "endpoint": {"congestion_control": congestion_control},
        "gateways": [{"name": "gateway", "lat": 50, "lon": 9}],
        "endpoints": [{"name": f"server-{n}", "gateway": "gateway"} for n in numbers]
        + [{"name": f"user-{n}", "lat": 50, "lon": 8 - n / flows} for n in numbers],
        "apps": [{"on": f"server-{n}", "command": "iperf3 --server"} for n in numbers]
        + [{"on": f"user-{n}", "start": f"{START_S} s", "command": download.format(n)} for n in numbers],
    }


def idle_seconds() -> float:
    """Of this process's cores."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in own) / os.sysconf("SC_CLK_TCK")


def forwarding_threads(process: int) -> int:
    """Of that process and all that it has started."""
    count = 0
    for thread in Path(f"/proc/{process}/task").iterdir():
        count += (thread / "comm").read_text() == "skein-worker\n"
        for child in (thread / "children").read_text().split():
            if Path(f"/proc/{child}/exe").resolve() == Path(f"/proc/{process}/exe").resolve():
                count += forwarding_threads(int(child))
    return count


def bytes_to_users(result: Path) -> int:
    with (result / "packets.csv").open() as file:
        rows = (line.split(",", 11) for line in file)
        return sum(int(row[6]) for row in rows if row[10] == "delivered" and row[2].startswith("user"))


def run(program: Path, file: Path, seconds: float, options: list[str]) -> Outcome:
    with tempfile.TemporaryDirectory() as folder:
        result = Path(folder) / "result"
        with subprocess.Popen(
            [program, "run", file, "--out", result, *options],
            env=environment(Path(folder)),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        ) as client:
            if not any("has started" in line for line in client.stdout or ()):
                raise SystemExit(f"{program} did not start {file}")
            time.sleep(START_S)
            idle_s = idle_seconds()
            time.sleep(seconds / 2)
            threads = forwarding_threads(client.pid)
            time.sleep(seconds / 2)
            cores_s = len(os.sched_getaffinity(0)) * seconds - (idle_seconds() - idle_s)
            client.communicate()
        summary = json.loads((result / "summary.json").read_text())
        real, waits = summary["real"], summary["hosts"][0]["waits"]
        return Outcome(
            "failed" if any(app["failed"] for app in summary["apps"]) else summary["verdict"],
            real["delivered"],
            real["late"],
            real["error_p99_ns"],
            bytes_to_users(result),
            threads,
            threads * waits["mean_load"] * waits["span_ns"] / 1e9,
            cores_s,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--flows", type=int, nargs="+", default=[8])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--congestion-control", default="bbr")
    parser.add_argument("--cores", help="as for skein run")
    given = parser.parse_args()
    options = ["--cores", given.cores] if given.cores else []
    heads = "skein", "flows", "seed", "Mbit/s", "k/s", "threads", "thread us", "cores us", "late    ", "p99 us"
    table = Table(*heads, "verdict")
    with tempfile.TemporaryDirectory() as folder:
        for flows in given.flows:
            settings = downloads(flows, given.seconds, given.congestion_control)
            for seed in range(given.first_seed, given.first_seed + given.runs):
                file = scenario.write({"seed": seed, **settings}, Path(folder) / "downloads.toml")
                for number, program in enumerate(given.programs):
                    got = run(program, file, given.seconds, options)
                    rates = (f"{each / given.seconds:.0f}" for each in (8e-6 * got.bytes_down, got.packets / 1e3))
                    costs = (f"{1e6 * each / got.packets:.1f}" for each in (got.thread_s, got.cores_s))
                    lateness = percent(got.late, got.packets), got.error_p99_ns // 1000
                    table.add(number, flows, seed, *rates, got.threads, *costs, *lateness, got.verdict)


if __name__ == "__main__":
    main()
