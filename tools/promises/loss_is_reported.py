"""Promise 5: a lost host's nodes are reported down, and the run is marked degraded."""

import json
from collections.abc import Iterator

from . import moves
from .evidence import MS, SECOND, Evidence
from .record import Fault, Told

# Both count from `host_timeout`. The promise is 0.7 s, and the rest is for stalls too short to be recorded.
REPORTED_WITHIN_NS = SECOND
# For a fault that outlasts its record, and for the heartbeats around a pause.
HARMLESS_NS = -200 * MS


def _is_stall_of_all(evidence: Evidence, fault: Fault) -> bool:
    return fault.kind == "pause" and set(fault.hosts) >= evidence.result.hosts.keys()


def _time_to_report(evidence: Evidence, fault: Fault) -> int:
    """A host does not count the time for which it stood still itself. One witness is enough to report a
    silent host, but either end of a cut may be needed to say which is down."""
    began = evidence.result.run_time(fault.unix_ns)
    deadlines = dict.fromkeys(evidence.result.hosts, began + evidence.host_timeout_ns + REPORTED_WITHIN_NS)
    for stall in evidence.result.summary.get("stalls", []):
        host, start = stall["host"], stall["time_ns"]
        if start < deadlines[host]:
            deadlines[host] += max(0, start + stall["length_ns"] - max(start, began))
    if fault.kind == "cut":
        return int(max(deadlines.values()) - began)
    witnesses = deadlines.keys() - evidence.result.lost_hosts - set(fault.hosts)
    return int(min((deadlines[host] for host in witnesses), default=max(deadlines.values())) - began)


def _is_bridged(evidence: Evidence, fault: Fault) -> bool:
    """A cut that left some host to pass on their streams, and after which they did not part."""
    hosts = evidence.result.hosts
    return (
        fault.kind == "cut"
        and bool(hosts.keys() - {*fault.hosts, *fault.others})
        and bool(fault.others)
        and not any(
            a in hosts[b]["lost_by"] or b in hosts[a]["lost_by"] for a in fault.hosts for b in fault.others
        )
    )


def _fatal_faults(evidence: Evidence) -> list[Fault]:
    """Those that hit the run while it went on, and lasted well past the silence that hosts put up with."""
    result = evidence.result
    return [
        fault
        for fault in evidence.record.faults
        if 0 < result.run_time(fault.unix_ns) < result.summary["duration_ns"]
        and result.hosts.keys() >= {*fault.hosts, *fault.others}
        and (fault.kind == "kill" or fault.seconds * SECOND > _time_to_report(evidence, fault))
        and not _is_stall_of_all(evidence, fault)
        and not _is_bridged(evidence, fault)
    ]


def _unreported(fault: Fault, down: set[str]) -> set[str]:
    """Of two hosts that are cut apart, either may be the one that is called down."""
    if fault.kind == "cut" and down >= set(fault.others):
        return set()
    return set(fault.hosts) - down


def _result(evidence: Evidence, fault: Fault) -> Iterator[str]:
    result = evidence.result
    deadline = result.run_time(fault.unix_ns) + _time_to_report(evidence, fault)
    in_time = {name for name in result.lost_hosts if result.hosts[name]["down_at_ns"] <= deadline}
    if missing := _unreported(fault, in_time):
        yield f"the result does not have {', '.join(sorted(missing))} down in time after the {fault.kind}"
    if result.summary["verdict"] != "degraded":
        yield f"the verdict is {result.summary['verdict']} after a {fault.kind}"


def _states(told: Told) -> dict[str, str]:
    """Each host's, in an answer of `status --json`."""
    if told.subcommand != "status" or not told.stdout.startswith("{"):
        return {}
    return {host["name"]: host["state"] for host in json.loads(told.stdout).get("hosts", [])}


def _down(told: Told) -> set[str]:
    return {name for name, state in _states(told).items() if state == "down"}


def _is_after_the_run(evidence: Evidence, told: Told) -> bool:
    """With no run, `up` only means that a host answers."""
    result = evidence.result
    stop = result.summary["stopped"]
    due = stop["time_ns"] if stop else result.summary["duration_ns"]
    # A run goes on for seconds past that, while its applications end, and it catches up and drains.
    times = (row[column] or 0 for row in result.packets for column in ("sent_ns", "released_ns"))
    has_ended = result.run_time(told.ended_unix_ns) > max([due, result.summary["time_ns"], *times])
    return has_ended and not json.loads(told.stdout).get("running", True)


