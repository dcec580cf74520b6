#!/usr/bin/python3
"""Compares a WebRTC call beside open-loop neighbours, and ones that back off with and without fq_codel.

Draws DIR/figure.png. Options that are not listed here go to `skein sweep`: --cores, --set, --redo and others.
"""

import argparse
import os
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import measure
import pandas as pd
from matplotlib.figure import Figure
from study import BUILT, DEGRADED, HERE, LATE, NOT_READ_BY_CALLS, VALID

# The neighbours' `start` in neighbours.toml. Figures cover the time from then on.
START_S = 5
NEIGHBOURS_PACKET_BYTES = 1500
COLOURS = {"open loop": "#555555", "back off": "#d55e00", "back off with fq_codel": "#0072b2"}
PANELS = {
    "delay_ms": "Median delay (ms)",
    "call_mbit_s": "The call's bitrate (Mbit/s)",
    "neighbours_mbit_s": "The neighbours' bitrate (Mbit/s)",
}


def figures(run: Any, folder: Path, frames: Any) -> dict[str, Any]:
    """One row of calls.csv, for a row of sweep.csv."""
    span_s = measure.end_of(folder) - START_S
    shown = frames[frames.captured_s >= START_S]
    if shown.empty:
        raise measure.Unmeasurable(f"{folder}: no video arrived after the first {START_S} s")
    packets = measure.load_packets(folder)
    packets = packets[packets.sent_s >= START_S]
    delivered = packets[packets.fate == "delivered"]
    # With users, the sweep's synthetic counts include their acknowledgements.
    users = folder / "users.csv"
    uploaded = pd.read_csv(users).received.sum() if users.exists() else run.synthetic_delivered
    return {
        "seed": run.seed,
        "arm": run.arm,
        "verdict": run.verdict,
        "delay_ms": 1000 * shown.delay_s.median(),
        "delay_p95_ms": 1000 * shown.delay_s.quantile(0.95),
        "wait_ms": (delivered.wait_ns - delivered.jitter_ns).median() / 1e6,
        "frames_per_s": len(shown) / span_s,
        "lost_pct": 100 * (1 - len(delivered) / len(packets)),
        "call_mbit_s": delivered.bytes.sum() * 8 / 1e6 / span_s,
        "neighbours_mbit_s": uploaded * NEIGHBOURS_PACKET_BYTES * 8 / 1e6 / span_s,
    }


def draw(runs: Any, videos: list[Any], path: Path) -> None:
    page = Figure(figsize=(10, 7), layout="constrained")
    axes = page.subplot_mosaic([["time"] * len(PANELS), list(PANELS)])
    lines = {}
    for arm, frames in zip(runs.arm, videos):
        (lines[arm],) = axes["time"].plot(frames.captured_s, 1000 * frames.delay_s, c=COLOURS[arm], lw=0.8)
    lines["the neighbours start"] = axes["time"].axvline(START_S, color="0.3", ls=":")
    axes["time"].legend(lines.values(), lines.keys(), loc="upper left", fontsize="small")
    axes["time"].set(xlabel="run time (s)", ylabel="delay, from camera to screen (ms)", ylim=(0, None))

    arms, seeds = list(runs.arm.unique()), list(runs.seed.unique())
    for name, title in PANELS.items():
        for run in runs.itertuples():
            place = arms.index(run.arm) + 0.5 * ((seeds.index(run.seed) + 0.5) / len(seeds) - 0.5)
            fill = COLOURS[run.arm] if run.verdict in ("valid", "usable") else "white"
            axes[name].scatter(place, getattr(run, name), color=fill, edgecolors=COLOURS[run.arm])
        axes[name].set_xticks(range(len(arms)), [arm.replace(" with", "\nwith") for arm in arms])
        axes[name].set(title=title, xlim=(-0.5, len(arms) - 0.5), ylim=(0, 1.1 * runs[name].max()))
    verdicts = ", ".join(f"{count} {verdict}" for verdict, count in runs.verdict.value_counts().items())
    page.suptitle(
        "A WebRTC call that shares a cell's uplink with its neighbours' uploads\n"
        f"A line and a dot for each run, hollow if it was late or degraded. Runs: {verdicts}"
    )
    page.savefig(path, dpi=100)


def report(out: Path) -> None:
    sweep = list(pd.read_csv(out / "sweep.csv").itertuples())
    if len({(run.seed, run.arm) for run in sweep}) < len(sweep):
        raise measure.Unmeasurable("each seed must have one call in each arm; use --set, not --vary")
    videos = [measure.load_frames(out / run.folder) for run in sweep]
    runs = pd.DataFrame([figures(run, out / run.folder, frames) for run, frames in zip(sweep, videos)])
    runs.to_csv(out / "calls.csv", index=False, float_format="%.2f")
    print(f"\n{runs.to_string(index=False, float_format='%.2f')}")
    draw(runs, videos, out / "figure.png")
    print(f"\nfigure: {out / 'figure.png'}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--out", type=Path, required=True, metavar="DIR", help="the sweep's folder")
    parser.add_argument("--seeds", default="1-3", help="1-3 by default")
    parser.add_argument("--skein", default=os.environ.get("SKEIN", BUILT if BUILT.exists() else "skein"))
    arguments, options = parser.parse_known_args()

    options += ["--seeds", arguments.seeds, *(f"--ignore={name}" for name in NOT_READ_BY_CALLS)]
    # Ctrl-C is the sweep's to handle.
    signal.signal(signal.SIGINT, lambda *_: None)
    sweep = [arguments.skein, "sweep", HERE / "neighbours.toml", "--out", arguments.out, *options]
    status = subprocess.run(sweep).returncode
    if status in (VALID, DEGRADED, LATE):
        try:
            report(arguments.out)
        except measure.Unmeasurable as error:
            sys.exit(str(error))
    return status


if __name__ == "__main__":
    sys.exit(main())
