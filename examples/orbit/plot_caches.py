#!/usr/bin/python3
"""plot_caches.py RESULT: compares the caches of cache.toml, and draws RESULT/caches.png.

Needs Debian's python3-pandas and python3-matplotlib.
"""

import sys
from pathlib import Path

import matplotlib.pyplot as plt
import pandas as pd
from user import PATIENCE_S

CACHES = {"pop": ("at the PoP", "tab:orange"), "orbit": ("in orbit", "tab:blue")}


def main(result: Path) -> None:
    logs = sorted(result.glob("apps/user-*.out"))
    handovers = pd.read_csv(result / "handovers.csv")
    layout = {"width_ratios": (3, 1), "sharey": "row", "sharex": "col", "layout": "constrained"}
    figure, axes = plt.subplots(len(logs), 2, figsize=(8, 2.3 * len(logs)), squeeze=False, **layout)
    for log, (over_time, spread) in zip(logs, axes):
        user, fetches = log.stem.removeprefix("user-"), pd.read_csv(log)
        fetches = fetches[fetches["time_s"] < fetches["time_s"].max() - PATIENCE_S]  # The caches stop too.
        for cache, (label, colour) in CACHES.items():
            asked = fetches[fetches["cache"] == cache]
            answered = asked[asked["outcome"] != "lost"]
            took = answered["took_ms"].sort_values()
            over_time.plot(
                answered["time_s"], answered["took_ms"], ".", markersize=1.5, color=colour, alpha=0.15
            )
            means = answered.groupby(answered["time_s"] // 1.5)[["time_s", "took_ms"]].mean()
            over_time.plot(means["time_s"], means["took_ms"], color=colour)
            spread.plot(100 * took.rank(pct=True, method="first"), took, color=colour, label=label)
            print(
                f"{user}, {label}: median {took.median():.1f} ms, mean {took.mean():.1f} ms,",
                f"{(asked['outcome'] == 'hit').mean():.0%} hits,",
                f"{len(asked) - len(answered)} of {len(asked)} lost",
            )
        for time_ns in handovers[handovers["endpoint"] == user]["time_ns"]:
            over_time.axvline(time_ns / 1e9, color="grey", linewidth=0.6)
        top = 1.2 * fetches[fetches["outcome"] != "lost"]["took_ms"].quantile(0.99)
        over_time.set(ylabel=f"{user.title()}: time to fetch (ms)", ylim=(0, top))
    axes[0, 1].legend(title="Cache", fontsize="small")
    axes[-1, 0].set_xlabel("Run time (s). Curves are means, and grey lines are handovers")
    axes[-1, 1].set_xlabel("Percentile")
    figure.savefig(result / "caches.png", dpi=120)


if __name__ == "__main__":
    main(Path(sys.argv[1])) if len(sys.argv) == 2 else sys.exit(__doc__)
