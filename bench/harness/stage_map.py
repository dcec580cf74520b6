"""Which stage of a hop each function belongs to. It goes by source file, so a new function needs no entry."""

import re
from pathlib import Path

from harness.commands import output

# Each budget, in instructions a hop, and the stages that share it. See journal/stages-of-a-hop.md.
BUDGETS = {
    "route and buckets": (35, ["route and buckets"]),
    "the sort": (18, ["the sort"]),
    "filing": (12, ["filing"]),
    "between slabs": (5, ["between slabs"]),
    "once a packet": (25, ["drawing births", "taking births", "terminals' links", "cells", "delivery"]),
    "the rest": (0, ["the rest"]),
}
WAITING = "waiting and kernel"
OUTSIDE = ["link state", WAITING]

# The first that matches "SOURCE FUNCTION" counts. What is inlined belongs to its caller, and a
# template's source is any one that uses it.
_RULES = [
    (WAITING, r"^dataplane/scheduler/|\[kernel\]|sched_yield|nanosleep|clock_gettime|UnpacedEngine"),
    (WAITING, r"(Worker|BirthSupply)::(turn|is_ready|has_room_for)$|::low_watermark"),
    ("between slabs", r"(In|Out)box<|Intake::receive|send_leavers"),
    ("filing", r"TimingWheel::|^dataplane/engine/\S+ (.*::)?file\w*$"),
    ("between slabs", r"^dataplane/(exchange/|engine/(post|dispatcher|worker_slabs))"),
    ("cells", r"^dataplane/(cell/|engine/cell_)"),
    ("the sort", r"^dataplane/engine/(bins|due_list)|__memset"),
    ("delivery", r"^dataplane/engine/(deliveries|fates|lateness)|Worker::run_window"),
    ("taking births", r"^dataplane/(engine/(intake|birth)|packet/)"),
    (
        "terminals' links",
        r"^dataplane/engine/\w*downlinks|^model/(link/|traffic/\w*link|topology/link_rates)",
    ),
    ("drawing births", r"^model/traffic/|hwy"),
    ("route and buckets", r"^dataplane/engine/(\w*hop|forwarder|bucket|lanes)|^model/bucket/"),
    ("link state", r"^model/(orbit|routing|handover|timeline|placement|topology)/"),
]


def stage_of(source: str, function: str) -> str:
    return next(
        (stage for stage, pattern in _RULES if re.search(pattern, f"{source} {function}")), "the rest"
    )


def short_name(function: str) -> str:
    """The same for each instruction set."""
    return re.sub(r"skein::|\(anonymous namespace\)::|\bN_\w+::", "", function).partition("(")[0]


class Sources:
    """Each function's source file, from the libraries of a build."""

    def __init__(self, build: Path) -> None:
        libraries = sorted((build / "src").rglob("libskein_*.a"))
        symbols, names = (
            output("nm", "--print-file-name", "--defined-only", "--no-sort", how, *libraries).splitlines()
            for how in ("--no-demangle", "--demangle")
        )
        self._functions: dict[str, tuple[str, str]] = {}
        line = re.compile(re.escape(f"{build}/src/") + r"(.*)/[^/]*\.a:(\w+)\.\S*:\w+ [TtWw] (.*)")
        for symbol, name in zip(map(line.match, symbols), map(line.match, names), strict=True):
            if symbol and name:
                self._functions.setdefault(symbol[3], (f"{name[1]}/{name[2]}", short_name(name[3])))

    def of(self, symbol: str) -> tuple[str, str]:
        """Its source and its short name. Another library's has no source."""
        return self._functions.get(symbol, ("", symbol))
