#!/usr/bin/python3
"""Draws one flow's delay over time, and its distribution near and away from handovers.

    examples/analysis/figure.py RESULT london new-york delay.pdf

Needs Debian's python3-pandas and python3-matplotlib.
"""

import argparse
import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np
import pandas as pd

NEAR_HANDOVER_S = 0.25


def read_table(path: Path) -> pd.DataFrame:
    """Keeps names as text, even `NA` or `007`."""
    names = dict.fromkeys(["from", "to", "node", "endpoint", "detail"], "category")
    return pd.read_csv(path, dtype=names, keep_default_na=False, na_values=[""])


def load(result: Path, sender: str, receiver: str) -> tuple[pd.DataFrame, pd.Series]:
    """The flow's packets, and the times of either end's handovers."""
    packets = read_table(result / "packets.csv")
    flow = packets[(packets["from"] == sender) & (packets["to"] == receiver)].copy()
    flow["sent_s"] = flow["sent_ns"] / 1e9
    flow["delay_ms"] = (flow["released_ns"] - flow["sent_ns"] + flow["lag_ns"].fillna(0)) / 1e6

    handovers = read_table(result / "handovers.csv")
    times = handovers.loc[handovers["endpoint"].isin([sender, receiver]), "time_ns"] / 1e9
    flow["near_handover"] = False
    for time in times:
        flow["near_handover"] |= (flow["sent_s"] - time).abs() <= NEAR_HANDOVER_S
    return flow, times


def draw(flow: pd.DataFrame, handovers: pd.Series) -> plt.Figure:
    figure, (series, cdf) = plt.subplots(1, 2, figsize=(7, 2.4), width_ratios=[2, 1], layout="constrained")
    delivered, lost = flow[flow["fate"] == "delivered"], flow[flow["fate"] != "delivered"]
    series.plot(delivered["sent_s"], delivered["delay_ms"], ".", markersize=2, rasterized=True)
    full_height = series.get_xaxis_transform()
    series.vlines(handovers, 0, 1, "grey", "dotted", linewidth=0.8, transform=full_height, label="handover")
    series.vlines(lost["sent_s"], 0, 0.05, "tab:red", transform=full_height, label=f"lost ({len(lost)})")
    series.set(xlabel="Time (s)", ylabel="One-way delay (ms)")
    series.legend(fontsize="small", loc="lower left", bbox_to_anchor=(0, 1), ncols=2, frameon=False)

    shares = np.linspace(0, 1, 1001)
    for near, group in delivered.groupby("near_handover"):
        cdf.plot(group["delay_ms"].quantile(shares), shares, label="near a handover" if near else "elsewhere")
    cdf.set(xlabel="One-way delay (ms)", ylabel="CDF")
    cdf.legend(fontsize="small")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("result", type=Path, help="a folder from `skein run --out`")
    parser.add_argument("sender")
    parser.add_argument("receiver")
    parser.add_argument("figure", type=Path, help="a .pdf, .svg or .png to write")
    arguments = parser.parse_args()

    summary = json.loads((arguments.result / "summary.json").read_text())
    flow, handovers = load(arguments.result, arguments.sender, arguments.receiver)
    if flow.empty:
        sys.exit(f"no packet was sent from {arguments.sender} to {arguments.receiver}")
    figure = draw(flow, handovers)
    if summary["verdict"] not in ("valid", "usable"):
        figure.suptitle(f"This run was {summary['verdict']}", color="tab:red", fontsize="medium")
    figure.savefig(arguments.figure, dpi=300)


if __name__ == "__main__":
    main()