def _clients(evidence: Evidence, fault: Fault) -> Iterator[str]:
    for told in evidence.record.told:
        if told.subcommand == "run" and told.status in (0, 4, 6):
            yield f"the client exited {told.status} after a {fault.kind}"
        asked_in_time = told.started_unix_ns >= fault.unix_ns + _time_to_report(evidence, fault)
        if asked_in_time and _states(told) and not _is_after_the_run(evidence, told):
            if missing := _unreported(fault, _down(told)):
                yield f"status still had {', '.join(sorted(missing))} up too long after the {fault.kind}"


def _nodes(evidence: Evidence) -> Iterator[str]:
    result = evidence.result
    for endpoint, host in evidence.host_of.items():
        listed = endpoint in result.hosts[host]["nodes_down"]
        if listed != (host in result.lost_hosts):
            yield f"{host} is {result.hosts[host]['state']}, but its endpoint {endpoint} is not"
    if result.lost_hosts and result.summary["verdict"] not in ("degraded", "incomplete"):
        yield f"a host is down, yet the verdict is {result.summary['verdict']}"


def _one_side(evidence: Evidence) -> Iterator[str]:
    """The hosts that are up have all kept each other."""
    result = evidence.result
    up = result.hosts.keys() - result.lost_hosts
    for name in sorted(up):
        if others := up.intersection(result.hosts[name]["lost_by"]):
            yield f"{name} and {min(others)} are both up, though they parted"


def _false_alarms(evidence: Evidence) -> Iterator[str]:
    harmed = {
        host
        for fault in evidence.record.faults
        if fault.kind == "kill" or fault.seconds * SECOND > evidence.host_timeout_ns + HARMLESS_NS
        if not _is_stall_of_all(evidence, fault)
        for host in fault.hosts + fault.others
    }
    for host in sorted(evidence.result.lost_hosts - harmed):
        yield f"{host} is reported down, though nothing happened to it"


def _disagreements(evidence: Evidence) -> Iterator[str]:
    """After one fault, `status` has no host down that the result has up."""
    if len(evidence.record.faults) > 1:
        return
    for told in evidence.record.told:
        wrong = _down(told) - evidence.result.lost_hosts
        # With no run, `down` only means that a host did not answer.
        if wrong and "verdict" in json.loads(told.stdout):
            yield f"status had {', '.join(sorted(wrong))} down, and the result does not"


def _stale(evidence: Evidence, fault: Fault) -> Iterator[str]:
    """A host that wakes from a long pause releases nothing more."""
    worst = evidence.result.summary["releases"]["max_late_ns"]
    if worst > 0.95 * fault.seconds * SECOND:
        yield f"a hop was released {worst} ns late, after the pause"
    paused = evidence.result.run_time(fault.unix_ns)
    for endpoint, log in evidence.probes.items():
        if evidence.host_of.get(endpoint) in fault.hosts:
            times = (evidence.run_time(endpoint, received.at) for received in log.received if received.exact)
            if stale := sum(
                time is not None and time > paused + evidence.host_timeout_ns + 100 * MS for time in times
            ):
                yield f"{endpoint} was handed {stale} datagrams after its host was lost"


def check(evidence: Evidence) -> Iterator[str]:
    yield from _nodes(evidence)
    yield from _one_side(evidence)
    yield from moves.check_owners(evidence)
    incomplete = evidence.result.summary["verdict"] == "incomplete"
    faults = _fatal_faults(evidence)
    killed = {host for fault in faults if fault.kind == "kill" for host in fault.hosts}
    if killed >= evidence.result.hosts.keys():
        if not incomplete:
            yield f"every host died, yet the verdict is {evidence.result.summary['verdict']}"
        return
    yield from _false_alarms(evidence)
    yield from _disagreements(evidence)
    for fault in faults:
        yield from _result(evidence, fault)
        yield from _clients(evidence, fault)
        if fault.kind == "pause":
            yield from _stale(evidence, fault)
