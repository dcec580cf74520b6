#!/usr/bin/python3
"""Takes three TCPs over five skies, and draws DIR/figure.pdf and DIR/figure.png.

Options that are not listed here go to `skein sweep`: --cluster, --jobs, --set, --redo and others.
Needs iperf3, and Debian's python3-pandas and python3-matplotlib.
"""

import argparse
import os
import signal
import subprocess
import sys
from pathlib import Path

import matplotlib.pyplot as plt
import pandas as pd

HERE = Path(__file__).resolve().parent
BUILT = HERE.parents[1] / "build/skein"
RUNS_ARE_FINISHED = (0, 3, 4, 6)
SETTING = "endpoint.congestion_control"
SUBJECT = "server → home"
TRANSPORTS = ("cubic", "bbr", "reno")
ALLOWED = Path("/proc/sys/net/ipv4/tcp_allowed_congestion_control")
MEASURES = {"throughput": "Throughput", "delay p50": "Delay, median", "delay p95": "Delay, p95"}


def usual_transports(options: list[str]) -> str:
    """All three, less any that this machine does not allow if it is to do the runs."""
    if any(option.partition("=")[0] == "--cluster" for option in options) or not ALLOWED.exists():
        return ",".join(TRANSPORTS)
    allowed = ALLOWED.read_text().split()
    for name in TRANSPORTS:
        if name not in allowed:
            print(f"{name} is left out: this machine does not allow it; see `skein doctor`", file=sys.stderr)
    return ",".join(name for name in TRANSPORTS if name in allowed)


def draw_intervals(axes: plt.Axes, middles: pd.Series, margins: pd.Series) -> None:
    """An arm with under two runs has no margin, and Axes.errorbar fails if none has one."""
    places = range(len(middles))
    axes.plot(places, middles, "o", color="tab:blue")
    for place, middle, margin in zip(places, middles, margins):
        axes.plot([place, place], [middle - margin, middle + margin], "_-", color="tab:blue")


def draw(folder: Path) -> plt.Figure:
    """Above, each run and each arm's mean. Below, its difference from the first arm under the same sky."""
    arms = list(pd.read_csv(folder / "sweep.csv")[SETTING].unique())
    values = pd.read_csv(folder / "sweep-values.csv").query("subject == @SUBJECT and counts == 1")
    means = pd.read_csv(folder / "sweep-means.csv").query("subject == @SUBJECT")
    if means.empty:
        sys.exit(f"no run counts: {folder / 'sweep.csv'} says why, and --redo tries them again")

    figure, axes = plt.subplots(2, len(MEASURES), figsize=(7, 4), sharex=True, layout="constrained")
    for (measure, title), (above, below) in zip(MEASURES.items(), axes.T):
        rows = means[means["measure"] == measure].set_index(SETTING).reindex(arms)
        runs = values[values["measure"] == measure]
        places, unit = range(len(arms)), rows["unit"].dropna().iloc[0]
        above.plot(runs[SETTING].map(arms.index) + 0.15, runs["value"], ".", color="tab:orange", alpha=0.6)
        draw_intervals(above, rows["mean"], rows["margin"])
        above.set_ylim(bottom=0)
        above.set_title(f"{title} ({unit})", fontsize="medium")
        below.axhline(0, color="grey", linewidth=0.8)
        draw_intervals(below, rows["difference"], rows["difference_margin"])
        labels = [f"{arm}\nn = {count:.0f}" for arm, count in rows["runs"].fillna(0).items()]
        below.set(xticks=places, xticklabels=labels, xlim=(-0.5, len(arms) - 0.5))
    axes[0, 0].set_ylabel("Mean and 95% interval")
    axes[1, 0].set_ylabel(f"Less {arms[0]}, same sky")
    return figure


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--out", type=Path, required=True, metavar="DIR", help="the sweep's folder")
    parser.add_argument(
        "--transports", help="the first is the baseline; by default cubic,bbr,reno, if allowed"
    )
    parser.add_argument("--seeds", default="1-5")
    parser.add_argument("--skein", default=os.environ.get("SKEIN", BUILT if BUILT.exists() else "skein"))
    arguments, options = parser.parse_known_args()

    transports = arguments.transports or usual_transports(options)
    grid = ["--vary", f"{SETTING}={transports}", "--seeds", arguments.seeds]
    grid += ["--ignore", "study.py"]  # No application reads it, so an edit repeats no run.
    signal.signal(signal.SIGINT, lambda *_: None)  # Ctrl-C is the sweep's to handle.
    sweep = [arguments.skein, "sweep", HERE / "transports.toml", "--out", arguments.out, *grid, *options]
    status = subprocess.run(sweep).returncode
    if status in RUNS_ARE_FINISHED:
        figure = draw(arguments.out)
        for name in ("figure.pdf", "figure.png"):
            figure.savefig(arguments.out / name, dpi=200)
        print(f"figure: {arguments.out / 'figure.pdf'}")
    return status


if __name__ == "__main__":
    sys.exit(main())
