"""Each satellite has one host at a time, wherever its plane moves, goes down with that host, and comes back
only on another."""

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


def _steps(result: Result) -> dict[str, list[dict[str, Any]]]:
    """Each satellite's moves and takeovers, in order."""
    satellites = _satellites(result)
    steps: dict[str, list[dict[str, Any]]] = {name: [] for name in satellites}
    takeovers = [{**each, "time_ns": each["down_ns"]} for each in result.summary.get("takeovers", [])]
    for step in sorted(result.summary.get("moves", []) + takeovers, key=lambda step: int(step["time_ns"])):
        for name in _named(satellites, [step] if satellites else []):
            steps[name].append(step)
    return steps


def _listers(result: Result) -> dict[str, list[str]]:
    """The hosts that list each satellite as one that they had last."""
    satellites = _satellites(result)
    listers: dict[str, list[str]] = {name: [] for name in satellites}
    for host in result.hosts.values() if satellites else ():
        for name in _named(satellites, host["satellites"]):
            listers[name].append(host["name"])
    return listers


def _tenures(result: Result) -> dict[str, list[tuple[int, str]]]:
    """From when each host had each satellite, latest first."""
    tenures = {name: [(0, hosts[0])] for name, hosts in _listers(result).items() if hosts}
    for name, steps in _steps(result).items():
        if steps:
            tenures[name] = [(0, steps[0]["from"])]
        for step in steps:
            if "back_ns" in step:
                tenures[name].insert(0, (step["time_ns"], "no host"))
            tenures[name].insert(0, (step.get("back_ns", step["time_ns"]), step["to"]))
    return tenures


def check_hops(evidence: Evidence) -> Iterator[str]:
    """Only those between satellites: an endpoint's links are on its own host.

    With a lead, the front's host has every satellite for real packets.
    """
    tenures = _tenures(evidence.result)
    if front := evidence.result.summary.get("front_host"):
        tenures = dict.fromkeys(tenures, [(0, front)])
    for hop in evidence.result.table("hops"):
        if tenures.keys() >= {hop["from"], hop["to"]} and hop["host"] not in evidence.result.lost_hosts:
            host = next(host for since, host in tenures[hop["from"]] if since <= hop["arrived_ns"])
            if hop["host"] != host:
                yield f"packet {hop['id']} left {hop['from']} on {hop['host']}, while {host} had it"


def _has_one_host(listers: list[str], steps: list[dict[str, Any]]) -> bool:
    if not steps:
        return len(listers) == 1
    lost_with = [step["from"] for step in steps if "back_ns" in step]
    is_handed_on = all(one["to"] == after["from"] for one, after in zip(steps, steps[1:]))
    return is_handed_on and sorted(listers) == sorted([*lost_with, steps[-1]["to"]])


def _check_takeovers(result: Result) -> Iterator[str]:
    logged = {
        (change.get("by"), change["known"], change.get("until"))
        for change in result.scenario.get("changes", [])
    }
    for each in result.summary.get("takeovers", []):
        gap = (f"{each[key] // 10**6} ms" for key in ("down_ns", "back_ns"))
        if each["from"] not in result.lost_hosts:
            yield f"{each['to']} took satellites over from {each['from']}, which is not down"
        elif (f"the loss of {each['from']}", *gap) not in logged:
            yield f"{each['to']} took satellites over from {each['from']}, but the log lacks their gap"


def check_owners(evidence: Evidence) -> Iterator[str]:
    result = evidence.result
    if not (satellites := _satellites(result)):
        return
    last = {name: _named(satellites, host["satellites"]) for name, host in result.hosts.items()}
    listers, steps = _listers(result), _steps(result)
    if wrong := [name for name in satellites if not _has_one_host(listers[name], steps[name])]:
        yield f"{len(wrong)} satellites have no host or several, such as {wrong[0]}"
    yield from _check_takeovers(result)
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
