"""Promise 2: every real packet is delivered, or recorded as dropped with a reason."""

from collections import Counter
from collections.abc import Iterator

from .evidence import MS, Datagram, Evidence

DETAILS = {
    "delivered": {""},
    "queue_full": {"", "cell", "emulator"},
    "no_link": {"", "handover", "no_route", "ttl", "loss", "too_big", "eth0_down", "eth0_mtu", "obstructed"}
    | {"loop", "dead_next_hop"},
    "host_lost": {"", "unconfirmed"},
}
CLOCK_MARGIN_NS = 2 * MS


def _unrecorded_after(evidence: Evidence) -> dict[str, int]:
    """The result's own admission of where its knowledge of an endpoint ends."""
    hosts = evidence.result.hosts.values()
    return {
        each["name"]: each["unrecorded_after_ns"] for host in hosts for each in host.get("endpoints_down", [])
    }


def _missing_row(evidence: Evidence, datagram: Datagram, limits: dict[str, int]) -> Iterator[str]:
    assert datagram.sent
    sent = evidence.run_time(datagram.sender, datagram.sent.after)
    limit = limits.get(datagram.sender)
    if limit is None or (sent is not None and sent < limit - CLOCK_MARGIN_NS):
        yield f"{datagram}, sent at {sent} ns, has no row"


def _row_against_sender(evidence: Evidence, datagram: Datagram) -> Iterator[str]:
    row = datagram.rows[0]
    if len(datagram.rows) > 1:
        yield f"{datagram} has {len(datagram.rows)} rows"
    if datagram.sent and (row["to"], row["bytes"]) != (datagram.sent.to, datagram.sent.size):
        yield f"{datagram} was {datagram.sent.size} bytes to {datagram.sent.to}, not as its row says"
    # A probe can be ended between sending its last datagram and logging it.
    if not datagram.sent and datagram.number != len(evidence.probes[datagram.sender].sent):
        yield f"{datagram} has a row but was never sent"


def _row_against_receiver(evidence: Evidence, datagram: Datagram) -> Iterator[str]:
    row = datagram.rows[0]
    if datagram.receipts and row["fate"] != "delivered" and row["detail"] != "unconfirmed":
        yield f"{datagram} arrived, but its row says {row['fate']}"
    log = evidence.probes.get(row["to"])
    if row["fate"] == "delivered" and not datagram.receipts and log and not log.overflows:
        start, end = (evidence.run_time(row["to"], at) for at in (log.listening_from, log.listening_until))
        if start is not None and end is not None:
            if start + CLOCK_MARGIN_NS < row["due_ns"] and row["released_ns"] < end - 50 * MS:
                yield f"{datagram} never arrived, but its row says delivered"


def _receipts(datagram: Datagram) -> Iterator[str]:
    if len(datagram.receipts) > 1:
        yield f"{datagram} arrived {len(datagram.receipts)} times"
    for receiver, receipt in datagram.receipts:
        if not receipt.intact:
            yield f"{datagram} arrived damaged"
        if datagram.sent and receiver != datagram.sent.to:
            yield f"{datagram} arrived at {receiver}, not {datagram.sent.to}"


def _datagrams(evidence: Evidence) -> Iterator[str]:
    limits = _unrecorded_after(evidence)
    for datagram in evidence.datagrams:
        yield from _receipts(datagram)
        if datagram.rows and datagram.sender in evidence.probes:
            yield from _row_against_sender(evidence, datagram)
            yield from _row_against_receiver(evidence, datagram)
        elif datagram.sent:
            yield from _missing_row(evidence, datagram, limits)


def _rows(evidence: Evidence) -> Iterator[str]:
    rows, summary = evidence.result.packets, evidence.result.summary
    if len({row["id"] for row in rows}) != len(rows):
        yield "two rows have the same id"
    for row in rows:
        if row["detail"] not in DETAILS.get(row["fate"], ()):
            yield f"packet {row['id']} has no proper reason: {row['fate']} {row['detail']}"
        # Results of 0.1.0 have no buckets.
        if row["fate"] == "queue_full" and row["detail"] != "emulator" and summary.get("part_format", 1) > 1:
            if not row["node"] or not row["bucket"]:
                yield f"packet {row['id']} met a full queue, but its row does not say which"
        if row["detail"] == "emulator" and summary["verdict"] not in ("degraded", "incomplete"):
            yield f"the emulator dropped packet {row['id']}, yet the verdict is {summary['verdict']}"
    fates = Counter(row["fate"] for row in rows)
    for fate in DETAILS:
        if fates[fate] != summary["real"][fate]:
            yield f"{fates[fate]} rows are {fate}, but the summary counts {summary['real'][fate]}"


def _totals(evidence: Evidence) -> Iterator[str]:
    summary = evidence.result.summary
    for kind in ("real", "synthetic"):
        counts = summary[kind]
        if counts["offered"] != sum(counts[fate] for fate in DETAILS):
            yield f"{kind} packets offered are not the sum of their fates"
        if counts["host_lost"] and summary["verdict"] not in ("degraded", "incomplete"):
            yield f"{counts['host_lost']} {kind} packets are host_lost, in a {summary['verdict']} run"
    if summary["pool"]["leaked"]:
        yield f"{summary['pool']['leaked']} buffers leaked"


def check(evidence: Evidence) -> Iterator[str]:
    for part in (_datagrams, _rows, _totals):
        yield from part(evidence)
