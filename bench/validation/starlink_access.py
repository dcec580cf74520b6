#!/usr/bin/python3
"""Sets the `starlink` preset, and a replayed trace, beside measurements of real terminals.

TRACES is a folder with LeoReplayer's example, as leoreplayer-bandwidth.txt and leoreplayer-delay.txt, and
LEONetEM's as starlink-ping-isl-2024-08-12.txt. The three runs take two minutes together.
"""

import argparse
import re
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
import numpy as np
import pandas as pd

SLOT_S = 15
SCENARIO = """
duration = "121 s"
presets = ["starlink-{sky}", "starlink-gateways", "starlink"]
endpoints = [{{ name = "home", city = "Berlin" }}, {{ name = "server", gateway = "Aerzen, Germany" }}]
apps = [
  {{ on = "home", command = "ping -q -i 0.005 server" }},
  {{ on = "server", command = "ping -q -i 0.005 -s 57 home" }},
]
"""
REPLAY = """
duration = "121 s"
presets = ["starlink-gen2", "starlink-gateways", "starlink"]
apps = [
  {{ on = "server", command = "iperf3 -s" }},
  {{ on = "rates", command = "iperf3 -c server -u -b 90M -l 1472 -t 120", start = "200 ms" }},
  {{ on = "delays", command = "ping -q -i 0.05 server" }},
]
endpoints = [
  {{ name = "server", gateway = "Aerzen, Germany" }},
  {{ name = "rates", city = "Hannover", trace.up = "{traces}/leoreplayer-bandwidth.txt", queue = "500 ms" }},
  {{ name = "delays", city = "Hannover", trace.delay = "{traces}/leoreplayer-delay.txt" }},
]
"""


def emulate(skein: Path, scenarios: dict[str, str]) -> dict[str, pd.DataFrame]:
    with tempfile.TemporaryDirectory() as folder:
        runs = []
        for name, text in scenarios.items():
            Path(folder, f"{name}.toml").write_text(text)
            command = [str(skein), "run", f"{folder}/{name}.toml", "--out", f"{folder}/{name}"]
            runs.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        for run in runs:
            run.wait()
        tables = {
            name: pd.read_csv(Path(folder, name, "packets.csv"), low_memory=False) for name in scenarios
        }
    return {
        name: table.assign(s=table.sent_ns / 1e9, ms=(table.due_ns - table.sent_ns) / 1e6)
        for name, table in tables.items()
    }


def phase(seconds: Any, boundary_s: float = 0) -> Any:
    return (seconds - boundary_s + SLOT_S / 2) % SLOT_S - SLOT_S / 2


def requests(packets: pd.DataFrame, sender: str) -> pd.DataFrame:
    """Replies bunch up behind held requests, so only the requests sample time evenly."""
    return packets[(packets["from"] == sender) & (packets.bytes == (84 if sender == "home" else 85))]


def round_trips(packets: pd.DataFrame) -> pd.DataFrame:
    """Pairs each of home's requests with the reply that the server sent next."""
    out = requests(packets, "home").query("fate == 'delivered'").sort_values("due_ns")
    back = packets[(packets["from"] == "server") & (packets.bytes == 84)].sort_values("sent_ns")
    pairs = pd.merge_asof(
        out.astype({"due_ns": "int64"}), back, left_on="due_ns", right_on="sent_ns", direction="forward"
    )
    pairs = pairs[pairs.fate_y == "delivered"]
    return pd.DataFrame({"s": pairs.s_x, "ms": pairs.ms_x + pairs.ms_y})


def measured_trips(traces: Path) -> dict[str, pd.DataFrame]:
    """`s` is the time of sending, counted so that boundaries fall on multiples of 15 s."""
    halves = np.loadtxt(traces / "leoreplayer-delay.txt")
    text = (traces / "starlink-ping-isl-2024-08-12.txt").read_text()
    stamps, trips = np.array(re.findall(r"\[([\d.]+)\].*time=([\d.]+)", text), dtype=float).T
    return {
        "measured, near a gateway": pd.DataFrame(
            {"s": np.arange(len(halves)) / 100 - 8.695, "ms": 2 * halves}
        ),
        "measured, over satellites": pd.DataFrame({"s": stamps - trips / 1e3 - 12, "ms": trips}),
    }


