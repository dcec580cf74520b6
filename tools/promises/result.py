"""Reads a result folder."""

import csv
import hashlib
import json
import tomllib
from functools import cached_property
from pathlib import Path
from typing import Any

Row = dict[str, Any]


def _cell(column: str, text: str) -> Any:
    if column in ("digest", "detail"):
        return text
    for number in (int, float):
        try:
            return number(text)
        except ValueError:
            pass
    return text or None


def file_digests(folder: Path) -> dict[str, str]:
    files = (path for path in sorted(folder.rglob("*")) if path.is_file())
    return {str(path.relative_to(folder)): hashlib.sha256(path.read_bytes()).hexdigest() for path in files}


class Result:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.summary: dict[str, Any] = json.loads((folder / "summary.json").read_text())
        self._tables: dict[str, list[Row]] = {}

    def table(self, name: str) -> list[Row]:
        """The rows of NAME.csv. Numbers are numbers, and an empty cell other than `detail` is None."""
        if name not in self._tables:
            with (self.folder / f"{name}.csv").open(newline="") as file:
                rows = csv.DictReader(file)
                self._tables[name] = [{key: _cell(key, text) for key, text in row.items()} for row in rows]
        return self._tables[name]

    @property
    def packets(self) -> list[Row]:
        return self.table("packets")

    @cached_property
    def scenario_text(self) -> str:
        return (self.folder / "scenario.toml").read_text()

    @cached_property
    def scenario(self) -> dict[str, Any]:
        return tomllib.loads(self.scenario_text)

    @cached_property
    def hosts(self) -> dict[str, dict[str, Any]]:
        return {host["name"]: host for host in self.summary["hosts"]}

    @property
    def endpoints(self) -> set[str]:
        """One entry of the scenario may make many. A table that lacks one must not switch its checks off."""
        listed = {str(row["node"]) for row in self.table("places") if row["kind"] == "endpoint"}
        return listed | set(self.entries)

    @property
    def entries(self) -> dict[str, dict[str, Any]]:
        """The scenario's endpoints, under their own names and those of their links."""
        return {
            each["name"] + ending: each
            for each in self.scenario.get("endpoints", [])
            for ending in ["", *(f".{link['name']}" for link in each.get("links", []))]
        }

    @property
    def lost_hosts(self) -> set[str]:
        return {name for name, host in self.hosts.items() if host["state"] == "down"}

    def run_time(self, unix_ns: int) -> int:
        return unix_ns - int(self.summary["start_unix_ns"])

    def app_output(self, name: str) -> str:
        return (self.folder / "apps" / f"{name}.out").read_text()
