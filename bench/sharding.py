#!/usr/bin/python3
"""Times offline runs on one host, and on several that share this machine's cores.

    bench/sharding.py build/skein --scenarios halyard:4 mainsail:0.4 --hosts 4 8 --seeds 1 2 3

Each scenario is NAME:SCALE. Use taskset to choose the cores. It fails if a seed gives two digests.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import scenario
from harness.scenario_files import FOLDER


def file_of(name: str, folder: Path) -> Path:
    for whole in (scenario.HALYARD, scenario.MAINSAIL):
        if name == whole.stem:
            return whole
    varied = scenario.vary(scenario.load(scenario.HALYARD), scenario.load(FOLDER / f"{name}.toml"))
    return scenario.write(varied, folder / f"{name}.toml")


def measure(program: str, file: Path, options: list[str]) -> tuple[float, str]:
    """The millions of packets a second while the hosts forwarded, and the digest."""
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder, "out")
        done = subprocess.run(
            [program, "run", str(file), "--offline", "--out", str(out), *options],
            env={**os.environ, "XDG_DATA_HOME": folder},
            capture_output=True,
            text=True,
        )
        if done.returncode != 0:
            sys.exit(done.stdout + done.stderr)
        summary = json.loads((out / "summary.json").read_text())
    span_ns = max(host["waits"]["span_ns"] for host in summary["hosts"])
    return summary["synthetic"]["offered"] / span_ns * 1e3, summary["synthetic"]["digest"]


def compare(arguments: argparse.Namespace, file: Path, scale: str) -> None:
    rates: dict[int, list[float]] = {hosts: [] for hosts in (1, *arguments.hosts)}
    for seed in arguments.seeds:
        options = ["--scale", scale, "--set", f"seed={seed}", "--set", f"duration={arguments.duration}s"]
        digests = set()
        for hosts, found in rates.items():
            rate, digest = measure(arguments.program, file, [*options, "--hosts", str(hosts)])
            found.append(rate)
            digests.add(digest)
        if len(digests) > 1:
            sys.exit(f"{file.stem} gave the digests {sorted(digests)} with seed {seed}")
        print(f"{file.stem}, seed {seed}: digest {digests.pop()}")
    for hosts, found in rates.items():
        ratio = statistics.median(found) / statistics.median(rates[1])
        each = ", ".join(f"{rate:.1f}" for rate in found)
        print(f"{file.stem} on {hosts}: {each} M packets/s, {ratio:.2f} of one host", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--scenarios", nargs="+", default=["halyard:4", "close-planes:4", "mainsail:0.4"])
    parser.add_argument("--hosts", nargs="+", type=int, default=[4, 8])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--duration", type=float, default=3, help="seconds")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        for each in arguments.scenarios:
            name, _, scale = each.partition(":")
            compare(arguments, file_of(name, Path(folder)), scale or "1")


if __name__ == "__main__":
    main()
