#!/usr/bin/python3
"""Draws DIR/figure.png: what shortest and balanced routes deliver of a hot spot, and the most that any could.

The runs are offline. Needs Debian's python3-pandas, python3-scipy and python3-matplotlib.
"""

import argparse
import subprocess
from pathlib import Path

import matplotlib.pyplot as plt
import pandas as pd
from scipy.optimize import linprog
from scipy.sparse import dok_matrix

HERE = Path(__file__).resolve().parent
BUILT = HERE.parents[1] / "build/skein"
GATEWAY = "virginia"
SETTLED_NS = 2e9
LIGHT_MBPS = 40  # No link drops any of this.


def run(options: argparse.Namespace, mbps: int, balance: str) -> pd.DataFrame:
    """Returns each link's rate and mean load in Mbit/s, once the routes have settled."""
    out = options.out / f"{mbps}-{balance}"
    sets = ["--set", f"traffic.0.rate={mbps} Mbit/s", "--set", f"routing.balance={balance}"]
    command = [options.skein, "run", HERE / "hot-spot.toml", "--offline", "--out", out, *sets]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    rows = pd.read_csv(out / "loads.csv")
    rows = rows[(rows["from"] != rows["to"]) & (rows.time_ns >= SETTLED_NS)]
    rows = rows.assign(rate=rows.rate_bps / 1e6, load=8e3 * rows["bytes"] / rows.span_ns)
    return rows.groupby(["from", "to"], as_index=False)[["rate", "load"]].mean()


def delivered(links: pd.DataFrame) -> float:
    return float(links[links["to"] == GATEWAY].load.sum())


def optimum(light: pd.DataFrame, mbps: int) -> float:
    """The most that reaches the gateway, if each link may carry any amount up to its rate.

    A satellite's share of the traffic is what it sends on, less what it gets from others, in the light run.
    """
    own = light.groupby("from").load.sum() - light.groupby("to").load.sum()
    own = own.drop(GATEWAY).clip(lower=0)
    row_of = {satellite: row for row, satellite in enumerate(own.index)}
    # The variables are what each satellite takes from its terminals, and then what each link carries.
    balance = dok_matrix((len(own), len(own) + len(light)))
    balance.setdiag(1)
    for column, ends in enumerate(zip(light["from"], light["to"]), len(own)):
        for end, sign in zip(ends, (-1, 1)):
            if end != GATEWAY:
                balance[row_of[end], column] = sign
    most = [*(mbps * own / own.sum()), *light.rate]
    gains = [-1] * len(own) + [0] * len(light)
    return float(-linprog(gains, A_eq=balance, b_eq=[0] * len(own), bounds=[(0, top) for top in most]).fun)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, metavar="DIR")
    parser.add_argument("--skein", default=BUILT if BUILT.exists() else "skein")
    parser.add_argument("--mbps", type=int, nargs="+", default=range(250, 3001, 250))
    options = parser.parse_args()
    light = run(options, LIGHT_MBPS, "false")
    table = pd.DataFrame(
        {
            "optimum": [optimum(light, mbps) for mbps in options.mbps],
            "balanced": [delivered(run(options, mbps, "true")) for mbps in options.mbps],
            "shortest paths": [delivered(run(options, mbps, "false")) for mbps in options.mbps],
        },
        index=pd.Index(options.mbps, name="offered"),
    ).round(1)
    table.to_csv(options.out / "delivered.csv")
    print(table)
    _, axes = plt.subplots(figsize=(6, 3.6), layout="constrained")
    table.plot(ax=axes, style=["k--", "o-", "s-"], xlabel="Offered, Mbit/s", ylabel="Delivered, Mbit/s")
    axes.set_ylim(bottom=0)
    plt.savefig(options.out / "figure.png", dpi=120)


if __name__ == "__main__":
    main()
