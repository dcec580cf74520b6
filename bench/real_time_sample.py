#!/usr/bin/python3
"""Usage: bench/real_time_sample.py PROGRAM SCENARIO [--seconds 20] [--exact] RUN...

Runs a scenario with its applications in real time under a sample, and prints a line for each run.
A run is CORES:SEED, such as 6:7101, and has so many cores as if the machine had no more. It takes the sample
that `check` advises there, or else the scenario's. CORES:SEED:SAMPLE gives another.
"""

import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from real_time_lead import worst_tenths


def describe(out: Path) -> str:
    summary = json.loads((out / "summary.json").read_text())
    real, blame = summary["real"], summary["blame"]
    cells = [
        summary["verdict"] + (f" ({blame['cause']})" if blame else ""),
        f"{100 * real['late'] / max(real['delivered'], 1):.3f}% late",
        worst_tenths(out),
        f"{summary['hosts'][0]['waits']['busiest_load']:.0%} busy",
        *(reason[:70] for reason in summary["reasons"][:1] if "of real packets" not in reason),
    ]
    return " | ".join(cells)


def run(given: argparse.Namespace, words: str) -> str:
    count, seed, *chosen = words.split(":")
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[: int(count)]))
    with tempfile.TemporaryDirectory() as folder:
        out, env = Path(folder, "out"), {**os.environ, "XDG_DATA_HOME": folder}
        scenario = [given.scenario, "--set", f"duration={given.seconds}s", "--set", f"seed={seed}"]

        def skein(*arguments: str | Path, on_all: bool = False) -> Any:
            command = [*([] if on_all else ["taskset", "-c", cores]), given.program, *arguments, "--json"]
            done = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
            if not done.stdout:
                raise SystemExit(done.stderr)
            return json.loads(done.stdout)

        if not chosen:
            fit = skein("check", *scenario)["fit"]
            if fit["sample"] is None and fit["problems"]:
                return f"{words} | `check` advises no sample: room for {fit['headroom']}"
            chosen = [] if fit["sample"] is None else [str(fit["sample"])]
        sample = skein("run", *scenario, "--out", out, *(f"--sample={k}" for k in chosen))["background"]
        text = f"{words} | {sample.get('sample', 1)} | {describe(out)}"
        if given.exact:
            found = skein("replay", out, "--exact", on_all=True)
            ms, points = found["worst_off"]["delay_ns"] / 1e6, 100 * found["worst_off"]["loss"]
            text += f" | agrees: {found['agrees']}, {ms:.2f} ms and {points:.2f} points"
        return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("scenario")
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument(
        "--exact", action="store_true", help="compare each with `replay --exact`, on all cores"
    )
    given = parser.parse_args()
    for words in given.runs:
        print(run(given, words), flush=True)


if __name__ == "__main__":
    main()
