"""A run that did not keep time says why, while it lasts and in its result."""

import os
import time

import pytest
from support.cores import MACHINE
from support.program import LATE
from support.scenario import background_load, endpoint, scenario


@pytest.mark.faults
def test_a_paused_host_is_named_and_not_those_that_waited_for_it(skein, local_cluster):
    """Its pauses add up to far more than a busy machine takes from the others.

    It has an endpoint, so the others must wait for it even once it has been relieved of its satellites.
    """
    cluster = local_cluster(3)
    settings = scenario(
        duration="1 h",
        terminal={"access_delay": "8 ms"},
        endpoints=[endpoint(name, host=f"h{n}") for n, name in enumerate(["london", "new-york", "tokyo"])],
        apps=[{"on": "london", "command": "ping -q -i 0.01 new-york"}],
        **background_load(2000),
    )
    run = skein.start_run(settings, *cluster.options, "--sync", "exact")
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    for _ in range(5):
        with cluster.paused("h2"):
            time.sleep(0.5)
        time.sleep(0.2)
    reached_s = skein.wait_for_run_time(run, 0, *cluster.options)["time_ns"] / 1e9
    assert skein.wait_for_run_time(run, reached_s + 1.5, *cluster.options)["blame"]["host"] == "h2"
    skein("stop", *cluster.options)
    result = run.result(LATE)

    blame = result.summary["blame"]
    assert blame["host"] == "h2" and blame["text"] in run.stdout
    assert blame["text"] in (result.folder / "report.html").read_text()
    for host in result.summary["hosts"]:
        rows = [row for row in result.table("waits") if row["host"] == host["name"]]
        for column in ("span_ns", "behind_ns", "workers_ns", "peers_ns", "stolen_ns"):
            assert sum(row[column] for row in rows) == host["waits"][column]
        assert sum(row["workers_ns" if host["name"] == "h2" else "peers_ns"] for row in rows) > 2e9
        assert all(row["peers_ns"] == sum(row[f"peer_{name}_ns"] for name in cluster.names) for row in rows)


@pytest.mark.faults
@pytest.mark.no_moves
def test_a_paused_host_with_only_satellites_is_named(skein, local_cluster):
    cluster = local_cluster(3)
    settings = scenario(duration="1 h", host_timeout="30 s", endpoints=[], **background_load(2000))
    run = skein.start_run(settings, *cluster.options, "--sync", "exact", "--hosts", 3)
    skein.wait_for_run_time(run, 0.1, *cluster.options)
    with cluster.paused("h2"):
        time.sleep(2.5)
    reached_s = skein.wait_for_run_time(run, 0, *cluster.options)["time_ns"] / 1e9
    skein.wait_for_run_time(run, max(reached_s, 2.6) + 1.5, *cluster.options)
    skein("stop", *cluster.options)
    result = run.result(LATE)

    assert result.summary["blame"]["host"] == "h2"
    for name in ("h0", "h1"):
        assert sum(row["peers_ns"] for row in result.table("waits") if row["host"] == name) > 2e9


@pytest.mark.alone(cores=1)
def test_applications_that_crowd_the_engine_out_are_named(skein):
    spinners = [{"on": "london", "name": f"spin{n}", "command": "while :; do :; done"} for n in range(40)]
    run = skein.start_run(scenario(duration="3 s", apps=spinners, **background_load(2000)), "--scale", 20)
    assert run.result(LATE).summary["blame"]["cause"] == "applications"


@pytest.mark.alone(cores=1)
def test_a_wait_for_a_core_is_not_put_down_to_load(skein):
    """The load needs a tenth of the core, and gets a fortieth."""
    for _ in range(40):
        skein.spawn(["setsid", "sh", "-c", "while :; do :; done"], "other")
    run = skein.start_run(scenario(duration="3 s", endpoints=[], **background_load(40_000)))
    summary = run.result(LATE).summary
    assert summary["blame"]["cause"] == "stalls"
    assert summary["hosts"][0]["waits"]["busiest_load"] < 0.3


@pytest.mark.alone(cores=len(MACHINE))
@pytest.mark.parametrize("cores", [1, 2])
def test_a_burst_of_skeins_own_work_is_not_put_down_to_other_work(skein, cores):
    """The burst is over so soon that the threads are idle for most of its second.

    The run has no other second, since the machine's own stalls in those would count against the burst. No
    other test runs, since a hypervisor takes more from a guest that is busy.
    """
    mine = ",".join(map(str, sorted(os.sched_getaffinity(0))[-cores:]))
    skein.prefix = [*skein.prefix, "taskset", "--cpu-list", mine]
    load = background_load(30_000_000)
    load["traffic"][0].update(start="100 ms", stop="120 ms")
    blame = skein.run(scenario(duration="1 s", endpoints=[], **load), expect=LATE).summary["blame"]
    assert blame["cause"] == "load" and "Stop other work" not in blame["text"]


@pytest.mark.alone(cores=len(MACHINE))
def test_a_pause_is_not_put_down_to_skeins_own_work(skein, local_cluster):
    cluster = local_cluster(1)
    run = skein.start_run(scenario(duration="1 h", **background_load(200_000)), *cluster.options)
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    with cluster.paused("h0"):
        time.sleep(0.5)
    reached_s = skein.wait_for_run_time(run, 0, *cluster.options)["time_ns"] / 1e9
    skein.wait_for_run_time(run, reached_s + 1.5, *cluster.options)
    skein("stop", *cluster.options)
    assert run.result(LATE).summary["blame"]["cause"] == "stalls"


def test_a_wait_for_link_state_is_not_booked_as_work(skein):
    """Every epoch is a slot, in which all the terminals choose again. There is next to nothing to forward."""
    settings = scenario(time={"dilation": 150}, endpoints=[], **background_load(100, terminals=100_000))
    (host,) = skein.run(settings, "--offline", "--workers", 1).summary["hosts"]
    waits = host["waits"]
    assert waits["link_state_ns"] > waits["workers_ns"]
    assert waits["busiest_load"] < 0.5
