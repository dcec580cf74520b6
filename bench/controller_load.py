#!/usr/bin/python3
"""Measures a controller that gives every link of 12,000 satellites a new weight each second.

    bench/controller_load.py build/skein --seconds 60 -- --hosts 2

The weights are random, so they do not compress. What follows -- goes to `skein run`.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO = """
duration = "{seconds} s"
presets = ["starlink-gateways"]
shells = [
  {{ name = "a", altitude = "550 km", inclination = 53, planes = 80, per_plane = 75, phasing = 17 }},
  {{ name = "b", altitude = "530 km", inclination = 43, planes = 60, per_plane = 100, phasing = 11 }},
]
terminals = [{{ name = "users", count = 100_000, around = "preset:cities" }}]
traffic = [{{ from = "users", to = "users", rate = "2 Gbit/s" }}]
endpoints = [{{ name = "london", city = "London" }}, {{ name = "tokyo", city = "Tokyo" }}]
apps = [{{ on = "london", command = "ping -i 0.02 tokyo" }}]
routing.controller = {command}
"""


def control(decimals: int) -> None:
    draw = random.Random(1)
    for line in sys.stdin:
        weights = [
            {
                "from": link["from"],
                "to": link["to"],
                "weight": round(link["delay_ns"] * 3e-4 * draw.uniform(1, 2), decimals),
            }
            for link in json.loads(line)["links"]
        ]
        print(json.dumps({"weights": weights}), flush=True)


def measure(options: argparse.Namespace, folder: Path) -> None:
    command = f"{sys.executable} {Path(__file__).resolve()} control --decimals {options.decimals}"
    (folder / "sky.toml").write_text(SCENARIO.format(seconds=options.seconds, command=json.dumps(command)))
    environment = {**os.environ, "XDG_DATA_HOME": str(folder)}
    result = folder / "result"
    subprocess.run(
        [options.program, "run", folder / "sky.toml", "--out", result, *options.run], env=environment
    )
    summary = json.loads((result / "summary.json").read_text())
    answers = summary["controller"]
    each = (result / "answers.bin").stat().st_size / max(1, answers["answers"] - answers["late"])
    print(f"{answers}, epochs {summary['epochs']}")
    print(f"{each / 1e3:.0f} kB an answer, or {3600 * each / 1e9:.2f} GB an hour", flush=True)
    subprocess.run([options.program, "replay", result], env=environment)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--decimals", type=int, default=0)
    parser.add_argument("run", nargs="*")
    options = parser.parse_intermixed_args()
    if options.program == "control":
        return control(options.decimals)
    with tempfile.TemporaryDirectory() as folder:
        measure(options, Path(folder))


if __name__ == "__main__":
    main()
