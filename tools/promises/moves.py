"""Each satellite has one host at a time, wherever its plane moves, and goes down with that host."""

from collections import Counter
from collections.abc import Iterator
from typing import Any

from .evidence import Evidence
from .result import Result


def _satellites(result: Result) -> list[str]:
    """In skein's order. Empty if a shell comes from a file, which names its own."""
    shells = result.scenario.get("shells", [])
    if "moves" not in result.summary or not all("per_plane" in shell for shell in shells):
        return []
    return [
        f"{shell['name']}/{plane}/{place}"
        for shell in shells
        for plane in range(shell["planes"])
        for place in range(shell["per_plane"])
    ]


def _named(satellites: list[str], runs: list[dict[str, Any]]) -> list[str]:
    return [
        name
        for run in runs
        for name in satellites[satellites.index(run["first"]) : satellites.index(run["last"]) + 1]
    ]


def _tenures(result: Result) -> dict[str, list[tuple[int, str]]]:
    """From when each host had each satellite, latest first."""
    satellites = _satellites(result)
    tenures = {
        name: [(0, host["name"])]
        for host in (result.hosts.values() if satellites else ())
        for name in _named(satellites, host["satellites"])
    }
    for move in reversed(result.summary["moves"] if satellites else []):
        for name in tenures.keys() & _named(satellites, [move]):
            tenures[name][-1:] = [(move["time_ns"], move["to"]), (0, move["from"])]
    return tenures


def check_hops(evidence: Evidence) -> Iterator[str]:
    """Only those between satellites: an endpoint's links are on its own host."""
    tenures = _tenures(evidence.result)
    for hop in evidence.result.table("hops"):
        if tenures.keys() >= {hop["from"], hop["to"]} and hop["host"] not in evidence.result.lost_hosts:
            host = next(host for since, host in tenures[hop["from"]] if since <= hop["arrived_ns"])
            if hop["host"] != host:
                yield f"packet {hop['id']} left {hop['from']} on {hop['host']}, while {host} had it"


def check_owners(evidence: Evidence) -> Iterator[str]:
    result = evidence.result
    if not (satellites := _satellites(result)):
        return
    last = {name: _named(satellites, host["satellites"]) for name, host in result.hosts.items()}
    owners = Counter(name for names in last.values() for name in names)
    if wrong := [name for name in satellites if owners[name] != 1]:
        yield f"{len(wrong)} satellites have no host or several, such as {wrong[0]}"
    for name, host in result.hosts.items():
        expected = set(last[name]) if name in result.lost_hosts else set()
        if set(host["nodes_down"]).intersection(satellites) != expected:
            yield f"the satellites that are down with {name} are not those that it had"
    for change in result.scenario.get("changes", []):
        name = change.get("by", "").removeprefix("the loss of ")
        if name in result.lost_hosts and set(change["satellites"]) != set(last[name]):
            yield f"the satellites that left the sky with {name} are not those that it had"
    if result.summary["moves"] and result.summary["sync"] == "loose":
        yield "planes moved in loose order"
