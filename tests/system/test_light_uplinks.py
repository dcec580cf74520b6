"""A synthetic uplink keeps its queue through handovers, however little it is offered."""

import pytest
from support.offline import SHELL
from test_link_settings import run_offline, traffic


@pytest.mark.parametrize("load", [0.2, 0.49])
def test_waits_are_those_of_md1_through_handovers(skein, load):
    """A packet takes 100 ms, which is also how long a link lasts."""

    def synthetic(up_rate, *options):
        users = {"name": "u", "count": 1000, "lat": 51, "lon": 8, "up_rate": up_rate, "queue": "10 s"}
        settings = {
            "duration": "20 s",
            "time": {"dilation": 150},
            "shells": [SHELL],
            "handover": {"policy": "spread"},
            "terminals": [users],
            "traffic": traffic(f"{100 * load} Mbit/s"),
        }
        return run_offline(skein, settings, *options).summary["synthetic"]

    slow = synthetic("100 kbit/s")
    wait_ms = (slow["mean_delay_ns"] - synthetic("1 Gbit/s")["mean_delay_ns"]) / 1e6 - 100
    assert wait_ms == pytest.approx(100 * load / (2 * (1 - load)), rel=0.1)
    assert synthetic("100 kbit/s", "--hosts", 3) == slow
