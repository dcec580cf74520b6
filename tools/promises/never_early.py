"""Promise 1: no packet is released before its time, and releases more than 1 ms late are counted."""

import bisect
import json
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from .evidence import MS, Evidence, Trip

LIGHT_M_PER_NS = 0.299792458
POLAR_RADIUS_M = 6_356_752
LATE_SHARE = 0.001
PAIR_LATE_SHARE, PAIR_LATE_PACKETS = 0.01, 3
USABLE_WITHIN, NOTICE_LATE_AFTER = 100 * MS, 20 * MS
HIDDEN_SHARE = LATE_SHARE / 10
RUN_CLOCK_SLEW = 1e-3
EXIT_STATUS: dict[str, tuple[int, ...]] = {
    **dict.fromkeys(("valid", "usable"), (0, 6)),
    **dict.fromkeys(("unchecked", "inexact", "late"), (4,)),
    "degraded": (3,),
    "incomplete": (5,),
}
BLAMED = ("usable", "inexact", "late")
MAX_DRIFT = 500e-6  # The most that Linux slews a clock.


def _is_repeatable(summary: dict[str, Any], untold: bool = False) -> bool:
    """Before part format 9 that was `exact`, which a setting of [background] now rules out too."""
    return bool(summary.get("repeatable", summary.get("exact", untold)))


def _light_time_ns(first: dict[str, Any], second: dict[str, Any]) -> float:
    """Straight through the smallest Earth, less a margin for geodetic latitude: no path is shorter."""

    def position(place: dict[str, Any]) -> tuple[float, ...]:
        lat, lon = (math.radians(float(str(place[key]).split()[0])) for key in ("lat", "lon"))
        return math.cos(lat) * math.cos(lon), math.cos(lat) * math.sin(lon), math.sin(lat)

    return 0.99 * POLAR_RADIUS_M * math.dist(position(first), position(second)) / LIGHT_M_PER_NS


def _rows(evidence: Evidence) -> Iterator[str]:
    result = evidence.result
    places = {name: each for name, each in result.entries.items() if "lat" in each}
    for row in result.packets:
        if row["fate"] != "delivered":
            continue
        if row["released_ns"] < row["due_ns"]:
            yield f"packet {row['id']} was released {row['due_ns'] - row['released_ns']} ns before it was due"
        if row["wait_ns"] < 0 or row["due_ns"] - row["sent_ns"] != row["propagation_ns"] + row["wait_ns"]:
            yield f"packet {row['id']} is not due after its propagation and its wait"
        if row["from"] in places and row["to"] in places:
            if row["propagation_ns"] < _light_time_ns(places[row["from"]], places[row["to"]]):
                yield f"packet {row['id']} was faster than light"


def _slack(trip: Trip) -> int:
    return trip.measured_ns - trip.model_ns


def _measured(evidence: Evidence) -> Iterator[str]:
    """Between machines, a trip is paired with the nearest one back, so that the clocks' offset cancels."""
    by_direction = defaultdict(list)
    for trip in sorted(evidence.trips, key=lambda trip: int(trip.row["sent_ns"])):
        by_direction[trip.datagram.sender, trip.sent.to].append(trip)
    for (sender, receiver), trips in by_direction.items():
        same_clock = evidence.share_a_clock(sender, receiver)
        back = by_direction.get((receiver, sender), [])
        for trip in trips:
            if same_clock and _slack(trip) < 0:
                yield f"{trip.datagram} arrived {-_slack(trip)} ns early"
            elif not same_clock and back:
                index = bisect.bisect(back, trip.row["sent_ns"], key=lambda trip: int(trip.row["sent_ns"]))
                other = back[min(index, len(back) - 1)]
                apart = abs(other.row["sent_ns"] - trip.row["sent_ns"]) + trip.model_ns + other.model_ns
                if (slack := _slack(trip) + _slack(other)) < -MAX_DRIFT * apart:
                    yield f"{trip.datagram} and {other.datagram} together arrived {-slack} ns early"


def _release_error(row: dict[str, Any]) -> int:
    return int(row["released_ns"] - row["due_ns"]) if row["fate"] == "delivered" else 0


def _is_late(row: dict[str, Any]) -> bool:
    lateness = _release_error(row) + (row.get("lag_ns") or 0)
    if (off := row.get("off_ns")) is None:
        return bool(row.get("slip_ns") or row.get("exact_fate") or lateness > MS)
    return bool(max(lateness, abs(off), off + lateness) > MS)


def _has_late_releases(summary: dict[str, Any]) -> bool:
    """More than its verdict allows."""
    releases = summary["releases"]
    if summary["verdict"] == "usable":
        is_excused = _is_repeatable(summary) and summary["real"]["delivered"] > 0
        return not (is_excused and releases["max_late_ns"] <= USABLE_WITHIN)
    return bool(releases["late"] + releases["out_of_order"] > LATE_SHARE * releases["total"])


def _has_late_notices(evidence: Evidence) -> bool:
    summary = evidence.result.summary
    if summary["offline"] or "notices" not in summary:
        return False
    sent = (row for row in evidence.result.table("notices") if row["sent_ns"] is not None)
    return any(row["sent_ns"] - row["due_ns"] > NOTICE_LATE_AFTER for row in sent)


