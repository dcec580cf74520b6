"""Reads a sweep of calls, and works out what their viewers saw. Times are run time in seconds."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from call import FRAMES_PER_S

ARMS = ("ignore", "use")
COMMAND = "apps.sender.command"
# The span around each handover that is measured.
BEFORE_S, AFTER_S = 0.5, 1.0
# The rule for `freezeCount` in the W3C's WebRTC statistics, with the camera's frame time as the average.
FREEZE_S = max(3 / FRAMES_PER_S, 1 / FRAMES_PER_S + 0.150)


class Unmeasurable(Exception):
    pass


@dataclass
class Call:
    seed: int
    arm: str
    verdict: str
    frames: Any  # captured_s, shown_s, delay_s, and held_s: how long it stayed on the screen
    packets: Any  # The sender's: sent_s, arrived_s, bytes and fate
    handovers: list[float]  # Those with a whole span of video round them
    outages_s: list[float]

    def around(self, table: Any, column: str) -> list[Any]:
        """For each handover, the rows near it, with `since_s` added."""
        rows = [table.assign(since_s=table[column] - time_s) for time_s in self.handovers]
        return [near[near.since_s.between(-BEFORE_S, AFTER_S, inclusive="left")] for near in rows]

    def longest_stills_s(self) -> list[float]:
        shown_s, held_s = self.frames.shown_s, self.frames.held_s
        return [
            held_s[(shown_s < time_s + AFTER_S) & (shown_s + held_s > time_s - BEFORE_S)].max()
            for time_s in self.handovers
        ]


def end_of(folder: Path) -> float:
    summary = json.loads((folder / "summary.json").read_text())
    return float(summary["stopped"]["time_ns"] if summary["stopped"] else summary["duration_ns"]) / 1e9


def load_frames(folder: Path) -> Any:
    log = folder / "apps/receiver/frames.csv"
    if not log.exists() or (frames := pd.read_csv(log)).empty:
        raise Unmeasurable(f"{folder}: no video arrived; see its apps/ folder")
    end_s = end_of(folder)
    frames = frames[frames.shown_s < end_s].copy()
    frames["delay_s"] = frames.shown_s - frames.captured_s
    frames["held_s"] = np.diff(frames.shown_s, append=end_s)
    return frames


def load_packets(folder: Path) -> Any:
    packets = pd.read_csv(folder / "packets.csv")
    packets = packets[packets["from"] == "home"]
    return packets.assign(sent_s=packets.sent_ns / 1e9, arrived_s=packets.released_ns / 1e9)


def load_call(folder: Path, seed: int, arm: str, verdict: str) -> Call:
    frames, packets, end_s = load_frames(folder), load_packets(folder), end_of(folder)
    handovers = pd.read_csv(folder / "handovers.csv")
    handovers = handovers[(handovers.time_ns / 1e9).between(frames.shown_s.min() + BEFORE_S, end_s - AFTER_S)]
    if handovers.empty:
        raise Unmeasurable(f"{folder}: the call met no handover; give it a longer duration")
    return Call(
        seed, arm, verdict, frames, packets, list(handovers.time_ns / 1e9), list(handovers.outage_ns / 1e9)
    )


def load_calls(sweep: Path) -> list[Call]:
    table = pd.read_csv(sweep / "sweep.csv", dtype={"handovers_digest": str})
    if table.groupby("seed").size().ne(len(ARMS)).any():
        raise Unmeasurable("each seed must have one call of each kind; use --set, not --vary")
    if table.groupby("seed").handovers_digest.nunique().gt(1).any():
        raise Unmeasurable("the two calls of a seed met different handovers; see sweep.csv")
    return [
        load_call(sweep / row["folder"], row["seed"], row[COMMAND].split()[-1], row["verdict"])
        for row in table.to_dict("records")
    ]


def figures(call: Call) -> dict[str, Any]:
    """One row of calls.csv. Figures are for the spans round handovers, unless named `call_`."""
    count = len(call.handovers)
    stills_s = np.array(call.longest_stills_s())
    delivered = call.packets[call.packets.fate == "delivered"]
    near_bytes = pd.concat(call.around(delivered, "arrived_s")).bytes.sum()
    return {
        "seed": call.seed,
        "notices": call.arm,
        "verdict": call.verdict,
        "handovers": count,
        "still_ms": 1000 * stills_s.mean(),
        "frozen_pct": 100 * (stills_s >= FREEZE_S).mean(),
        "worst_delay_ms": 1000
        * pd.Series(near.delay_s.max() for near in call.around(call.frames, "captured_s")).mean(),
        "lost_packets": (pd.concat(call.around(call.packets, "sent_s")).fate != "delivered").sum() / count,
        "kbit_s": near_bytes * 8 / 1000 / count / (BEFORE_S + AFTER_S),
        "call_delay_ms": 1000 * call.frames.delay_s.median(),
        "call_frozen_ms": 1000 * call.frames.held_s[call.frames.held_s >= FREEZE_S].sum(),
    }


def compare(runs: Any) -> Any:
    """For each figure: both arms' mean and deviation over seeds, and those of each seed's difference."""
    rows = []
    for name in runs.columns.drop(["seed", "notices", "verdict", "handovers"]):
        by_seed = runs.pivot(index="seed", columns="notices", values=name)
        by_seed["change"] = by_seed["use"] - by_seed["ignore"]
        row = {"figure": name}
        for column in by_seed:
            row |= {column: by_seed[column].mean(), f"{column}_sd": by_seed[column].std()}
        rows.append(
            row | {"seeds_lower": (by_seed.change < 0).sum(), "seeds_higher": (by_seed.change > 0).sum()}
        )
    return pd.DataFrame(rows)
