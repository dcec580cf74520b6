#!/usr/bin/python3
"""Times offline runs on one host, and on several that share this machine's cores.

    bench/sharding.py build/skein --scenarios halyard:4 mainsail:0.4 --hosts 4 8 --seeds 1 2 3
    bench/sharding.py build/skein --slack 0 20 --hosts 8 --delay 1 --jitter 0.3 --slow 1 --each-host

Each scenario is NAME:SCALE. Use taskset to choose the cores. It fails if a seed gives two exact digests.
With --guests or any trouble, each of several hosts has cores of its own, and takes the others for other
machines. The one host is never troubled.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

from harness import scenario
from harness.guests import Guests, Troubles
from harness.scenario_files import FOLDER

Summary = dict[str, Any]


def file_of(name: str, folder: Path) -> Path:
    for whole in (scenario.HALYARD, scenario.MAINSAIL):
        if name == whole.stem:
            return whole
    varied = scenario.vary(scenario.load(scenario.HALYARD), scenario.load(FOLDER / f"{name}.toml"))
    return scenario.write(varied, folder / f"{name}.toml")


def measure(arguments: argparse.Namespace, file: Path, hosts: int, seed: int, options: list[str]) -> Summary:
    troubles = Troubles(*(getattr(arguments, field.name) for field in dataclasses.fields(Troubles)))
    program = str(Path(arguments.program).resolve())
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        out = Path(folder, "out")
        command = [program, "run", str(file), "--offline", "--out", str(out), "--hosts", str(hosts), *options]
        if hosts > 1 and (arguments.guests or troubles != Troubles()):
            guests = stack.enter_context(Guests(program, hosts, troubles, Path(folder)))
            guests.start()
            stack.enter_context(guests.troubled(seed))
            command = [*guests.prefix, *command, "--cluster", str(guests.cluster)]
        done = subprocess.run(
            command, env={**os.environ, "XDG_DATA_HOME": folder}, capture_output=True, text=True
        )
        if done.returncode != (4 if "--unchecked" in options else 0):
            sys.exit(done.stdout + done.stderr)
        summary: Summary = json.loads((out / "summary.json").read_text())
    return summary


def rate_of(summary: Summary) -> float:
    """In millions of packets a second, while the hosts forwarded."""
    return float(
        summary["synthetic"]["offered"] / max(host["waits"]["span_ns"] for host in summary["hosts"]) * 1e3
    )


def print_hosts(summary: Summary) -> None:
    """A host is held by whatever stops its hindmost worker, though other threads may have work."""
    print("| host | computing | sending | waiting | held by peers | by link state | busy s | finish s |")
    print("|---|---|---|---|---|---|---|---|")
    for host in summary["hosts"]:
        waits = host["waits"]
        span, load, sending = waits["span_ns"], waits["mean_load"], waits.get("task_load", 0)
        shares = load - sending, sending, 1 - load, waits["peers_ns"] / span, waits["link_state_ns"] / span
        cells = [f"{share:.0%}" for share in shares] + [f"{part * span / 1e9:.2f}" for part in (load, 1)]
        print(f"| {host['name']} | {' | '.join(cells)} |")


def describe(summary: Summary) -> str:
    """An older program does not count its crossings."""
    loads = [host["waits"]["mean_load"] for host in summary["hosts"]]
    crossings = summary.get("crossings", float("nan")) / summary["synthetic"]["offered"]
    moves = len({move["time_ns"] for move in summary["moves"]})
    return (
        f"{rate_of(summary):.1f} M packets/s, busy {min(loads):.2f} to {max(loads):.2f}, "
        f"{crossings:.2f} crossings a packet, {moves} moves, start {summary['startup_s']:.1f} s"
    )


def compare(arguments: argparse.Namespace, file: Path, scale: str) -> None:
    cases = [(1, 0)] * (not arguments.no_single)
    cases += [(hosts, slack) for hosts in arguments.hosts for slack in arguments.slack]
    rates: dict[tuple[int, int], list[float]] = defaultdict(list)
    for seed in arguments.seeds:
        options = ["--scale", scale, "--set", f"seed={seed}", "--set", f"duration={arguments.duration}s"]
        options += ["--no-moves"] * arguments.no_moves
        digests = set()
        for hosts, slack in cases:
            parked = ["--unchecked", "--set", f"background.slack={slack}ms"] if slack else []
            summary = measure(arguments, file, hosts, seed, [*options, *parked])
            rates[hosts, slack].append(rate_of(summary))
            if not slack:
                digests.add(summary["synthetic"]["digest"])
            print(f"{file.stem}, seed {seed}, {hosts} hosts, slack {slack}: {describe(summary)}", flush=True)
            if arguments.each_host and hosts > 1:
                print_hosts(summary)
        if len(digests) > 1:
            sys.exit(f"{file.stem} gave the digests {sorted(digests)} with seed {seed}")
    for (hosts, slack), found in rates.items():
        each = ", ".join(f"{rate:.1f}" for rate in found)
        single = rates.get((1, 0))
        ratio = f", {statistics.median(found) / statistics.median(single):.2f} of one host" if single else ""
        print(f"{file.stem} on {hosts}, slack {slack}: {each} M packets/s{ratio}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--scenarios", nargs="+", default=["halyard:4", "close-planes:4", "mainsail:0.4"])
    parser.add_argument("--hosts", nargs="+", type=int, default=[4, 8])
    parser.add_argument("--slack", nargs="+", type=int, default=[0], help="ms")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--duration", type=float, default=3, help="seconds")
    parser.add_argument("--no-single", action="store_true", help="leave out the runs on one host")
    parser.add_argument("--no-moves", action="store_true", help="as for skein run")
    parser.add_argument("--each-host", action="store_true", help="print where each host's time goes")
    parser.add_argument("--guests", action="store_true", help="even with no trouble")
    trouble = parser.add_argument_group("troubles").add_argument
    trouble("--delay", dest="delay_ms", type=float, default=0, help="of all that a host sends")
    trouble("--jitter", dest="jitter_ms", type=float, default=0, help="the mean of a further delay")
    trouble("--slow", type=int, default=0, help="so many hosts share each core with a busy loop")
    trouble(
        "--robbed", dest="robbed_s", type=float, default=0, help="each host in turn shares half its cores so"
    )
    trouble("--stall", dest="stall_ms", type=float, default=0, help="some host stands still each second")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        for each in arguments.scenarios:
            name, _, scale = each.partition(":")
            compare(arguments, file_of(name, Path(folder)), scale or "1")


if __name__ == "__main__":
    main()
