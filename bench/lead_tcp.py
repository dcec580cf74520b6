#!/usr/bin/python3
"""Runs a real TCP transfer and a ping through one, two and three bottlenecks, with a lead and without.

    bench/lead_tcp.py build/skein --seeds 1 2 3 --jobs 6

Each run is in real time, and needs about two cores. A row has the mean over the seeds, and the range.
TCP never does the same twice, so `replay` also sends each run's own packets through the exact model, and has
the worst error of the transfer's mean wait and loss.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import pandas
from harness import scenario
from harness.lead_cases import MS, RINGS, ring_settings

LATE = 4
ICMP, TCP = 1, 6
SETTLED_NS = 2000 * MS  # Slow start is left out.


class Trial(NamedTuple):
    ring: str
    congestion_control: str
    lead: str
    seed: int


class Outcome(NamedTuple):
    verdict: str
    mbps: float
    round_trip_ms: float
    loss: float  # Of the transfer, in percent.
    wait_off_ms: float
    loss_off: float


def scenario_of(trial: Trial, given: argparse.Namespace) -> scenario.Scenario:
    """The links before a bottleneck are only four times as fast, so that packets make gaps on them."""
    settings = ring_settings(RINGS[trial.ring], given.load, real_mbps=100, size="300 B")
    settings["isl"]["rate"] = "400 Mbit/s"
    return {
        **settings,
        "seed": trial.seed,
        "duration": f"{given.seconds} s",
        "background": {"lead": trial.lead},
        "endpoint": {"congestion_control": trial.congestion_control},
        "apps": [
            {"on": "e5", "command": "iperf3 --server"},
            {"on": "e0", "start": "300 ms", "command": "iperf3 --client e5 --time 0"},
            {"on": "e0", "command": "ping -q -i 0.01 e5"},
        ],
    }


def skein(program: str, folder: str, *arguments: str) -> str:
    environment = {**os.environ, "XDG_DATA_HOME": folder}
    done = subprocess.run([program, *arguments], env=environment, capture_output=True, text=True)
    if done.returncode not in (0, LATE):
        sys.exit(done.stdout + done.stderr)
    return done.stdout


def run(trial: Trial, given: argparse.Namespace) -> Outcome:
    with tempfile.TemporaryDirectory() as folder:
        file, out = scenario.write(scenario_of(trial, given), Path(folder, "case.toml")), Path(folder, "out")
        skein(given.program, folder, "run", str(file), "--out", str(out))
        pairs = json.loads(skein(given.program, folder, "replay", str(out), "--exact", "--json"))["pairs"]
        verdict = json.loads((out / "summary.json").read_text())["verdict"]
        rows = pandas.read_csv(
            out / "packets.csv", usecols=["from", "protocol", "bytes", "sent_ns", "due_ns", "fate"]
        )
    rows = rows[rows["sent_ns"] >= SETTLED_NS]
    data = rows[(rows["from"] == "e0") & (rows["protocol"] == TCP)]
    arrived = data[data["fate"] == "delivered"]
    pings = rows[(rows["protocol"] == ICMP) & (rows["fate"] == "delivered")]
    (pair,) = (pair for pair in pairs if pair["from"] == "e0")
    return Outcome(
        verdict,
        8e3 * arrived["bytes"].sum() / (given.seconds * 1000 * MS - SETTLED_NS),
        (pings["due_ns"] - pings["sent_ns"]).groupby(pings["from"]).mean().sum() / MS,
        100 - 100 * len(arrived) / len(data),
        abs(pair["run"]["mean_wait_ns"] - pair["exact"]["mean_wait_ns"]) / MS,
        100 * abs(pair["run"]["lost"] - pair["exact"]["lost"]) / pair["packets"],
    )


def spread(values: list[float]) -> str:
    return f"{statistics.mean(values):.2f} ({min(values):.2f} to {max(values):.2f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--rings", nargs="+", choices=RINGS, default=["one", "follow2", "cross3", "mixed3"])
    parser.add_argument("--congestion-controls", nargs="+", default=["reno", "bbr"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--load", type=float, default=70, help="the background's percent of a bottleneck")
    parser.add_argument("--lead", default="1 s")
    parser.add_argument("--seconds", type=int, default=12)
    parser.add_argument("--jobs", type=int, default=1, help="runs at once")
    given = parser.parse_args()

    print("| ring | TCP | lead | Mbit/s | round trip, ms | loss, % | replay: ms, points | verdicts |")
    print("|---" * 8 + "|")
    rows = list(itertools.product(given.rings, given.congestion_controls, ["0 s", given.lead]))
    with ThreadPoolExecutor(given.jobs) as pool:
        trials = [Trial(ring, tcp, lead, seed) for ring, tcp, lead in rows for seed in given.seeds]
        outcomes = pool.map(lambda trial: run(trial, given), trials)
        for row in rows:
            verdicts, *figures, waits, losses = zip(
                *itertools.islice(outcomes, len(given.seeds)), strict=True
            )
            cells = [*row, *(spread(list(values)) for values in figures)]
            cells += [f"{max(waits):.3f}, {max(losses):.2f}", ", ".join(verdicts)]
            print(f"| {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
