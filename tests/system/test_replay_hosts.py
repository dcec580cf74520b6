"""Replays of runs whose hosts were named, or lost."""

import pytest
from support.program import DEGRADED, FINISHED
from support.scenario import background_load, endpoint, scenario

PINGS = [{"on": "london", "command": "ping -q -i 0.01 new-york"}]
PINNED = [endpoint("london", host="h2"), endpoint("new-york", host="h1")]


def test_a_replay_ignores_where_endpoints_were_pinned(skein):
    settings = scenario(duration="1 s", apps=PINGS, endpoints=PINNED, **background_load(2000))
    result = skein.run(settings, "--hosts", 3, "--sync", "exact")
    for hosts in (1, 2):
        report = skein("replay", result.folder, "--json", "--hosts", hosts, expect=FINISHED).json()
        assert report["identical"] and report["synthetic"]["identical"]
        assert report["real"]["packets"] == len(result.packets) > 0


def host_of_londons_satellite(result):
    def place(satellite):
        return [int(number) for number in satellite.split("/")[1:]]

    londons = place(next(row["satellite"] for row in result.table("links") if row["endpoint"] == "london"))
    (name,) = (
        host["name"]
        for host in result.summary["hosts"]
        if any(place(span["first"]) <= londons <= place(span["last"]) for span in host["satellites"])
    )
    return name


@pytest.mark.faults
@pytest.mark.parametrize("silent", ["bystander", "receiver", "sender"])
@pytest.mark.no_moves
def test_nothing_is_judged_from_when_a_host_fell_silent(skein, local_cluster, silent):
    cluster = local_cluster(3)
    settings = scenario(duration="6 s", isl={"rate": "1 Mbit/s"}, **background_load(5000))
    carrier = host_of_londons_satellite(skein.run(settings, "--offline", *cluster.options))
    hosts = dict(zip(["bystander", "receiver"], sorted(set(cluster.names) - {carrier})), sender=carrier)
    settings["apps"] = PINGS
    settings["endpoints"] = [endpoint("london", host=carrier), endpoint("new-york", host=hosts["receiver"])]
    run = skein.start_run(settings, *cluster.options, "--sync", "exact")
    skein.wait_for_run_time(run, 2, *cluster.options)
    with cluster.paused(hosts[silent]):
        result = run.result(DEGRADED)
    report = skein("replay", result.folder, "--json", expect=DEGRADED).json()
    lost = [row["sent_ns"] for row in result.packets if row["fate"] == "host_lost"]
    if silent != "sender":
        assert bool(lost) == (silent == "receiver"), "only synthetic packets cross the bystander"
    assert all(report["judged_until_ns"] <= sent for sent in lost)
    assert report["identical"] and report["real"]["packets"] > 50, report
