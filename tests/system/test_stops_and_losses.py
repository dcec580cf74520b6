"""A stop is heeded in every phase, and a lost host is taken over in every kind of run."""

import contextlib
import os
import signal
from pathlib import Path

import pytest
from support.program import DEGRADED
from support.scenario import PLACES, endpoint, scenario
from support.trial import Trial
from support.waiting import wait_until
from test_clocks import with_clocks_apart

CROWD = [{"name": "t", "count": 3000, "lat_range": [-50, 50]}]


def flood(rate, **settings):
    traffic = [{"from": "t", "to": "t", "rate": rate, "size": "64 B"}]
    return scenario(duration="600 s", terminals=CROWD, traffic=traffic, **settings)


@pytest.mark.parametrize("how", ["interrupt", "stop", "kill"])
def test_a_stop_does_not_wait_for_a_lead_to_be_gained(skein, how):
    """One worker would need minutes for this lead."""
    run = skein.start_run(flood("50 Gbit/s", background={"lead": "10 s"}), "--workers", 1)

    def has_worker():
        names = (path for pid in skein.processes() for path in Path(f"/proc/{pid}/task").glob("*/comm"))
        with contextlib.suppress(OSError):
            return any("skein-ahead" in name.read_text() for name in names)

    wait_until(has_worker, "the background's start")
    if how == "stop":
        skein("stop", expect=None, timeout=60)
    else:
        run.signal(signal.SIGKILL if how == "kill" else signal.SIGINT)
    wait_until(lambda: not skein.processes(), "the end of the run's processes", timeout=60)
    if how != "kill":
        assert run.result(expect=None).summary["stopped"]["time_ns"] < 10**9


def stop_soon_after_the_loss(skein, run, cluster):
    wait_until(lambda: "h2 down" in run.stderr, "the report of the loss")
    now = skein.wait_for_run_time(run, 0, *cluster.options)["time_ns"] / 1e9
    skein.wait_for_run_time(run, now + 2, *cluster.options)
    run.signal(signal.SIGINT)


@pytest.mark.faults
def test_a_run_of_listed_packets_takes_events_and_takes_over_from_a_lost_host(skein, local_cluster):
    cluster = local_cluster(3)
    table = skein.folder / "packets.csv"
    rows = (f"{at * 10**7},london,new-york,300\n" for at in range(59_000))
    table.write_text("sent_ns,from,to,bytes\n" + "".join(rows))
    endpoints = [endpoint("london", host="h0"), endpoint("new-york", host="h0")]
    settings = flood("100 Mbit/s", endpoints=endpoints)
    run = skein.start_run(settings, "--offline", "--packets", table, "--hosts", 3, *cluster.options)
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    skein("event", "node=s/3/3", "down=true", "for=1s", *cluster.options)
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    stop_soon_after_the_loss(skein, run, cluster)
    assert {each["from"] for each in run.result(DEGRADED).summary["takeovers"]} == {"h2"}


@pytest.mark.slow
@pytest.mark.alone
@pytest.mark.faults
def test_a_takeover_does_not_wait_for_slots_that_are_slow_to_build(skein, local_cluster):
    cluster = local_cluster(3)
    shell = {"name": "s", "altitude": "550 km", "inclination": 53, "planes": 150, "per_plane": 100}
    settings = flood("10 Mbit/s", shells=[shell], endpoints=[], time={"dilation": 20})
    settings["terminals"] = [{**CROWD[0], "count": 3_000_000}]
    run = skein.start_run(settings, "--offline", "--no-moves", "--hosts", 3, *cluster.options)
    skein.wait_for_run_time(run, 0.1, *cluster.options)
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    stop_soon_after_the_loss(skein, run, cluster)
    result = run.result(DEGRADED)
    assert result.summary["takeovers"]
    for each in result.summary["takeovers"]:
        assert each["back_ns"] - result.hosts["h2"]["down_at_ns"] <= 10**9


@pytest.mark.slow
@pytest.mark.faults
def test_routers_count_one_side_of_a_partition_under_a_lead(machines):
    """Traffic stays near home, so it goes on in the part of the sky that h2 keeps."""
    places = [{"lat": at * 37 % 90 - 45, "lon": at * 9 - 179, "radius": "50 km"} for at in range(40)]
    settings = {
        "terminals": [{"name": f"t{at}", "count": 10, **place} for at, place in enumerate(places)],
        "traffic": [
            {"from": f"t{at}", "to": f"t{at}", "rate": "100 kbit/s", "size": "200 B"} for at in range(40)
        ],
    }
    cluster = machines(3)
    trial = Trial(cluster, 12, "--no-moves", endpoints=[], apps=[], background={"lead": "5 s"}, **settings)
    trial.skein.wait_for_run_time(trial.run, 1, *cluster.options)
    trial.cut(["h2"], ["h0", "h1"])
    result = trial.finish(DEGRADED)
    synthetic = result.summary["synthetic"]
    counted = sum(row["packets"] for row in result.table("nodes"))
    assert counted <= 1.05 * (synthetic["hops"] - synthetic["delivered"])


@pytest.mark.alone
@pytest.mark.faults
def test_a_short_lead_goes_round_a_broken_link(machines):
    """With no detour, the run stands still until the link has moved to a relay, a third of a second later."""
    endpoints = [endpoint(name, host="h0") for name in list(PLACES)[:3]]
    trial = Trial(
        with_clocks_apart(machines(3)), 600, "--no-moves", endpoints=endpoints, background={"lead": "50 ms"}
    )
    trial.wait_for_traffic()
    cut_ns = trial.ask("status", "--json").json()["time_ns"]
    trial.cut(["h0"], ["h1"])
    trial.skein.wait_for_run_time(trial.run, cut_ns / 1e9 + 2, *trial.machines.options)
    trial.ask("stop")
    packets = [row for row in trial.finish(None).packets if row["fate"] == "delivered"]
    assert (
        max(row["released_ns"] - row["due_ns"] for row in packets if row["due_ns"] > cut_ns) < 200 * 10**6
    )
