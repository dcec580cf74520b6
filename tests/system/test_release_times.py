"""A row's released_ns is when the packet reached eth0, wherever in a send the time went."""

from pathlib import Path

import pytest
from promises.evidence import MS
from support.probes import run_with_probes
from support.scenario import scenario


@pytest.mark.alone
@pytest.mark.parametrize("stall", ["before", "after"])
def test_a_stalled_send_is_late_only_if_the_packet_was(skein, stall):
    shim = skein.folder / "slow_sends.so"
    source = Path(__file__).with_name("support") / "slow_sends.c"
    skein.spawn(["cc", "-shared", "-fPIC", "-o", shim, source], "cc").wait(0)
    sanitizer = skein.environment.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    skein.prefix = ["env", f"LD_PRELOAD={shim}", f"STALL={stall}", f"ASAN_OPTIONS={sanitizer}"]
    both = ["london", "new-york"]
    trips = [trip for trip in run_with_probes(skein, scenario(), both, both).trips if trip.received.exact]

    assert len(trips) > 100
    for trip in trips:
        recorded_ns = trip.row["released_ns"] - trip.row["sent_ns"] + trip.row["lag_ns"]
        least_ns = trip.received.at - trip.sent.after
        assert least_ns - 4 * MS < recorded_ns < trip.measured_ns + 4 * MS, trip.datagram
    if stall == "before":
        assert sum(trip.row["released_ns"] - trip.row["due_ns"] >= 5 * MS for trip in trips) >= 10
