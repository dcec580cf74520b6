"""Everything known about one run, with each datagram's three accounts side by side."""

import statistics
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

from .probe import FIRST_SOURCE_PORT, PORT
from .probe_log import ProbeLog, Received, Sent, read_probe_log
from .record import Record
from .result import Result, Row

MS = 1_000_000
SECOND = 1_000_000_000
UDP = (17, "udp")


@dataclass
class Datagram:
    sender: str = ""
    number: int = 0
    sent: Sent | None = None
    rows: list[Row] = field(default_factory=list)
    receipts: list[tuple[str, Received]] = field(default_factory=list)

    def __str__(self) -> str:
        return f"datagram {self.number} of {self.sender}" + "".join(f" (id {row['id']})" for row in self.rows)


@dataclass
class Trip:
    """A datagram that was sent, has one row that says delivered, and was received once."""

    datagram: Datagram
    sent: Sent
    row: Row
    received: Received

    @property
    def model_ns(self) -> int:
        return int(self.row["due_ns"] - self.row["sent_ns"])

    @property
    def measured_ns(self) -> int:
        """No less than the true time, plus the offset between the two probes' clocks."""
        return self.received.at - self.sent.before


def read_probe_logs(folder: Path) -> dict[str, ProbeLog]:
    return {path.stem: read_probe_log(path) for path in sorted(folder.rglob("*.log"))}


@dataclass
class Evidence:
    result: Result
    probes: dict[str, ProbeLog]
    record: Record

    @property
    def host_timeout_ns(self) -> int:
        return int(self.result.summary.get("host_timeout_ns", 2 * SECOND))

    @cached_property
    def datagrams(self) -> list[Datagram]:
        found: dict[tuple[str, int], Datagram] = defaultdict(Datagram)
        for name, log in self.probes.items():
            for number, sent in log.sent.items():
                found[name, number].sent = sent
            for received in log.received:
                found[received.sender, received.number].receipts.append((name, received))
        for row in self.result.packets:
            if row["protocol"] in UDP and row["dst_port"] == PORT:
                found[row["from"], row["src_port"] - FIRST_SOURCE_PORT].rows.append(row)
        for key, datagram in found.items():
            datagram.sender, datagram.number = key
        return list(found.values())

    @cached_property
    def trips(self) -> list[Trip]:
        return [
            Trip(each, each.sent, each.rows[0], each.receipts[0][1])
            for each in self.datagrams
            if each.sent and len(each.receipts) == 1 and [row["fate"] for row in each.rows] == ["delivered"]
        ]

    @cached_property
    def _clock_offsets(self) -> dict[str, int]:
        samples = defaultdict(list)
        for each in self.datagrams:
            if each.sent and each.rows:
                samples[self.probes[each.sender].clock].append(each.rows[0]["sent_ns"] - each.sent.before)
        return {clock: statistics.median_low(offsets) for clock, offsets in samples.items()}

    def run_time(self, endpoint: str, probe_ns: int) -> int | None:
        """A probe's time as run time, to about a millisecond. None if its machine has no row to go by."""
        offset = self._clock_offsets.get(self.probes[endpoint].clock)
        return None if offset is None else probe_ns + offset

    def share_a_clock(self, first: str, second: str) -> bool:
        return self.probes[first].clock == self.probes[second].clock

    @cached_property
    def host_of(self) -> dict[str, str]:
        """For the endpoints that the scenario pins to a host."""
        endpoints = self.result.scenario.get("endpoints", [])
        return {endpoint["name"]: endpoint["host"] for endpoint in endpoints if endpoint.get("host")}
