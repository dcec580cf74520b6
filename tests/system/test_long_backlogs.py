"""Queues that last longer than a slot."""

import collections

import pytest
from support.offline import MS, event, send, world
from test_link_settings import PACKET_BITS, run_offline, traffic

HELD = {"outage": "5 ms", "outage_every_slot": True, "during_outage": "hold"}


def test_a_satellites_backlog_comes_down_through_new_links_to_the_same_satellite(skein):
    settings = {
        "duration": "1 s",
        "handover": {"slot": "200 ms", "policy": "sticky", **HELD},
        "satellite": {"rate": "10 Mbit/s", "queue": "500 ms"},
        "gateways": [{"name": "gw", "lat": 51.5, "lon": 0}],
        "traffic": traffic("20 Mbit/s", up=False),
    }
    synthetic = run_offline(skein, settings).summary["synthetic"]
    assert synthetic["hops"] < 2 * synthetic["offered"]
    assert synthetic["delivered"] * PACKET_BITS / 10e6 == pytest.approx(1.5, rel=0.05)
    assert synthetic["mean_delay_ns"] < 500 * MS
    assert run_offline(skein, settings, "--hosts", 3).summary["synthetic"] == synthetic


def test_a_packet_that_takes_longer_than_a_slot_at_every_satellite_still_lands(skein):
    settings = {
        "duration": "100 ms",
        "time": {"epoch": "1 ms"},
        "shells": [{"name": "s", "altitude": "5000 km", "inclination": 60, "planes": 8, "per_plane": 8}],
        "handover": {"slot": "1 ms", "policy": "spread"},
        "terminal": {"min_elevation": 0},
        "satellite": {"rate": "1 Mbit/s", "queue": "1 s", "burst": "0 B"},
        "traffic": traffic("300 kbit/s", up=False),
    }
    synthetic = run_offline(skein, settings).summary["synthetic"]
    assert synthetic["delivered"] == synthetic["offered"] > 0
    assert 200 < synthetic["hops"] / synthetic["offered"] <= 255


def test_codel_forgets_a_backlog_that_was_lost_with_its_link(skein):
    cell = {"members": "a", "neighbours": 0, "up_rate": "2 Mbit/s", "down_rate": "2 Mbit/s", "queue": "1 s"}
    settings = world(
        {"discipline": "fq_codel", "queue": "1000 packets"},
        duration="4 s",
        cells=[{**cell, "sharing": "fifo"}],
        events=[event(800 * MS, 1000 * MS, node="a", down=True)],
    )
    backlog = [(sent * MS, "a", "v", 1200) for sent in range(0, 700, 2)]
    # A larger packet of another flow goes first, so that the burst's first has waited over the target.
    burst = [(3500 * MS + number, "a", "v", 1000) for number in range(1, 13)]
    settings["endpoints"].append({"name": "w", "gateway": "g"})
    result = send(skein, settings, [*backlog, (3500 * MS, "a", "w", 1500), *burst])
    fates = collections.Counter((row["bytes"], row["fate"]) for row in result.packets)
    assert fates[1200, "queue_full"] > 0 and fates[1200, "no_link"] > 0
    assert fates[1000, "delivered"] == 12


@pytest.mark.parametrize("sharing", ["fair", "fifo"])
@pytest.mark.parametrize("queue", ["4000 packets", "300 kB", "1 s"])
def test_check_foresees_the_backlog_of_a_cells_uplink(skein, sharing, queue):
    cell = {"members": "a", "neighbours": 10, "up_rate": "10 Mbit/s", "down_rate": "10 Mbit/s"}
    settings = world(
        duration="10 s",
        terminal={"queue": queue},
        cells=[{**cell, "sharing": sharing}],
        traffic=[{"cell": "a", "direction": "up", "busy": "200 %"}],
    )
    synthetic = skein.run(settings, "--offline").summary["synthetic"]
    preview = skein("check", skein.write(settings), "--json").json()["traffic"]
    assert preview["mean_delay_ns"] == pytest.approx(synthetic["mean_delay_ns"], rel=0.1)
    assert preview["queue_full"] == pytest.approx(synthetic["queue_full"] / synthetic["offered"], abs=0.03)


def test_check_counts_the_memory_of_a_cells_backlog(skein):
    def needed(queue):
        settings = world(
            duration="20 s",
            terminal={"queue": queue},
            cells=[{"members": "a", "neighbours": 300, "up_rate": "100 Mbit/s", "down_rate": "100 Mbit/s"}],
            traffic=[{"cell": "a", "direction": "up", "busy": "200 %", "size": "100 B"}],
        )
        return skein("check", skein.write(settings), "--json").json()["needs"][0]["memory_bytes"]

    assert 150 < (needed("400 kB") - needed("1 kB")) / (300 * 4000) < 250
