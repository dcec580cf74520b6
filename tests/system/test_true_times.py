"""Under slack the front meets synthetic packets at their true times, and the check covers the rest."""

import statistics

import pytest
from harness.lead_cases import Ring, ring_settings
from support.offline import MS, as_run, estimate, send, stream
from test_lead_equals_exact import real_rows

# On their way to the narrow link, how often synthetic packets are parked.
PARKED_TWICE, NOT_PARKED = "0*1 1*1 0*10 1*12", "0*12 1*12"
PROBES = stream("e3", "e5", 2 * MS, 6000 * MS)


def nearly_full(**settings):
    return {**ring_settings(Ring([4], [(0, 6, 1)], [(3, 5)]), 85), "duration": "6 s", **settings}


def parked(settings, *cuts, lead="400 ms", **more):
    cuts = [{"at": f"{3 * at} s", "hosts": hosts} for at, hosts in enumerate(cuts)]
    return {**settings, "background": {"lead": lead, "slack": "20 ms", "cuts": cuts, **more}}


def assert_probes_fare_as_in_the_exact_model(skein, settings, *cuts):
    exact, ours = send(skein, settings, PROBES), send(skein, parked(settings, *cuts), PROBES, hosts=2)
    assert max(row["wait_ns"] or 0 for row in exact.packets) > MS
    for theirs, row in zip(exact.packets, ours.packets, strict=True):
        assert row["fate"] == theirs["fate"] and not row["rough"]
        assert row["wait_ns"] == pytest.approx(theirs["wait_ns"], abs=MS // 10)


@pytest.mark.parametrize(
    "cuts", [(PARKED_TWICE, NOT_PARKED), (NOT_PARKED, PARKED_TWICE)], ids=["burst", "gap"]
)
@pytest.mark.parametrize(
    "slots", [{}, {"time": {"dilation": 1}, "handover": {"slot": "3 s"}}], ids=["still", "slot"]
)
def test_real_packets_meet_nothing_of_a_move(skein, cuts, slots):
    assert_probes_fare_as_in_the_exact_model(skein, nearly_full(**slots), *cuts)


def test_a_full_link_before_the_pairs_path_passes_on_nothing_of_a_move(skein):
    """It would drop the move's burst, and the hole in its copies would drain the pair's queue."""
    settings = {**ring_settings(Ring([4], [(0, 6, 1)], [(3, 5)]), 130), "duration": "6 s"}
    settings["events"].append(
        {"at": "0 s", "link": ["r/0/2", "r/0/3"], "rate": "102 Mbit/s", "queue": "2 ms"}
    )
    listed = parked(settings, PARKED_TWICE, NOT_PARKED, pairs=[["e3", "e5"]])
    exact, ours = (
        statistics.fmean(row["wait_ns"] for row in result.packets if row["fate"] == "delivered")
        for result in (send(skein, settings, PROBES), send(skein, listed, PROBES, hosts=2))
    )
    assert ours == pytest.approx(exact, abs=MS / 10)


def test_parking_is_no_part_of_the_mean_synthetic_delay(skein):
    settings = {**ring_settings(Ring([4], [(0, 6, 1)], []), 98), "duration": "6 s"}
    exact = skein.run(settings, "--offline").summary["synthetic"]
    ours = estimate(skein, parked(settings, PARKED_TWICE, lead="0 s"), "--hosts", 2).summary["synthetic"]
    assert ours["digest"] != exact["digest"]
    assert ours["mean_delay_ns"] == pytest.approx(exact["mean_delay_ns"], abs=MS // 100)


def test_on_one_host_nothing_is_parked(skein):
    exact, ours = (
        estimate(skein, nearly_full(duration="1 s", background=each)).summary["synthetic"]
        for each in ({}, {"slack": "20 ms"})
    )
    assert ours == exact


def test_real_packets_meet_new_routes_when_the_exact_model_does(skein):
    """Meanwhile the background goes the other way round the ring."""
    settings = nearly_full(duration="8 s")
    settings["events"].append({"at": "2 s", "until": "4 s", "link": ["r/0/2", "r/0/3"], "down": True})
    assert_probes_fare_as_in_the_exact_model(skein, settings, PARKED_TWICE)


@pytest.mark.parametrize("cut", [NOT_PARKED, "1*12 0*12"])
def test_with_every_bucket_hot_load_along_a_path_is_met_exactly(skein, cut):
    """Its keeper is on one host, so with one of these cuts it is parked before its first router."""
    settings = nearly_full(traffic=[{"along": ["e3", "e5"], "busy": "0.8 %"}])
    ours = send(skein, parked(settings, cut, hot="0 %"), PROBES, hosts=2)
    assert real_rows(ours) == real_rows(send(skein, settings, PROBES))


@pytest.mark.parametrize("lead, is_exact", [("120 ms", True), ("110 ms", False)])
def test_a_third_of_the_lead_must_cover_the_parkings(skein, lead, is_exact):
    ours = send(skein, parked(nearly_full(), PARKED_TWICE, lead=lead), PROBES, hosts=2)
    assert (ours.summary["exact_check"]["most_delay_off_ns"] < 1000) == is_exact


@pytest.mark.parametrize(
    "traffic, event",
    [
        ({"stop": "1 s"}, {"at": "1100 ms", "node": "r/0/6", "down": True}),
        ({"stop": "1 s"}, {"at": "1100 ms", "group": "g6", "loss": "100 %"}),
        ({"start": "900 ms", "stop": "910 ms"}, {"at": "1 s", "group": "g6", "loss": "100 %"}),
        ({"start": "5 s"}, {"at": "0 s", "until": "5500 ms", "group": "g6", "loss": "100 %"}),
    ],
)
def test_a_synthetic_loss_that_parking_changes_is_not_the_results(skein, traffic, event):
    settings = {
        **ring_settings(Ring([], [(0, 6, 1)], []), 50, **traffic),
        "duration": "6 s",
        "events": [event],
    }
    exact = send(skein, settings, []).summary["synthetic"]
    result = send(skein, parked(settings, "0*1 1*1 " * 11 + "0*1 1*1"), [], hosts=2)
    assert abs(as_run(result)["delivered"] - exact["delivered"]) > 0.02 * exact["offered"]
    assert result.summary["synthetic"] == exact
