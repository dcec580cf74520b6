"""A routing controller: a link's weight is its length, plus a price that rises while it is too full."""

import json
import sys
from collections import defaultdict
from typing import Any

KM_PER_NS = 0.000299792458
WANTED_LOAD = 0.8  # Of a link's rate.
STEP_KM = 2000  # For each whole rate above that.

prices: dict[tuple[str, str], float] = defaultdict(float)


def weigh(link: dict[str, Any], seconds: float) -> dict[str, Any]:
    ends = link["from"], link["to"]
    load = 8 * (link["bytes"] + link["dropped_bytes"]) / seconds / link["rate_bps"]
    step = STEP_KM * min(load - WANTED_LOAD, 1)
    # A price falls slowly, so that traffic does not rush back.
    prices[ends] = max(0, prices[ends] + (step if step > 0 else step / 20))
    return {"from": ends[0], "to": ends[1], "weight": round(link["delay_ns"] * KM_PER_NS + prices[ends])}


def main() -> None:
    for line in sys.stdin:
        view = json.loads(line)
        seconds = view["span_ns"] / 1e9 or 1  # The first view has measured nothing.
        print(json.dumps({"weights": [weigh(link, seconds) for link in view["links"]]}), flush=True)
        drops = sum(link["drops"] for link in view["links"])
        print(f"{view['time_ns'] / 1e9:g} s: {drops} packets dropped", file=sys.stderr)


if __name__ == "__main__":
    main()
