"""A traced link's queue follows the trace, and not how long the run may last."""

import pytest
from support.offline import MS, send, stream, world

CELL = [{"members": "a", "neighbours": 0, "up_rate": "1 Gbit/s", "down_rate": "1 Gbit/s"}]
LINKS = pytest.mark.parametrize(
    "own, more",
    [({}, {}), ({"discipline": "head_drop"}, {}), ({}, {"cells": CELL})],
    ids=["tail", "head", "cell"],
)


def delivered_of_burst(skein, trace, at, own, **more):
    """Of 600 packets of 1,250 B that come at once."""
    (skein.folder / "trace.csv").write_text(trace)
    link = {"trace": "trace.csv", "trace_end": "hold", "queue": "50 ms", "up_rate": "100 Mbit/s", **own}
    result = send(skein, world(link, **more), [(at, "a", "v", 1250)] * 600)
    return sum(row["fate"] == "delivered" for row in result.packets)


@LINKS
def test_a_traced_links_queue_is_the_same_in_a_longer_run(skein, own, more):
    (skein.folder / "trace.csv").write_text("time_s,rate_mbps\n0,2\n2,200\n")
    link, packets = {"trace": "trace.csv", "trace_end": "hold", "queue": "50 ms", **own}, stream(
        "a", "v", MS, 200 * MS, bytes=1250
    )
    short, long = (
        send(skein, world(link, duration=duration, **more), packets) for duration in ("2 s", "10 s")
    )
    assert [row["fate"] for row in short.packets] == [row["fate"] for row in long.packets]


@LINKS
@pytest.mark.parametrize("heading", ["rate_mbps", "rate (%)"])
@pytest.mark.parametrize("first, last", [(100, 2), (2, 100)])
def test_after_a_trace_its_last_rate_sizes_the_queue(skein, own, more, heading, first, last):
    trace = f"time_s,{heading}\n0,{first}\n0.55,{last}\n"
    for at, mbps in ((100 * MS, first), (700 * MS, last)):
        assert delivered_of_burst(skein, trace, at, own, duration="2 s", **more) == pytest.approx(
            5 * mbps, abs=2
        )


def test_a_trace_that_has_no_rate_before_its_last_row_holds_a_queue_at_that(skein):
    held = delivered_of_burst(skein, "time_s,rate_mbps\n0,0\n1,20\n", 100 * MS, {}, duration="3 s")
    assert held == pytest.approx(100, abs=2)
