"""Reads, varies and writes scenario files."""

import json
import re
import tomllib
from datetime import datetime
from pathlib import Path
from typing import Any

from harness.settings import ROOT, BenchError

Scenario = dict[str, Any]

HALYARD = ROOT / "examples/halyard/halyard.toml"
MAINSAIL = ROOT / "examples/mainsail/mainsail.toml"

_PREFIXES = {"": 1.0, "k": 1e3, "M": 1e6, "G": 1e9, "T": 1e12}
_UNITS = {
    **{prefix + unit: factor for prefix, factor in _PREFIXES.items() for unit in ("bit/s", "bps", "B")},
    **{"ns": 1e-9, "us": 1e-6, "ms": 1e-3, "s": 1.0, "min": 60.0, "h": 3600.0},
}


def load(file: Path) -> Scenario:
    """With absolute paths to its CSV files, so that it can be written anywhere."""
    scenario = tomllib.loads(file.read_text())
    for entry in scenario.get("gateways", []) + scenario.get("terminals", []):
        for key in entry.keys() & {"file", "around"}:
            if not entry[key].startswith("preset:"):
                entry[key] = str((file.parent / entry[key]).resolve())
    return scenario


def vary(base: Scenario, changes: Scenario) -> Scenario:
    """Tables are merged key by key. Lists and plain values are replaced."""
    varied = dict(base)
    for key, value in changes.items():
        varied[key] = base.get(key, {}) | value if isinstance(value, dict) else value
    return varied


def _toml(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {_toml(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(_toml, value)) + "]"
    if isinstance(value, datetime):
        return value.isoformat()
    return json.dumps(value, ensure_ascii=False)


def write(scenario: Scenario, file: Path) -> Path:
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text("".join(f"{key} = {_toml(value)}\n" for key, value in scenario.items()))
    return file


def quantity(text: str) -> float:
    """In seconds, bytes or bits a second."""
    match = re.fullmatch(r"([0-9.]+) ?(\S+)", text)
    if not match or match[2] not in _UNITS:
        raise BenchError(f'cannot read "{text}"; use one of {", ".join(_UNITS)}')
    return float(match[1]) * _UNITS[match[2]]


def packets_asked(resolved: Scenario) -> float | None:
    """The synthetic packets that a result's scenario.toml asks for, worked out without skein.

    None if a cell is kept busy, since only skein knows a cell's mean rate.
    """
    duration = quantity(resolved["duration"])
    packets = 0.0
    for traffic in resolved.get("traffic", []):
        if "busy" in traffic:
            return None
        sizes = traffic.get("sizes") or [{"size": traffic["size"], "share": 1}]
        shares = sum(size["share"] for size in sizes)
        mean_bytes = sum(quantity(size["size"]) * size["share"] for size in sizes) / shares
        stop = min(duration, quantity(traffic.get("stop", resolved["duration"])))
        seconds = max(0.0, stop - quantity(traffic["start"]))
        packets += quantity(traffic["rate"]) / 8 / mean_bytes * seconds
    return packets
