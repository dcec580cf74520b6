"""An event that was answered with a time is in the result, and one that was refused is not."""

import json
from collections.abc import Iterator
from typing import Any

from .evidence import MS, SECOND, Evidence
from .record import Told

UNITS = {"ns": 1, "us": 1000, "ms": MS, "s": SECOND, "min": 60 * SECOND}


def _holds_from(change: dict[str, Any]) -> int:
    number, unit = change.get("at", change["known"]).split()
    return round(float(number) * UNITS[unit])


def _node(told: Told) -> str | None:
    return next((word.removeprefix("node=") for word in told.arguments if word.startswith("node=")), None)


def check(evidence: Evidence) -> Iterator[str]:
    """Judges `event --json node=NODE ...`, where no two name the same node."""
    result = evidence.result
    changes = [change for change in result.scenario.get("changes", []) if change.get("by") == "skein event"]
    comments = [line for line in result.scenario_text.splitlines() if line.startswith("#")]
    for told in evidence.record.told:
        if told.subcommand != "event" or "--json" not in told.arguments or not (node := _node(told)):
            continue
        times = [_holds_from(change) for change in changes if change.get("node") == node]
        if told.status == 0:
            is_another_sides = result.lost_hosts and any(f'"{node}"' in line for line in comments)
            if times != [at := json.loads(told.stdout)["at_ns"]] and not is_another_sides:
                yield f"the event on {node} was to hold from {at} ns, but the log has it at {times}"
        elif times and "lost touch" not in told.stderr:
            yield f"the event on {node} is in the log, but was refused: {told.stderr.strip()}"
