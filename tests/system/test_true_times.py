"""Under slack the front meets synthetic packets at their true times, and the verdict covers the rest."""

import statistics

import pytest
from harness.lead_cases import Ring, ring_settings
from support.offline import MS, send, stream
from support.program import LATE, VALID
from test_lead_equals_exact import real_rows
from test_sample_verdict import assert_gives_no_share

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


@pytest.mark.parametrize("cuts", [(PARKED_TWICE,), (PARKED_TWICE, NOT_PARKED)], ids=["steady", "move"])
def test_the_mean_synthetic_delay_is_rough_even_if_no_packet_is_displaced(skein, cuts):
    settings = {**ring_settings(Ring([4], [(0, 6, 1)], []), 98), "duration": "6 s"}
    exact = skein.run(settings, "--offline").summary["synthetic"]["mean_delay_ns"]
    result = skein.run(parked(settings, *cuts, lead="0 s"), "--offline", "--hosts", 2, expect=VALID)
    ours = result.summary["synthetic"]
    assert ours["mean_delay_ns"] is None and ("displaced" in ours) == (len(cuts) > 1)
    if len(cuts) == 1:
        assert ours["rough_delay_ns"] == pytest.approx(exact, abs=MS // 100)
    else:
        assert ours["rough_delay_ns"] > exact + MS // 2


def test_a_share_lost_that_shifted_bursts_have_changed_is_withheld(skein):
    """Two flows go on and off at one link, and one of them is parked."""
    ring = Ring([4], [(0, 6, 1), (3, 5, 1)], [])
    settings = {**ring_settings(ring, 50, on="50 ms", off="50 ms"), "duration": "1 s", "seed": 1}
    settings["terminals"] = [{**group, "count": 1} for group in settings["terminals"]]
    exact = skein.run(settings, "--offline").summary["synthetic"]
    settings = parked(settings, PARKED_TWICE, lead="0 s")
    ours = skein.run(settings, "--offline", "--hosts", 2, expect=VALID).summary["synthetic"]
    assert abs(ours["delivered"] - exact["delivered"]) > 0.01 * exact["offered"]
    assert "displaced" not in ours and ours["unsure"] and "unsure" not in exact
    assert_gives_no_share(skein, settings, "--hosts", 2)


def test_on_one_host_nothing_is_parked_so_the_mean_synthetic_delay_is_given(skein):
    exact, ours = (
        skein.run(nearly_full(duration="1 s", background=each), "--offline").summary["synthetic"]
        for each in ({}, {"slack": "20 ms"})
    )
    assert ours["mean_delay_ns"] == exact["mean_delay_ns"] > 0 and not {"rough_delay_ns", "unsure"} & set(
        ours
    )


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


@pytest.mark.parametrize("lead, verdict", [("120 ms", VALID), ("110 ms", LATE)])
def test_a_third_of_the_lead_must_cover_the_parkings(skein, lead, verdict):
    result = send(skein, parked(nearly_full(), PARKED_TWICE, lead=lead), PROBES, hosts=2, expect=verdict)
    assert ("after their true times" in str(result.summary["reasons"])) == (verdict == LATE)


@pytest.mark.parametrize(
    "traffic, event",
    [
        ({"stop": "1 s"}, {"at": "1100 ms", "node": "r/0/6", "down": True}),
        ({"stop": "1 s"}, {"at": "1100 ms", "group": "g6", "loss": "100 %"}),
        ({"start": "900 ms", "stop": "910 ms"}, {"at": "1 s", "group": "g6", "loss": "100 %"}),
        ({"start": "5 s"}, {"at": "0 s", "until": "5500 ms", "group": "g6", "loss": "100 %"}),
    ],
)
def test_a_run_whose_loss_parking_changes_is_not_valid(skein, traffic, event):
    settings = {
        **ring_settings(Ring([], [(0, 6, 1)], []), 50, **traffic),
        "duration": "6 s",
        "events": [event],
    }
    background = {"slack": "20 ms", "cuts": [{"at": "0 s", "hosts": "0*1 1*1 " * 11 + "0*1 1*1"}]}
    exact = skein.run(settings, "--offline", expect=VALID).summary["synthetic"]
    result = skein.run({**settings, "background": background}, "--offline", "--hosts", 2, expect=LATE)
    ours = result.summary["synthetic"]
    assert 0.02 * ours["offered"] < abs(ours["delivered"] - exact["delivered"]) < 1.2 * ours["displaced"]
    assert result.summary["blame"]["cause"] == "slack"
