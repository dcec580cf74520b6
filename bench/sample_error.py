#!/usr/bin/python3
"""Sends one table of real packets through a scenario's whole load and through samples of it, offline.

  bench/sample_error.py examples/halyard/halyard.toml --seconds 12 --seeds 7101 7102 7103 --sample 0.05

The packets stand for the scenario's irtt calls and iperf3 downloads. It prints how far each sample's pairs
are from the whole load's, in mean wait and in loss: the mean over the pairs, and the worst.
Which packets a full queue drops is chance, so --control shows how far the whole load is from itself.
"""

import argparse
import csv
import json
import random
import re
import shutil
import statistics
import subprocess
import tempfile
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

PROGRAM = Path(__file__).resolve().parents[1] / "build/skein"
MARGIN_S = 0.3  # Before the first packet, and after the last.


class Flow(NamedTuple):
    sender: str
    receiver: str
    size: int
    packets_per_s: float


class Figures(NamedTuple):
    wait_ms: float
    loss_percent: float


Pairs = dict[tuple[str, str], Figures]


def flows_of(scenario: Path, download_bps: float) -> Iterator[Flow]:
    for app in tomllib.loads(scenario.read_text())["apps"]:
        if call := re.search(r"irtt client .*-i (\d+)ms -l (\d+) .* (\S+)$", app["command"]):
            for ends in (app["on"], call[3]), (call[3], app["on"]):
                yield Flow(*ends, int(call[2]) + 28, 1000 / int(call[1]))
        elif download := re.search(r"iperf3 (?:--client|-c) (\S+) .*(--reverse|-R)", app["command"]):
            yield Flow(download[1], app["on"], 1500, download_bps / 8 / 1500)


def write_table(file: Path, flows: list[Flow], seconds: float, later_ns: int = 0) -> None:
    """Each flow has Poisson gaps."""
    draw, rows = random.Random(7100), []
    for flow in flows:
        time = MARGIN_S
        while (time := time + draw.expovariate(flow.packets_per_s)) < seconds - MARGIN_S:
            rows.append((round(time * 1e9) + later_ns, flow.sender, flow.receiver, flow.size))
    with file.open("w", newline="") as out:
        csv.writer(out).writerows([("sent_ns", "from", "to", "bytes"), *sorted(rows)])


def figures_in(result: Path) -> Pairs:
    waits: dict[tuple[str, str], list[float]] = defaultdict(list)
    sent: Counter[tuple[str, str]] = Counter()
    with (result / "packets.csv").open() as file:
        for row in csv.DictReader(file):
            sent[row["from"], row["to"]] += 1
            if row["fate"] == "delivered":
                waits[row["from"], row["to"]].append(int(row["wait_ns"]) / 1e6)
    return {
        pair: Figures(statistics.fmean(waits[pair] or [0]), 100 * (1 - len(waits[pair]) / count))
        for pair, count in sent.items()
    }


def describe(whole: Pairs, sampled: Pairs) -> str:
    texts = []
    for at, unit in enumerate(("ms", "points")):
        errors = {pair: sampled[pair][at] - whole[pair][at] for pair in whole}
        worst = max(errors, key=lambda pair: abs(errors[pair]))
        texts.append(
            f"{statistics.fmean(map(abs, errors.values())):.3f} {unit} "
            f"(bias {statistics.fmean(errors.values()):+.3f}, "
            f"worst {errors[worst]:+.2f} on {whole[worst][at]:.2f})"
        )
    return "; ".join(texts)


def verdict_of(result: Path) -> str:
    return str(json.loads((result / "summary.json").read_text())["verdict"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--program", type=Path, default=PROGRAM)
    parser.add_argument("--seconds", type=float, default=12)
    parser.add_argument("--seeds", type=int, nargs="+", default=[7101, 7102, 7103])
    parser.add_argument("--sample", nargs="+", default=["0.05"])
    parser.add_argument("--download", type=float, default=72, metavar="MBIT_S", help="each download's rate")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--control", action="store_true", help="also send every packet 0.1 ms later")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        table, result = Path(folder) / "packets.csv", Path(folder) / "result"
        flows = list(flows_of(given.scenario, given.download * 1e6))

        def run(seed: int, sample: str, later_ns: int = 0) -> Pairs:
            write_table(table, flows, given.seconds, later_ns)
            shutil.rmtree(result, ignore_errors=True)
            command = [given.program, "run", given.scenario, "--offline", "--packets", table, "--out", result]
            for setting in f"duration={given.seconds}s", f"seed={seed}", *given.set:
                command += ["--set", setting]
            done = subprocess.run([*command, "--sample", sample], capture_output=True, text=True, check=False)
            if done.returncode not in (0, 4):
                raise SystemExit(done.stderr)
            return figures_in(result)

        for seed in given.seeds:
            whole = run(seed, "1")
            wait_ms, loss = (statistics.fmean(column) for column in zip(*whole.values()))
            print(f"seed {seed}: the mean of {len(whole)} pairs waits {wait_ms:.2f} ms and loses {loss:.2f}%")
            if given.control:
                print(f"  the control is off by {describe(whole, run(seed, '1', 100_000))}", flush=True)
            for sample in given.sample:
                print(f"  sample {sample} is off by {describe(whole, run(seed, sample))}")
                print(f"    it is {verdict_of(result)}", flush=True)


if __name__ == "__main__":
    main()
