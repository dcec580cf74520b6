"""Where a sample gives another answer than the exact model's."""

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
