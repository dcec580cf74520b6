#!/usr/bin/python3
"""Compares a WebRTC call that ignores handover notices with one that uses them, and draws DIR/figure.png.

Options that are not listed here go to `skein sweep`: --hosts, --cluster, --jobs, --set, --redo and others.
"""

import argparse
import os
import signal
import subprocess
import sys
from pathlib import Path

import figure
import measure
import pandas as pd

HERE = Path(__file__).resolve().parent
BUILT = HERE.parents[1] / "build/skein"
VALID, DEGRADED, LATE = 0, 3, 4
# Two handovers in nine seconds, by running the sky at four times its speed.
SHORT = ["--set", "duration=9s", "--set", "time.dilation=4"]
# The sweep watches the rest of this folder, so these can be edited with no call repeated.
NOT_READ_BY_CALLS = ("study.py", "measure.py", "figure.py", "neighbours.*", "README.md", "__pycache__")


def sweep(skein: str, out: Path, options: list[str]) -> int:
    commands = ",".join(f"exec ./sender.py --notices {arm}" for arm in measure.ARMS)
    grid = ["--vary", f"{measure.COMMAND}={commands}"]
    grid += [f"--ignore={name}" for name in NOT_READ_BY_CALLS]
    # Ctrl-C is the sweep's to handle.
    signal.signal(signal.SIGINT, lambda *_: None)
    return subprocess.run([skein, "sweep", HERE / "call.toml", "--out", out, *grid, *options]).returncode


def report(calls: list[measure.Call], out: Path) -> None:
    runs = pd.DataFrame([measure.figures(call) for call in calls])
    comparison = measure.compare(runs)
    for table, name in ((runs, "calls.csv"), (comparison, "comparison.csv")):
        table.to_csv(out / name, index=False, float_format="%.2f")
        print(f"\n{table.to_string(index=False, float_format='%.1f', na_rep='-')}")
    figure.draw(calls, runs, out / "figure.png")
    print(f"\nfigure: {out / 'figure.png'}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--out", type=Path, required=True, metavar="DIR", help="the sweep's folder")
    parser.add_argument("--seeds", help="1-8 by default, or 1-2 with --short")
    parser.add_argument("--short", action="store_true", help="calls of 9 s, under a faster sky")
    parser.add_argument("--skein", default=os.environ.get("SKEIN", BUILT if BUILT.exists() else "skein"))
    arguments, options = parser.parse_known_args()

    seeds = ["--seeds", arguments.seeds or ("1-2" if arguments.short else "1-8")]
    status = sweep(arguments.skein, arguments.out, seeds + (SHORT if arguments.short else []) + options)
    if status in (VALID, DEGRADED, LATE):
        try:
            report(measure.load_calls(arguments.out), arguments.out)
        except measure.Unmeasurable as error:
            sys.exit(str(error))
    return status


if __name__ == "__main__":
    sys.exit(main())
