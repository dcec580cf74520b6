"""Draws bitrate, delay and freezes round handovers."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from call import FRAMES_PER_S
from matplotlib.figure import Figure
from measure import AFTER_S, ARMS, BEFORE_S, FREEZE_S, Call

COLOURS = {"ignore": "#d55e00", "use": "#0072b2"}
LABELS = {"ignore": "ignores notices", "use": "uses notices"}
# Frames leave in bursts, so a step that is not a whole number of them would show a ripple.
STEP_S = 1 / FRAMES_PER_S
EDGES_S = np.arange(-BEFORE_S, AFTER_S + STEP_S / 2, STEP_S)
TIMES_S = EDGES_S[:-1] + STEP_S / 2


def bitrate(call: Call) -> Any:
    near = pd.concat(call.around(call.packets[call.packets.fate == "delivered"], "arrived_s"))
    return np.histogram(near.since_s, EDGES_S, weights=near.bytes)[0] * 8 / 1e6 / STEP_S / len(call.handovers)


def picture_age(call: Call) -> Any:
    times_s = np.add.outer(call.handovers, TIMES_S)
    on_screen = np.searchsorted(call.frames.shown_s, times_s, side="right") - 1
    return 1000 * (times_s - call.frames.captured_s.to_numpy()[on_screen]).mean(axis=0)


def draw_over_time(axes: Any, calls: list[Call], curve: Callable[[Call], Any]) -> None:
    outage_s = np.mean([outage for call in calls for outage in call.outages_s])
    axes.axvspan(0, outage_s, color="0.88", label="mean outage")
    for arm in ARMS:
        curves = np.array([curve(call) for call in calls if call.arm == arm])
        axes.fill_between(
            TIMES_S, curves.min(axis=0), curves.max(axis=0), color=COLOURS[arm], alpha=0.2, lw=0
        )
        axes.plot(TIMES_S, curves.mean(axis=0), color=COLOURS[arm], label=LABELS[arm])
    axes.set(xlabel="seconds from the handover", xlim=(-BEFORE_S, AFTER_S), ylim=(0, None))


def draw_stills(axes: Any, calls: list[Call]) -> None:
    for arm in ARMS:
        stills_ms = 1000 * np.sort(
            [still for call in calls if call.arm == arm for still in call.longest_stills_s()]
        )
        axes.step(
            np.r_[stills_ms[0], stills_ms],
            np.linspace(0, 100, len(stills_ms) + 1),
            color=COLOURS[arm],
            where="post",
        )
    axes.axvline(1000 * FREEZE_S, color="0.3", ls=":", label="counts as a freeze")
    axes.set(title="Freezes", xlabel="longest still picture (ms)", ylabel="% of handovers at or below")
    axes.legend(frameon=False, loc="lower right")


def draw_pairs(axes: Any, runs: Any) -> None:
    places = {seed: place for place, seed in enumerate(runs.seed.unique())}
    for seed, pair in runs.groupby("seed"):
        axes.plot([places[seed]] * 2, pair.still_ms, color="0.7", zorder=1)
    for run in runs.itertuples():
        fill = COLOURS[run.notices] if run.verdict in ("valid", "usable") else "white"
        axes.scatter(
            places[run.seed], run.still_ms, color=fill, edgecolors=COLOURS[run.notices], linewidths=1.5
        )
    axes.set_xticks(list(places.values()), list(places))
    axes.set(title="Each pair of runs", xlabel="seed; hollow if the run was late or degraded")
    axes.set_ylim(0, 1.1 * runs.still_ms.max())
    axes.set_ylabel("mean longest still picture (ms)")


def draw(calls: list[Call], runs: Any, path: Path) -> None:
    page = Figure(figsize=(10, 7), layout="constrained")
    (rate, age), (stills, pairs) = page.subplots(2, 2)
    draw_over_time(rate, calls, bitrate)
    rate.set(title="Bitrate", ylabel="arriving at the server (Mbit/s)")
    rate.legend(frameon=False)
    draw_over_time(age, calls, picture_age)
    age.set(title="Delay", ylabel="age of the picture on screen (ms)")
    draw_stills(stills, calls)
    draw_pairs(pairs, runs)
    verdicts = ", ".join(f"{count} {verdict}" for verdict, count in runs.verdict.value_counts().items())
    page.suptitle(
        f"A WebRTC call at {runs.handovers.sum() // len(ARMS)} handovers, with {runs.seed.nunique()} seeds\n"
        f"Lines are means, and bands span the seeds. Runs: {verdicts}"
    )
    page.savefig(path, dpi=100)
