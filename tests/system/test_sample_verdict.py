"""A sampled run is within 0.5 ms and 1 point of the whole load, or else its verdict is `late`."""

import csv
import random
import statistics

import pytest
from support.offline import MS, Packet, send, stream
from support.program import LATE
from test_background_limits import LINK, ring
from test_sample import busy_satellite

FAST = {"duration": "3 s", "isl": {"rate": "1 Gbit/s"}}
BURSTS = [Packet(at + 10_000 * n, "e0", "e5") for at in range(0, 3000 * MS, 20 * MS) for n in range(20)]
CALL = stream("e0", "e5", 3_141_593, 3000 * MS, bytes=100)


def loss(counts):
    return counts["queue_full"] / counts["offered"]


def mean_wait_ns(result):
    return statistics.fmean(row["wait_ns"] for row in result.packets if row["fate"] == "delivered")


def estimate(result, name="e0 > e5"):
    (found,) = [each for each in result.summary["lumps"] if each["of"] == name]
    return found


def five_links(mbps, **settings):
    places = [{"name": f"g{n}", "count": 20, "lat": 0, "lon": 15 * k} for n, k in ((1, 0), (2, 5))]
    return ring(mbps, terminals=places, duration="3 s", **settings)


@pytest.mark.parametrize(
    "settings, sample, packets",
    [
        (ring(1050, **FAST), 0.025, BURSTS),
        (ring(800, **FAST), 0.025, stream("e0", "e5", 33_331, 3000 * MS)),
    ],
    ids=["bursts", "paced"],
)
def test_a_run_is_late_if_lumps_share_out_a_full_queues_loss_wrongly(skein, settings, sample, packets):
    whole = send(skein, settings, packets)
    sampled = send(skein, settings | {"background": {"sample": sample}}, packets, expect=LATE)
    assert abs(loss(sampled.summary["real"]) - loss(whole.summary["real"])) > 0.01
    assert estimate(sampled)["loss"] > 0.01
    assert sampled.summary["blame"]["cause"] == "lumps"
    assert "lumps" not in whole.summary


def in_tandem(skein, mbps, sample, **options):
    """Whole and sampled: a Poisson flow shares a link with 500 Mbit/s, and then `mbps` more join."""
    draw = random.Random(1)
    packets = [Packet(draw.randrange(3000 * MS), "e0", "e5", 1500) for _ in range(7500)]
    groups = [{"name": f"g{k}", "count": 20, "lat": 0, "lon": 15 * k} for k in (0, 1, 4, 5)]
    traffic = [
        {"from": sender, "to": to, "rate": f"{rate} Mbit/s", "size": "1200 B"}
        for sender, to, rate in (("g0", "g5", 500), ("g1", "g4", mbps))
    ]
    settings = ring(0, terminals=groups, traffic=traffic, **FAST)
    whole = send(skein, settings, packets)
    return whole, send(skein, settings | {"background": {"sample": sample}}, packets, **options)


@pytest.mark.parametrize("mbps, sample", [(700, 0.1), (540, 0.3)])
def test_a_run_is_late_if_a_pair_loses_much_among_lumps(skein, mbps, sample):
    whole, sampled = in_tandem(skein, mbps, sample, expect=LATE)
    assert loss(sampled.summary["real"]) - loss(whole.summary["real"]) > 0.01
    assert estimate(sampled)["loss"] > 0.01


@pytest.mark.parametrize("mbps, status", [(50, 0), (95, LATE)])
def test_a_run_knows_what_lumps_add_to_the_wait_along_five_links(skein, mbps, status):
    whole = send(skein, five_links(mbps), CALL)
    sampled = send(skein, five_links(mbps, background={"sample": 0.2}), CALL, expect=status)
    off = mean_wait_ns(sampled) - mean_wait_ns(whole)
    assert estimate(sampled)["packets"] == len(CALL)
    assert (off > MS / 2) == (status == LATE)
    assert estimate(sampled)["wait_ns"] == pytest.approx(off, rel=0.35, abs=MS / 10)


def test_the_sampled_packets_own_delay_is_judged_too(skein):
    result = skein.run(five_links(96, background={"sample": 0.2}), "--offline", expect=LATE)
    whole = skein.run(five_links(96), "--offline").summary["synthetic"]
    off = result.summary["synthetic"]["mean_delay_ns"] - whole["mean_delay_ns"]
    assert estimate(result, "sampled")["wait_ns"] == pytest.approx(off, rel=0.35)


def test_two_events_that_shorten_a_queue_together_make_the_run_late(skein):
    """As live ones, which are not judged together beforehand."""
    changes = [
        {"known": "100 ms", "by": "test", "at": "1 s", "link": LINK, "rate": "100 Mbit/s"},
        {"known": "100 ms", "by": "test", "at": "1 s", "link": LINK, "queue": "400 us"},
    ]
    settings = ring(90, duration="3 s", isl={"rate": "10 Gbit/s"}, changes=changes)
    sampled = send(skein, settings | {"background": {"sample": 0.25}}, CALL, expect=LATE)
    off = loss(sampled.summary["real"]) - loss(send(skein, settings, CALL).summary["real"])
    assert off > 0.01
    assert estimate(sampled)["loss"] == pytest.approx(off, rel=0.6)


def beside_users(mbps, users):
    settings = ring(mbps, duration="3 s", background={"sample": 0.25})
    settings["terminals"] += [{"name": f"u{k}", "count": 10, "lat": 0, "lon": 15 * k} for k in (0, 5)]
    settings["traffic"] += [{"from": "u0", "to": "u5", **users}]
    return settings


def test_users_that_back_off_are_judged_like_real_packets(skein):
    result = skein.run(beside_users(90, {"model": "bulk"}), "--offline", expect=LATE)
    found = estimate(result, "traffic.1")
    assert found["wait_ns"] > MS / 2 or found["loss"] > 0.01


@pytest.mark.parametrize("ends", [["v", "a"], ["a", "v"]])
def test_each_packet_of_an_entry_that_runs_whole_is_counted_once(skein, ends):
    settings = busy_satellite(0.5, sample=0.05)
    alone = skein.run(settings, "--offline").summary["synthetic"]["offered"]
    settings["traffic"] += [{"along": ends, "busy": "5 %"}]
    result = skein.run(settings, "--offline")
    whole = result.summary["synthetic"]["offered"] - alone
    assert estimate(result, "traffic.1")["packets"] == pytest.approx(whole, rel=0.01)


def test_a_partial_sample_gives_no_share_lost(skein):
    settings = beside_users(1, {"model": "bulk"})
    out = skein.folder / "study"
    printed = skein(
        "sweep", skein.write(settings), "--offline", "--vary", "background.sample=1,0.25", "--out", out
    )
    with (out / "sweep.csv").open() as file:
        whole, sampled = csv.DictReader(file)
    assert int(whole["synthetic_queue_full"]) > 0
    assert sampled["synthetic_queue_full"] == sampled["synthetic_delivered"] == ""
    assert printed.stdout.count(" % ") == 1
    assert "delivered" not in skein("run", skein.write(settings), "--offline").stdout
