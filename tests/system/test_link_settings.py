"""Links carry what their settings say, through events, handovers and long waits."""

import pytest
from support.program import VALID
from support.scenario import endpoint, scenario

PACKET_BITS = 1250 * 8
LONE_TERMINAL = {
    "endpoints": [],
    "gateways": [{"name": "gw", "lat": 52.0, "lon": 9.2}],
    "terminals": [{"name": "u", "count": 1, "lat": 51.5, "lon": 0, "radius": "0 km"}],
}


def traffic(rate, up=True, size="1250 B"):
    ends = ("u", "gateway") if up else ("gateway", "u")
    return [{"from": ends[0], "to": ends[1], "rate": rate, "size": size}]


def run_offline(skein, settings, *options):
    return skein.run(scenario(**{**LONE_TERMINAL, **settings}), "--offline", *options, expect=VALID)


@pytest.mark.parametrize("up", [True, False], ids=["up", "down"])
@pytest.mark.parametrize("dilation", [15, 150])
def test_handovers_do_not_raise_a_synthetic_terminals_rate(skein, up, dilation):
    settings = {
        "duration": "10 s",
        "time": {"dilation": dilation},
        "handover": {"policy": "spread"},
        "terminal": {"up_rate": "10 Mbit/s", "down_rate": "10 Mbit/s", "queue": "50 ms", "burst": "0 B"},
        "traffic": traffic("40 Mbit/s", up),
    }
    alone = run_offline(skein, settings).summary
    assert alone["handovers"]["total"] > dilation / 3
    sending_s = alone["synthetic"]["delivered"] * PACKET_BITS / 10e6
    assert 10.05 * 0.995 < sending_s < 10.05 * 1.005
    apart = run_offline(skein, settings, "--hosts", 3).summary
    assert apart["handovers"]["cross_host"] > 0 and apart["synthetic"] == alone["synthetic"]


def test_a_fade_ends_with_its_event(skein):
    settings = {
        "duration": "8 s",
        "time": {"dilation": 0},
        "gateway": {"queue": "1.5 MB"},
        "traffic": traffic("10 Mbit/s"),
        "events": [{"at": "2 s", "until": "4 s", "node": "gw", "rate": "1 Mbit/s"}],
    }
    drops = [int(second["dropped"]) for second in run_offline(skein, settings).table("seconds")]
    # The fade leaves 18 Mbit unsent, and the queue holds 12 of them.
    assert sum(drops) * PACKET_BITS == pytest.approx(6e6, rel=0.25)
    assert sum(drops[5:]) == 0


def test_the_fastest_link_carries_its_rate(skein):
    fast = {"rate": "100 Tbit/s"}
    settings = {
        "duration": "2 ms",
        "terminal": {"up_rate": "100 Tbit/s", "queue": "20 us"},
        **{table: fast for table in ("satellite", "isl", "gateway")},
        "traffic": traffic("95 Tbit/s", size="65535 B"),
    }
    synthetic = run_offline(skein, settings).summary["synthetic"]
    assert synthetic["delivered"] == synthetic["offered"] > 100_000


def test_a_packet_that_takes_minutes_to_send_arrives(skein):
    settings = {
        "duration": "1 s",
        "time": {"epoch": "1 ms"},
        "shells": [{"name": "g", "altitude": "35786 km", "inclination": 0, "planes": 1, "per_plane": 3}],
        "gateways": [{"name": "gw", "lat": 0, "lon": 1}],
        "terminals": [{"name": "u", "count": 1, "lat": 0, "lon": 0, "radius": "0 km", "up_rate": "1 kbit/s"}],
        "traffic": traffic("10 Mbit/s", size="30000 B"),
    }
    synthetic = run_offline(skein, settings).summary["synthetic"]
    assert synthetic["delivered"] == 1 and synthetic["mean_delay_ns"] > 240e9


@pytest.mark.alone
def test_a_long_access_delay_makes_no_epoch_late(skein):
    settings = scenario(
        time={"dilation": 15},
        endpoints=[endpoint("london", access_delay="4 s"), endpoint("madrid")],
        apps=[{"on": "london", "command": "ping -q -i 0.2 madrid"}],
    )
    summary = skein.run(settings).summary
    assert summary["real"]["delivered"] > 5 and summary["epochs"]["late"] == 0
