#!/usr/bin/env python3
"""Runs a loaded scenario through a fault, and prints real packets' lateness and loss second by second.

  bench/faults.py --fault 'ssh node2 sudo poweroff -f' -- --cluster lab/cluster.toml --scale 1
  bench/faults.py --victim h2 --fault 'kill -STOP $PID' --undo 'kill -KILL $PID' -- --hosts 4 --scale 0.5
  bench/faults.py --only-read --out RESULT

What follows -- goes to `skein run`. With no --fault, make one yourself once it says that the run has begun.
Packets to or from a lost host's endpoints are left out of the table.
"""

import argparse
import csv
import json
import os
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
LATE_NS = 1_000_000
STEP_NS = 50_000_000
LOSSES = ("host_lost", "no_link", "queue_full")


def process_of(host: str, client: int) -> int:
    for children in Path(f"/proc/{client}/task").glob("*/children"):
        for child in children.read_text().split():
            if host in Path(f"/proc/{child}/cmdline").read_text().split("\0"):
                return int(child)
    sys.exit(f"the client started no host named {host}; --victim needs --hosts")


def wait_for_start(options: argparse.Namespace, client: "subprocess.Popen[bytes]") -> float:
    """Returns the Unix time of run time 0."""
    finder = argparse.ArgumentParser(allow_abbrev=False)
    finder.add_argument("--cluster")
    cluster = finder.parse_known_args(options.run)[0].cluster
    command = [options.skein, "status", "--json", *(["--cluster", cluster] if cluster else [])]
    while client.poll() is None:
        status = json.loads(subprocess.run(command, capture_output=True).stdout or "{}")
        if status.get("running") and status.get("time_ns", 0) > 0:
            return float(time.time() - status["time_ns"] / 1e9)
        time.sleep(0.2)
    sys.exit("the run ended before it was seen to begin")


def run(options: argparse.Namespace) -> None:
    command = [options.skein, "run", options.scenario, "--out", options.out]
    with subprocess.Popen([*command, "--set", f"duration={options.duration}s", *options.run]) as client:
        start = wait_for_start(options, client)
        print(f"The run began at Unix time {start:.2f}.", flush=True)
        victim = {"PID": str(process_of(options.victim, client.pid))} if options.victim else {}
        for step, at in ((options.fault, options.at), (options.undo, options.at + options.lasts)):
            if step:
                time.sleep(max(0, start + at - time.time()))
                print(f"At {time.time() - start:.2f} s: {step}", flush=True)
                subprocess.run(step, shell=True, env={**os.environ, **victim})


class Packets:
    """Those between endpoints that were not lost."""

    def __init__(self, folder: Path, lost: set[str]) -> None:
        self.fates: dict[int, Counter[str]] = defaultdict(Counter)  # By the second in which they were sent.
        self.lateness: dict[int, list[int]] = defaultdict(list)
        self.by_step: dict[int, list[int]] = defaultdict(list)  # By when they were due.
        with (folder / "packets.csv").open(newline="") as file:
            for row in csv.DictReader(file):
                if not row["to"] or row["from"] in lost or row["to"] in lost:
                    continue
                second = int(row["sent_ns"]) // 10**9
                self.fates[second][row["fate"]] += 1
                if row["fate"] == "delivered":
                    late_ns = int(row["released_ns"]) - int(row["due_ns"]) + int(row["slip_ns"] or 0)
                    self.lateness[second].append(late_ns)
                    self.by_step[int(row["due_ns"]) // STEP_NS].append(late_ns)

    def on_time_from(self, after_ns: int) -> int | None:
        """The start of the first half second in each 50 ms of which most packets were on time."""

        def is_good(step: int) -> bool:
            lateness = self.by_step.get(step, [])
            return 2 * sum(late_ns > LATE_NS for late_ns in lateness) < len(lateness)

        for step in range(after_ns // STEP_NS, max(self.by_step, default=0)):
            if all(map(is_good, range(step, step + 10))):
                return max(after_ns, step * STEP_NS)
        return None

    def print_table(self) -> None:
        columns = ("second", "sent", "delivered", "late %", "median ms", "worst ms", *LOSSES)
        print("|", " | ".join(columns), "|\n" + "|---" * len(columns) + "|")
        for second, fates in sorted(self.fates.items()):
            ordered = sorted(self.lateness[second])
            times = ["", "", ""]
            if ordered:
                late = 100 * sum(late_ns > LATE_NS for late_ns in ordered) / len(ordered)
                times = [f"{late:.1f}", f"{ordered[len(ordered) // 2] / 1e6:.2f}", f"{ordered[-1] / 1e6:.1f}"]
            cells = (second, sum(fates.values()), len(ordered), *times, *(fates[fate] for fate in LOSSES))
            print("|", " | ".join(map(str, cells)), "|")


def print_recovery(summary: dict[str, Any], packets: Packets) -> None:
    for host in summary["hosts"]:
        if host["down_at_ns"] is None:
            continue
        reported = host["down_at_ns"]
        print(f"{host['name']} was reported down at {reported / 1e9:.2f} s.")
        taken = [each for each in summary.get("takeovers", []) if each["from"] == host["name"]]
        owners: Counter[str] = Counter()
        for each in taken:
            owners[each["to"]] += each["count"]
        if taken:
            gap = f"{taken[0]['lost_ns'] / 1e9:.2f} to {taken[0]['back_ns'] / 1e9:.2f} s"
            print(f"  Its satellites were out from {gap}, and went to {dict(owners)}.")
        else:
            print("  No satellite of its came back.")
        on_time = packets.on_time_from(reported)
        when = "never" if on_time is None else f"{(on_time - reported) / 1e9:.2f} s after the report"
        print(f"  Packets were on time again: {when}.")
    for move in summary["moves"]:
        print(f"At {move['time_ns'] / 1e9:.1f} s, {move['from']} gave {move['to']} {move['count']}.")
    skipped = summary["synthetic"].get("skipped", 0)
    print(f"Verdict: {summary['verdict']}. Stopped: {summary['stopped']}. Births skipped: {skipped}.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--skein", default=ROOT / "build/skein")
    parser.add_argument("--scenario", default=ROOT / "examples/halyard/halyard.toml")
    parser.add_argument("--out", type=Path, default=ROOT / "out/faults")
    parser.add_argument("--duration", type=int, default=25, help="in seconds")
    parser.add_argument("--fault", help="a shell command")
    parser.add_argument("--at", type=float, default=8, help="the second of run time at which to give it")
    parser.add_argument("--undo", help="another")
    parser.add_argument("--lasts", type=float, default=8, help="the seconds between the two")
    parser.add_argument("--victim", help="with --hosts: the host whose process is $PID in both")
    parser.add_argument("--only-read", action="store_true", help="the result that is in --out already")
    parser.add_argument("run", nargs="*", help="options for skein run")
    options = parser.parse_args()
    if not options.only_read:
        run(options)
    summary = json.loads((options.out / "summary.json").read_text())
    packets = Packets(
        options.out, {each["name"] for host in summary["hosts"] for each in host["endpoints_down"]}
    )
    packets.print_table()
    print_recovery(summary, packets)


if __name__ == "__main__":
    main()
