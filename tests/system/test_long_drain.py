"""A drain of a minute, with few packets. tests/unit/dataplane/engine/lull_test.cc bounds its work."""

from support.scenario import scenario


def test_a_long_drain_of_few_packets_has_one_answer_on_five_hosts(skein):
    settings = scenario(
        duration="1 s",
        time={"dilation": 60, "epoch": "5 ms"},
        shells=[{"name": "sky", "altitude": "600 km", "inclination": 70, "planes": 20, "per_plane": 20}],
        terminal={"min_elevation": 10, "up_rate": "10 kbit/s", "queue": "30 s"},
        handover={"slot": "900 ms", "outage": "5 ms", "outage_max": "250 ms", "during_outage": 0.5},
        terminals=[
            {"name": "west", "count": 2, "radius": "5 km", "lat": 40, "lon": -70},
            {"name": "east", "count": 2, "radius": "5 km", "lat": 50, "lon": 0},
        ],
        traffic=[{"from": "east", "to": "west", "rate": "1 Mbit/s", "size": "1000 B"}],
    )
    alone = skein.run(settings, "--offline", "--workers", "1").summary["synthetic"]
    shared = skein.run(settings, "--offline", "--hosts", "5", "--workers", "2").summary["synthetic"]
    assert alone["delivered"] > 0
    assert shared == alone
