"""Under a sample, the flows that meet a talking pair at a busy bucket run whole, so it fares rightly."""

import random

import pytest
from support.offline import MS, Packet, as_run, estimate, send, stream
from test_background_limits import LINK, ring
from test_exact_check import BURSTS, CALL, FAST, five_links, loss, mean_wait_ns

SAMPLE = {"background": {"sample": 0.1}}


def tandem(*loads, **settings):
    """Each load is from one group to another, in Mbit/s. Group gK is under satellite K."""
    groups = [{"name": f"g{k}", "count": 20, "lat": 0, "lon": 15 * k} for k in (0, 1, 2, 4, 5, 7, 9)]
    traffic = [{"from": a, "to": b, "rate": f"{mbps} Mbit/s", "size": "1200 B"} for a, b, mbps in loads]
    return ring(0, **{"terminals": groups, "traffic": traffic} | FAST | settings)


def poisson():
    draw = random.Random(1)
    return [Packet(draw.randrange(3000 * MS), "e0", "e5", 1500) for _ in range(7500)]


@pytest.mark.parametrize(
    "settings, sample, packets",
    [
        (ring(1050, **FAST), 0.025, BURSTS),
        (ring(800, **FAST), 0.025, stream("e0", "e5", 33_331, 3000 * MS)),
        (tandem(("g0", "g5", 500), ("g1", "g4", 700)), 0.1, poisson()),
        (five_links(95), 0.2, CALL),
    ],
    ids=["bursts", "paced", "behind-a-link", "five-links"],
)
def test_a_pair_fares_as_under_the_whole_load_where_lumps_would_be_wrong(skein, settings, sample, packets):
    whole, sampled = (send(skein, settings | {"background": {"sample": k}}, packets) for k in (1, sample))
    assert loss(sampled.summary["real"]) == pytest.approx(loss(whole.summary["real"]), abs=0.01)
    assert mean_wait_ns(sampled) == pytest.approx(mean_wait_ns(whole), abs=0.3 * MS)


def test_if_every_flow_runs_whole_each_real_packet_ends_as_with_no_sample(skein):
    """The terminals' uplinks are busy, and must space the packets out as they would."""
    settings = tandem(("g0", "g5", 500), ("g1", "g4", 700), terminal={"up_rate": "100 Mbit/s"})
    settings["endpoints"][0]["up_rate"] = "1 Gbit/s"  # So every bucket on its way is hot.
    whole, sampled = (send(skein, settings | more, poisson()) for more in ({}, SAMPLE))
    assert whole.summary["real"]["queue_full"] > 100
    assert [row["due_ns"] for row in sampled.packets] == [row["due_ns"] for row in whole.packets]


def test_flows_that_miss_the_pairs_stay_sampled_and_whole_ones_are_thinned_past_them(skein):
    settings = tandem(("g4", "g9", 1100), ("g7", "g9", 300), record={"loads": True})
    whole, sampled = send(skein, settings, CALL), send(skein, settings | SAMPLE, CALL, checked=False)
    ran, of = (result.summary["synthetic"] for result in (sampled, whole))
    assert ran["offered"] == pytest.approx(of["offered"] * (1100 + 30) / 1400, rel=0.01)
    assert ran["hops"] < 0.5 * of["hops"]
    for satellite in "r/0/4", "r/0/6", "r/0/9":
        seen, true = (
            sum(row["bytes"] for row in result.table("nodes") if row["node"] == satellite)
            for result in (sampled, whole)
        )
        assert seen == pytest.approx(true, rel=0.02)


def test_any_hosts_and_a_replay_give_the_same_through_slots_and_a_live_change(skein):
    change = {"known": "900 ms", "by": "test", "at": "1200 ms", "link": LINK, "rate": "300 Mbit/s"}
    settings = tandem(("g0", "g9", 600), ("g1", "g4", 100), ("g1", "g0", 50), changes=[change])
    settings["background"] = {"sample": 0.33}
    settings |= {"time": {"dilation": 15}, "terminal": settings["terminal"] | {"min_elevation": "10 deg"}}
    alone, split = (send(skein, settings, CALL, hosts, workers) for hosts, workers in [(1, 1), (3, 2)])
    assert as_run(alone) == as_run(split)
    assert [row["due_ns"] for row in alone.packets] == [row["due_ns"] for row in split.packets]
    assert alone.summary["real"]["queue_full"] > 0
    assert skein("replay", split.folder, "--json").json()["identical"]
    assert skein("replay", split.folder, "--exact", "--json").json()["agrees"]


def test_a_run_with_no_real_packets_samples_everything(skein):
    synthetic = estimate(skein, tandem(("g0", "g5", 1100), **SAMPLE)).summary["synthetic"]
    assert synthetic["offered"] == pytest.approx(0.1 * 3 * 1100e6 / (8 * 1200), rel=0.02)
    assert loss(synthetic) == pytest.approx(0.085, abs=0.01)
