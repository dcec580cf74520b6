"""Real packets through an offline run. No clock is read, so a test can assert exact times and fates."""

import csv
from typing import NamedTuple

from promises.check import describe, find_breaches
from promises.evidence import Evidence
from promises.record import Record

from .program import UNCHECKED, VALID
from .scenario import scenario

MS = 1_000_000
EPOCH = 20 * MS
SHELL = {"name": "s", "altitude": "1000 km", "inclination": 60, "planes": 24, "per_plane": 24, "phasing": 1}


class Packet(NamedTuple):
    sent_ns: int
    sender: str
    to: str
    bytes: int = 1250  # A millisecond at 10 Mbit/s.
    protocol: int = 17
    src_port: int = 0
    dst_port: int = 0
    ttl: int = 64
    ecn: int = 0
    dscp: int = 0


def stream(sender, to, every, until, start=0, **fields):
    """Evenly spaced packets. Times are nanoseconds, and `fields` are Packet's."""
    return [Packet(sent, sender, to, **fields) for sent in range(start, until, every)]


def send(skein, settings, packets, hosts=1, workers=None, expect=VALID, checked=True):
    """Returns the Result, having checked the promises. A packet may be a tuple of Packet's first fields.

    The result's `packets` are in order of time, and those of one instant in the order given.
    Unless it is `checked`, a run with a sample, a lead or slack keeps its own synthetic figures.
    """
    table = skein.folder / f"{skein.new_name('packets')}.csv"
    with table.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow("from" if field == "sender" else field for field in Packet._fields)
        writer.writerows(sorted((Packet(*each) for each in packets), key=lambda packet: packet.sent_ns))
    options = ("--hosts", hosts, *(("--workers", workers) if workers else ()))
    if not checked:
        options, expect = (*options, "--unchecked"), UNCHECKED
    result = skein.run(settings, "--offline", "--packets", table, *options, expect=expect)
    assert len(result.packets) == len(packets)
    evidence = Evidence(result, {}, Record())
    breaches = find_breaches(evidence)
    assert not breaches, describe(evidence, breaches)
    return result


def estimate(skein, settings, *options):
    """An offline run with no real packets that keeps its sample, lead or slack."""
    result = skein.run(settings, "--offline", "--unchecked", *options)
    assert result.summary["verdict"] == ("unchecked" if result.summary["background"] else "valid")
    return result


def as_run(result):
    """The synthetic figures of the packets that a checked run itself had."""
    return result.summary["exact_check"]["synthetic_as_run"]


def world(user=None, **settings):
    """1.6 s of a still sky. Endpoint `a` has the keys in `user`, and `v` is a server at gateway `g`."""
    return scenario(
        **{
            "duration": "1600 ms",
            "time": {"dilation": 0, "epoch": f"{EPOCH} ns"},
            "shells": [SHELL],
            "gateways": [{"name": "g", "lat": 48, "lon": 8}],
            "endpoints": [{"name": "a", "lat": 47, "lon": 7, **(user or {})}, {"name": "v", "gateway": "g"}],
            "record": {"hops": True},
            **settings,
        }
    )


def event(start, end, **what):
    return {"at": f"{start} ns", "until": f"{end} ns", **what}


def satellites_of(result, endpoint="a"):
    """For each epoch."""
    return [row["satellite"] for row in result.table("links") if row["endpoint"] == endpoint]
