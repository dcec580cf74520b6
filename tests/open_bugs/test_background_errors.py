"""Where a sample or slack gives another answer than the exact model's."""

from marks import open_bug
from support.offline import MS, Packet, send
from test_background_limits import ring

FAST = {"duration": "5 s", "isl": {"rate": "1 Gbit/s"}}


def loss(counts):
    return counts["queue_full"] / counts["offered"]


@open_bug("sample-misdivides-a-full-queues-loss")
def test_real_bursts_lose_as_much_under_a_sample(skein):
    bursts = [Packet(at + 10_000 * n, "e0", "e5") for at in range(0, 5000 * MS, 20 * MS) for n in range(20)]
    whole, sampled = (
        loss(send(skein, ring(1050, background=each, **FAST), bursts).summary["real"])
        for each in ({}, {"sample": 0.025})
    )
    assert abs(sampled - whole) < 0.01


@open_bug("slacks-taper-overfills-links")
def test_a_nearly_full_link_loses_no_more_under_slack(skein):
    places = {"g1": -150, "g2": 0}
    settings = ring(
        196,
        duration="6 s",
        time={"dilation": 1},
        handover={"slot": "2 s"},
        isl={"rate": "1 Gbit/s"},
        endpoints=[],
        terminals=[{"name": name, "count": 50, "lat": 0, "lon": lon} for name, lon in places.items()],
        events=[{"at": "0 s", "link": ["r/0/23", "r/0/0"], "rate": "200 Mbit/s", "queue": "5 ms"}],
    )
    exact, parked = (
        loss(skein.run({**settings, "background": each}, "--offline", "--hosts", 4).summary["synthetic"])
        for each in ({}, {"slack": "20 ms"})
    )
    assert abs(parked - exact) < 0.001
