"""Promise 3: each hop uses one published epoch, and epochs apply in order on every host."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from . import moves
from .evidence import Evidence
from .result import Row

# How long before a host's `down_at_ns` either of two may have given up the other.
NOTICED_WITHIN_NS = 0.1e9
NOTICED_PAST_THE_TIMEOUT_NS = 1e9  # Across a cut.


def _grouped(rows: list[Row], column: str) -> dict[object, list[Row]]:
    groups = defaultdict(list)
    for row in rows:
        groups[row[column]].append(row)
    return groups


def _have_parted(evidence: Evidence, a: Row, b: Row) -> bool:
    """Two hosts may differ on an epoch only if one of them applied it after giving up the other."""
    hosts = evidence.result.hosts
    for down, other in ((hosts[a["host"]], hosts[b["host"]]), (hosts[b["host"]], hosts[a["host"]])):
        if other["name"] not in down.get("lost_by", []) or down.get("down_at_ns") is None:
            continue
        across_a_cut = evidence.host_timeout_ns + NOTICED_PAST_THE_TIMEOUT_NS
        within = across_a_cut if other.get("lost_by") else NOTICED_WITHIN_NS
        if max(a["applied_ns"], b["applied_ns"]) > down["down_at_ns"] - within:
            return True
    return False


def _epochs(evidence: Evidence) -> Iterator[str]:
    result = evidence.result
    by_host, by_epoch = (_grouped(result.table("epochs"), column) for column in ("host", "epoch"))
    for host, rows in by_host.items():
        if [row["epoch"] for row in rows] != list(range(len(rows))):
            yield f"{host} skipped, repeated or reordered an epoch"
        if any(later["applied_ns"] < earlier["applied_ns"] for earlier, later in itertools.pairwise(rows)):
            yield f"{host} applied an epoch before the one that precedes it"
        if not result.summary.get("offline") and any(row["applied_ns"] < row["due_ns"] for row in rows):
            yield f"{host} applied an epoch before its time"
    for epoch, rows in by_epoch.items():
        pairs = [(a, b) for a, b in itertools.combinations(rows, 2) if not _have_parted(evidence, a, b)]
        if any((a["digest"], a["due_ns"]) != (b["digest"], b["due_ns"]) for a, b in pairs):
            yield f"hosts disagree on epoch {epoch}"
    if result.summary["verdict"] != "incomplete":
        for host in result.hosts.keys() - result.lost_hosts - by_host.keys():
            yield f"{host} applied no epoch"


def _path(row: Row, hops: list[Row]) -> Iterator[str]:
    """A delivered packet's hops join up, in place and in time, from its sending to its delivery."""
    if [hop["hop"] for hop in hops] != list(range(1, row["hops"] + 1)):
        yield f"packet {row['id']} made {row['hops']} hops, but hops.csv has {[hop['hop'] for hop in hops]}"
        return
    node, time = row["from"], row["sent_ns"]
    for hop in hops:
        if hop["from"] != node or hop["arrived_ns"] < time or hop["left_ns"] < hop["arrived_ns"]:
            yield f"hop {hop['hop']} of packet {row['id']} does not follow from the one before"
        node, time = hop["to"], hop["left_ns"] + hop["delay_ns"]
    if node != row["to"] or time > row["due_ns"]:
        yield f"the hops of packet {row['id']} do not end in its delivery"


def _epoch_in_force(evidence: Evidence) -> Iterator[str]:
    """A packet that comes late from another host takes the epoch it finds, and counts as out of order."""
    result = evidence.result
    starts = {row["epoch"]: row["due_ns"] for row in result.table("epochs")}
    released = {row["id"]: row["released_ns"] for row in result.packets if row["fate"] == "delivered"}
    stragglers = 0
    for hop in result.table("hops"):
        if hop["arrived_ns"] >= starts.get(hop["epoch"] + 1, math.inf):
            yield f"hop {hop['hop']} of packet {hop['id']} used epoch {hop['epoch']} after its end"
        start = starts.get(hop["epoch"], 0)
        if released.get(hop["id"], math.inf) < start:
            yield f"packet {hop['id']} was delivered before epoch {hop['epoch']}, which it used, began"
        stragglers += hop["arrived_ns"] < start
    if stragglers > result.summary["releases"]["out_of_order"] and not result.lost_hosts:
        yield f"{stragglers} hops used an epoch before its start, more than were out of order"


def _without_those_routed_earlier(hops: list[Row], starts: dict[int, int]) -> list[Row]:
    """One that waits into another epoch in a managed queue keeps its route, and is dated at that start."""
    return hops[:1] + [
        hop
        for before, hop in itertools.pairwise(hops)
        if not before["left_ns"] + before["delay_ns"] < hop["arrived_ns"] == starts.get(hop["epoch"])
    ]


def _hops(evidence: Evidence) -> Iterator[str]:
    result = evidence.result
    endpoints = result.endpoints
    delays: dict[tuple[str, str, int], int] = {}
    for hop in result.table("hops"):
        epoch = hop["epoch"]
        # An endpoint's own link may have jitter.
        if not endpoints & {hop["from"], hop["to"]}:
            if delays.setdefault((hop["from"], hop["to"], epoch), hop["delay_ns"]) != hop["delay_ns"]:
                yield f"the link {hop['from']}>{hop['to']} has two delays in epoch {epoch}"
    by_packet = _grouped(result.table("hops"), "id")
    starts = {row["epoch"]: row["due_ns"] for row in result.table("epochs")}
    for packet, hops in by_packet.items():
        hops.sort(key=lambda hop: int(hop["hop"]))
        routed = _without_those_routed_earlier(hops, starts)
        if len({(hop["from"], hop["epoch"]) for hop in routed}) < len(routed):
            yield f"packet {packet} looped within one epoch"
    # A lost host takes its last records with it.
    if not result.lost_hosts and result.summary["verdict"] != "incomplete":
        for row in result.packets:
            if row["fate"] == "delivered" and row["from"] in endpoints and row["from"] != row["to"]:
                yield from _path(row, by_packet.get(row["id"], []))


def check(evidence: Evidence) -> Iterator[str]:
    yield from _epochs(evidence)
    if (evidence.result.folder / "hops.csv").exists():
        yield from _epoch_in_force(evidence)
        yield from _hops(evidence)
        yield from moves.check_hops(evidence)