def _is_too_late(evidence: Evidence) -> bool:
    summary = evidence.result.summary
    by_pair = defaultdict(list)
    for row in evidence.result.packets:
        if row["fate"] == "delivered" or _is_late(row):
            by_pair[row["from"], row["to"]].append(_is_late(row))
    endpoints = evidence.result.endpoints
    return bool(
        summary["epochs"]["late"]
        or (by_pair and not _is_repeatable(summary, True) and summary.get("proof") != "replayed")
        or _has_late_releases(summary)
        or _has_late_notices(evidence)
        or sum(map(sum, by_pair.values())) > LATE_SHARE * sum(map(len, by_pair.values()))
        or any(
            sum(flags) > max(PAIR_LATE_PACKETS, PAIR_LATE_SHARE * len(flags))
            for pair, flags in by_pair.items()
            if endpoints.issuperset(pair)
        )
    )


def _counted(evidence: Evidence) -> Iterator[str]:
    summary = evidence.result.summary
    real, releases = summary["real"], summary["releases"]
    late = sum(map(_is_late, evidence.result.packets))
    if releases["early"]:
        yield f"the summary counts {releases['early']} early releases"
    if real["late"] != late:
        yield f"{late} rows are late, but the summary counts {real['late']}"
    late = sum(_release_error(row) > MS for row in evidence.result.packets)
    if releases["late"] < late and not evidence.result.lost_hosts and summary["verdict"] != "incomplete":
        yield f"{late} rows were released late, but only {releases['late']} releases"
    if summary["verdict"] in ("valid", "usable") and _is_too_late(evidence):
        yield f"the verdict is {summary['verdict']}, though the run was late"


def _order(evidence: Evidence) -> Iterator[str]:
    """Only loose order may put a packet back, and the summary must admit each time that it did."""
    summary = evidence.result.summary
    if "sync" not in summary or summary["part_format"] == 1:
        return
    slipped = sum(bool(row["slip_ns"]) for row in evidence.result.packets)
    out_of_order = summary["releases"]["out_of_order"]
    if summary["real"]["slipped"] < slipped:
        yield f"{slipped} rows slipped, but the summary counts {summary['real']['slipped']}"
    if slipped or out_of_order:
        disorder = f"{slipped} rows slipped and {out_of_order} releases were out of order"
        if _is_repeatable(summary):
            yield f"the run is called exact, though {disorder}"
        if summary["sync"] == "exact":
            yield f"hosts were to wait for each other, yet {disorder}"


def _exactness(evidence: Evidence) -> Iterator[str]:
    """The other checks go by `repeatable`, so `exact` may claim no more than that."""
    summary = evidence.result.summary
    if summary.get("part_format", 1) > 8:
        expected = summary["repeatable"] and not summary["background"]
        if summary["exact"] != expected:
            yield f"`exact` is {summary['exact']}, but `repeatable` and `background` make it {expected}"


def _exact_answers(evidence: Evidence) -> Iterator[str]:
    """However late it was and wherever its planes moved, a run in order is its replay up to any fault."""
    summary = evidence.result.summary
    is_in_order = _is_repeatable(summary) or summary.get("sync") == "exact"
    if summary.get("part_format", 1) > 3 and _is_repeatable(summary):
        if evidence.result.lost_hosts or summary["real"]["host_lost"] or summary["synthetic"]["host_lost"]:
            yield "the run is called exact, though a host or a packet was lost"
    for told in evidence.record.told:
        if told.subcommand == "replay" and told.stdout.startswith("{"):
            if is_in_order and json.loads(told.stdout)["identical"] is False:
                yield "the run is called exact, but its replay differs"


def _told(evidence: Evidence) -> Iterator[str]:
    """The exit status follows the verdict, and a run that trailed the clock says why."""
    summary = evidence.result.summary
    verdict = summary["verdict"]
    for told in evidence.record.told:
        allowed = (4,) if verdict == "usable" and "--strict" in told.arguments else EXIT_STATUS[verdict]
        # 1 and 5 say that the client could not finish or save, whatever the verdict.
        if told.subcommand == "run" and told.status in (0, 3, 4, 6) and told.status not in allowed:
            yield f"the client of a {verdict} run exited {told.status}"
    if summary.get("part_format", 1) > 2 and bool(summary["blame"]) != (verdict in BLAMED):
        yield f"a {verdict} run has the blame {summary['blame']}"


def least_lateness(evidence: Evidence) -> Iterator[tuple[Trip, float]]:
    """How late each trip surely was, by its probes. A receiver's own sends date another machine's clock."""
    sends = defaultdict(list)
    for each in evidence.datagrams:
        if each.sent and each.rows:
            left_ns = each.rows[0]["sent_ns"] - (each.rows[0].get("lag_ns") or 0)
            sends[each.sender].append((each.sent.after, left_ns))
    for times in sends.values():
        times.sort()
    for trip in (trip for trip in evidence.trips if trip.received.exact):
        at = trip.received.at
        if evidence.share_a_clock(trip.datagram.sender, trip.sent.to):
            yield trip, at - trip.sent.after - trip.model_ns
        elif own := sends.get(trip.sent.to):
            probe_ns, run_ns = own[max(0, bisect.bisect(own, (at,)) - 1)]
            yield trip, run_ns + at - probe_ns - RUN_CLOCK_SLEW * abs(at - probe_ns) - trip.row["due_ns"]


def _hidden(evidence: Evidence) -> Iterator[str]:
    """Lateness that a probe saw and the row does not admit."""
    timed = list(least_lateness(evidence))
    hidden = [trip for trip, lateness in timed if lateness > 1.2 * MS and not _is_late(trip.row)]
    # An endpoint's kernel can stall between taking a packet and its socket's stamp, but rarely does.
    if len(hidden) > 1 + HIDDEN_SHARE * len(timed):
        yield f"{len(hidden)} of {len(timed)} were late but are not counted, such as {hidden[0].datagram}"


def check(evidence: Evidence) -> Iterator[str]:
    for part in (_rows, _measured, _counted, _order, _exactness, _exact_answers, _told, _hidden):
        yield from part(evidence)