def draw(axes: Any, label: str, delays: pd.DataFrame) -> None:
    spread, response = axes
    median = delays.ms.median()
    spread.plot(np.sort(delays.ms) - median, np.linspace(0, 1, len(delays)), label=label)
    near = delays[phase(delays.s).between(-0.3, 0.7)]
    means = near.ms.groupby(phase(near.s) // 0.02).mean().reindex(range(-15, 35)) - median
    response.plot(means.index * 20 + 10, means)
    points = ", ".join(f"{value:.1f}" for value in delays.ms.quantile([0, 0.01, 0.5, 0.99, 1]))
    print(f"{label}: least, 1%, median, 99%, most = {points} ms; the mean rises by {means.max():.0f} ms")


def print_slots(label: str, delays: pd.DataFrame) -> None:
    """How the mean differs from slot to slot, away from the boundaries."""
    clear = delays[abs(phase(delays.s)) > 1]
    means = clear.ms.groupby(clear.s // SLOT_S).mean()
    steps = means.diff().abs()
    print(
        f"{label}: by slot {means.min():.1f} to {means.max():.1f}, in steps of {steps.mean():.1f} on average"
    )


def draw_preset(runs: dict[str, pd.DataFrame], traces: Path) -> Any:
    figure, (trips, ways) = plt.subplots(2, 2, figsize=(10, 6.5), layout="constrained", sharex="col")
    for label, delays in measured_trips(traces).items():
        draw(trips, label, delays)
        print_slots(label, delays)
    for sky in ("gen1", "gen2"):
        delays = round_trips(runs[sky])
        draw(trips, f"preset, {sky}", delays)
        print_slots(f"preset, {sky}", delays)
        for way, sender in (("up", "home"), ("down", "server")):
            sent = requests(runs[sky], sender)
            draw(ways, f"preset, {sky}, {way}", sent[sent.fate == "delivered"])
            print(f"  {(sent.fate != 'delivered').mean():.3%} of {len(sent)} lost")
    for (spread, response), what in ((trips, "round trip"), (ways, "one-way delay")):
        spread.set(xlim=(-20, 30), xlabel=f"{what} less its median (ms)", ylabel="share of packets")
        response.set(xlabel="sent after a boundary (ms)", ylabel=f"mean {what} less its median (ms)")
        spread.legend()
    return figure


def compare_replay(packets: pd.DataFrame, traces: Path) -> None:
    arrived = packets[packets.fate == "delivered"]
    bulk = arrived[arrived["from"] == "rates"]
    left_s = (bulk.sent_ns + bulk.wait_ns - bulk.jitter_ns) // 10**9
    chances = np.bincount(np.loadtxt(traces / "leoreplayer-bandwidth.txt", dtype=int) // 1000)[2:119]
    for when, second in (("as sent", left_s), ("as delivered", bulk.due_ns // 10**9)):
        error = abs(bulk.bytes.groupby(second).sum().loc[2:118] / (1500 * chances) - 1)
        print(f"replayed throughput a second, {when}: off by {error.median():.2%}, at most {error.max():.2%}")
    halves = np.loadtxt(traces / "leoreplayer-delay.txt")
    pings = arrived[(arrived["from"] == "delays") | (arrived.to == "delays")]
    error = abs(pings.ms - halves[pings.sent_ns // 10**7 % len(halves)])
    print(f"replayed delay: off by {error.median():.3f} ms; {(error < 1).mean():.2%} are within 1 ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", type=Path)
    parser.add_argument("figure", type=Path)
    parser.add_argument("--skein", type=Path, default=Path("build/skein"))
    arguments = parser.parse_args()

    scenarios = {sky: SCENARIO.format(sky=sky) for sky in ("gen1", "gen2")}
    runs = emulate(arguments.skein, {**scenarios, "replay": REPLAY.format(traces=arguments.traces.resolve())})
    draw_preset(runs, arguments.traces).savefig(arguments.figure, dpi=100)
    compare_replay(runs["replay"], arguments.traces)


if __name__ == "__main__":
    main()
