"""Offline, what happens to each packet does not depend on how the work is shared out."""

import pytest
from support.program import VALID
from support.scenario import PLACES, SHELL, endpoint, scenario

pytestmark = pytest.mark.busy

POLAR = {
    "name": "p",
    "altitude": "700 km",
    "inclination": 88,
    "planes": 12,
    "per_plane": 20,
    "pattern": "star",
}
BURSTY = {"zipf": 0.8, "on": "200 ms", "off": "600 ms"}
MIXED = [{"size": "64 B", "share": 7}, {"size": "576 B", "share": 4}, {"size": "1500 B", "share": 1}]

OVERLOADED = scenario(
    duration="2 s",
    time={"dilation": 50},
    shells=[SHELL, {**POLAR, "cross_plane_max_lat": 70}],
    satellite={"rate": "12 Mbit/s", "queue": "20 ms"},
    isl={"rate": "6 Mbit/s", "queue": "20 ms"},
    gateway={"rate": "8 Mbit/s", "queue": "20 ms", "rate_at_min_elevation": "50 %"},
    gateways=[{"name": f"near-{name}", "lat": lat, "lon": lon} for name, (lat, lon) in PLACES.items()],
    terminals=[
        {"name": "users", "count": 4000, "lat_range": [-75, 75]},
        {"name": "city", "count": 500, "lat": 48.9, "lon": 2.3, "radius": "50 km"},
    ],
    traffic=[
        {"from": "users", "to": "gateway", "rate": "20 Mbit/s", "size": "100 B", **BURSTY},
        {"from": "gateway", "to": ["users", "city"], "rate": "60 Mbit/s", "sizes": MIXED, **BURSTY},
        {
            "from": "city",
            "to": "users",
            "rate": "15 Mbit/s",
            "size": "100 B",
            "start": "500 ms",
            "stop": "1500 ms",
        },
    ],
)
EVERY_OPTION = {
    **OVERLOADED,
    "earth": {"model": "wgs84"},
    "terminal": {
        "access_delay": "3 ms",
        "access_jitter": "2 ms",
        "loss": "1 %",
        "rate_at_min_elevation": "50 %",
    },
    "handover": {"policy": "spread", "outage": "40 ms", "in_flight": "drop"},
    "notices": {"lead": "200 ms", "jitter": "20 ms", "miss": "10 %", "false_alarm": "10 %"},
    "endpoints": [endpoint("london")],
    "events": [
        {"at": "400 ms", "until": "1200 ms", "node": "near-madrid", "down": True},
        {"at": "600 ms", "node": "s/3/4", "down": True},
        {"at": "700 ms", "until": "900 ms", "link": ["s/10/3", "s/10/4"], "down": True},
        {"at": "800 ms", "node": "near-london", "rate": "1 Mbit/s"},
    ],
    "record": {"hops": True, "pcap": True},
}
# Queues are long, so many packets wait through a change, and are timed by the sky as it would have been.
CHANGED = {
    **EVERY_OPTION,
    "isl": {"rate": "3 Mbit/s", "queue": "400 ms"},
    "gateway": {"rate": "8 Mbit/s", "queue": "300 ms", "rate_at_min_elevation": "50 %"},
    "handover": {"policy": "sticky", "slot": "40 s", "outage": "10 ms", "in_flight": "drop"},
    "changes": [
        {"known": "300 ms", "satellites": [f"s/{plane}/{at}" for plane in range(14) for at in range(22)]},
        {"known": "500 ms", "node": "near-rome", "rate": "2 Mbit/s", "for": "600 ms"},
        {"known": "500 ms", "node": "near-tokyo", "down": True, "at": "700 ms", "until": "1 s"},
        {"known": "600 ms", "node": "london", "down": True, "for": "100 ms"},
        {"known": "1300 ms", "satellites": [f"s/{plane}/{at}" for plane in (40, 41) for at in range(22)]},
    ],
}


def run_offline(skein, settings, hosts, workers, *options):
    result = skein.run(settings, "--offline", "--hosts", hosts, "--workers", workers, *options, expect=VALID)
    assert result.summary["pool"]["leaked"] == result.summary["releases"]["out_of_order"] == 0
    return result


@pytest.mark.parametrize(
    "settings", [OVERLOADED, EVERY_OPTION, CHANGED], ids=["overloaded", "every-option", "changed"]
)
def test_hosts_and_workers_change_nothing(skein, settings):
    alone = run_offline(skein, settings, 1, 1)
    synthetic = alone.summary["synthetic"]
    assert min(synthetic["delivered"], synthetic["queue_full"]) > 1000
    assert settings is OVERLOADED or synthetic["no_link"] > 1000
    assert alone.summary["handovers"]["total"] > 1000
    for hosts, workers in ((1, 8), (3, 2), (8, 2)):
        shared_out = run_offline(skein, settings, hosts, workers)
        assert shared_out.summary["synthetic"] == synthetic, f"{hosts}x{workers}"
        assert shared_out.table("nodes") == alone.table("nodes"), f"{hosts}x{workers}"


def test_the_digest_follows_the_scenario(skein):
    changes = ["seed=1", "seed=2", "handover.policy=sticky", "handover.policy=longest", "isl.queue=21 ms"]
    results = [run_offline(skein, OVERLOADED, 1, 2, "--set", change) for change in changes]
    assert len({result.summary["synthetic"]["digest"] for result in results}) == len(changes)


def test_a_result_holds_enough_to_run_it_again(skein):
    first = run_offline(skein, EVERY_OPTION, 1, 2, "--scale", 0.5, "--set", "seed=7")
    again = run_offline(skein, first.folder / "scenario.toml", 1, 2)
    assert again.summary["synthetic"] == first.summary["synthetic"]
