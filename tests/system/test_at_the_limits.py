"""Queues, flows and gateways at the largest sizes that a scenario allows. No clock is waited for."""

import pytest
from support.offline import SHELL
from support.program import BAD_INPUT, DEGRADED
from support.scenario import scenario


def synthetic(skein, settings, hosts):
    return skein.run(settings, "--offline", "--hosts", hosts).summary["synthetic"]


@pytest.mark.parametrize("ends", [("u", "gateway"), ("gateway", "u")], ids=["up", "down"])
def test_a_queue_of_several_frames_is_handed_to_another_host(skein, ends):
    settings = scenario(
        duration="2 s",
        time={"dilation": 100},
        shells=[SHELL],
        handover={"policy": "highest"},
        terminal={"up_rate": "10 Mbit/s", "down_rate": "10 Mbit/s", "queue": "1500 ms"},
        endpoints=[],
        gateways=[{"name": "g", "lat": 48, "lon": 8}],
        terminals=[{"name": "u", "count": 8, "lat_range": [-50, 50]}],
        traffic=[{"from": ends[0], "to": ends[1], "rate": "400 Mbit/s", "size": "64 B", "zipf": 0}],
    )
    assert synthetic(skein, settings, 3) == synthetic(skein, settings, 1)


@pytest.mark.parametrize("epoch", ["10 ms", "50 ms"])
@pytest.mark.parametrize("ends", [("u", "gateway"), ("gateway", "u")], ids=["up", "down"])
def test_the_loss_of_a_host_ends_an_outage_that_has_held_packets(skein, ends, epoch):
    """Each outage lasts a whole slot, so the queues wait until their terminals have no satellite."""
    planes = [f"s/{plane}/{place}" for plane in range(7) for place in range(15)]
    settings = scenario(
        duration="1500 ms",
        time={"dilation": 100, "epoch": epoch},
        shells=[{"name": "s", "altitude": "600 km", "inclination": 87, "planes": 20, "per_plane": 15}],
        handover={"outage": "150 ms", "during_outage": "hold", "outage_every_slot": True},
        endpoints=[],
        gateways=[{"name": "g", "lat": 48, "lon": 8}],
        terminals=[{"name": "u", "count": 100, "lat_range": [-50, 50]}],
        traffic=[{"from": ends[0], "to": ends[1], "rate": "5 Mbit/s", "zipf": 0}],
        changes=[{"known": "1 s", "until": "1300 ms", "by": "the loss of h1", "satellites": planes}],
    )
    assert synthetic(skein, settings, 3) == synthetic(skein, settings, 1)


@pytest.mark.parametrize("gbps, bursts", [(20, {}), (100, {}), (400, {}), (512, {}), (200, {"off": "1 ms"})])
def test_one_flow_offers_its_rate_up_to_a_packet_a_nanosecond(skein, gbps, bursts):
    def offered(**flow):
        settings = scenario(
            duration="10 ms",
            time={"epoch": "1 ms"},
            endpoints=[],
            gateways=[{"name": "g", "lat": 48, "lon": 8}],
            terminals=[{"name": "u", "count": 1, "lat": 47, "lon": 7}],
            traffic=[{"from": "u", "to": "gateway", "size": "64 B", "stop": "1 ms", **flow}],
        )
        return synthetic(skein, settings, 1)["offered"]

    # It is all but sure to be on throughout.
    periods = {"on": "1 h", **bursts} if bursts else {}
    expected = gbps * 1e9 / 512 * 0.001
    assert abs(offered(rate=f"{gbps} Gbit/s", **periods) - expected) < 4 * expected**0.5


def crowd_of_gateways(count, **settings):
    return scenario(
        duration="1 s",
        time={"dilation": 0},
        shells=[SHELL],
        endpoints=[],
        gateways=[{"name": f"g{at}", "lat": 48 + at / 10_000, "lon": 8} for at in range(count)],
        **settings,
    )


def test_a_gateway_that_no_satellite_has_room_for_is_refused(skein):
    skein.run(crowd_of_gateways(250, gateway={"antennas": 100}), "--offline")
    crowd = skein.write(crowd_of_gateways(251, gateway={"antennas": 100}))
    for command in (("check",), ("run", "--offline")):
        assert "at most 250 gateways" in skein(*command, crowd, expect=BAD_INPUT).stderr


def test_a_gateway_that_is_crowded_out_later_degrades_the_run(skein):
    away = [{"at": "0 s", "until": "500 ms", "node": "g7", "down": True}]
    settings = crowd_of_gateways(251, gateway={"antennas": 100}, events=away)
    result = skein.run(settings, "--offline", "--hosts", 2, expect=DEGRADED)
    assert ["has no link at 0.5 s" in reason for reason in result.summary["reasons"]] == [True]


@pytest.mark.parametrize("link", ["antenna", "downlink"])
def test_a_link_passes_several_packets_in_a_nanosecond(skein, link):
    """At 20 ms the link rises to 10 Tbit/s, and then sends in microseconds the 300,000 that have waited."""
    slow, fast = {"rate": "20 Mbit/s", "queue": "30 s"}, {"rate": "10 Tbit/s"}
    is_antenna = link == "antenna"

    def synthetic_of(size, hosts):
        settings = scenario(
            duration="40 ms",
            time={"dilation": 0, "epoch": "1 ms"},
            shells=[SHELL],
            satellite=fast,
            isl=fast,
            gateway={"antennas": 1, **(slow if is_antenna else fast)},
            terminal={"down_rate": (fast if is_antenna else slow)["rate"], "queue": "30 s"},
            endpoints=[],
            gateways=[{"name": "g", "lat": 48, "lon": 8}],
            terminals=[{"name": "u", "count": 1, "lat": 48, "lon": 8}],
            traffic=[{"from": "gateway", "to": "u", "rate": "48 Gbit/s", "size": size, "stop": "1 ms"}],
            events=[{"at": "20 ms", **fast, **({"node": "g"} if is_antenna else {"group": "u"})}],
        )
        return synthetic(skein, settings, hosts)

    small = synthetic_of("20 B", 1)
    assert small["delivered"] > 290_000
    assert abs(small["mean_delay_ns"] - synthetic_of("200 B", 1)["mean_delay_ns"]) < 20_000
    assert synthetic_of("20 B", 2) == small


def test_a_lead_for_thousands_of_pairs_costs_only_a_few_times_more(skein):
    endpoints = [{"name": f"e{at}", "lat": at * 37 % 90 - 45, "lon": at * 3.7 - 179} for at in range(96)]

    def cpu_s(pairs):
        settings = scenario(
            duration="5 s",
            endpoints=endpoints,
            terminals=[{"name": "u", "count": 2000, "lat_range": [-50, 50]}],
            traffic=[{"from": "u", "to": "u", "rate": "500 Mbit/s"}],
            background={"lead": "1 s", "pairs": pairs},
        )
        result = skein.run(settings, "--offline", "--unchecked", "--workers", 1, expect=None)
        return result.hosts["h0"]["cpu_s"]

    everyone = [[f"e{one}", f"e{other}"] for one in range(96) for other in range(one)]
    assert cpu_s(everyone) < 15 * cpu_s(everyone[:1])
