"""What `status` and the view show when they miss some of the hosts' answers."""

import os
import signal
import sys

import pytest
from promises.result import Result
from support.program import DEGRADED
from support.scenario import background_load, endpoint, scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until

pytestmark = pytest.mark.faults


@pytest.mark.alone
def test_no_count_falls_when_a_host_that_is_down_dies(skein, machines):
    cluster = machines(3)
    cluster.start()
    run = skein.start_run(scenario(duration="10 min", **background_load()), "--hosts", 3, *cluster.options)
    skein.wait_for_run_time(run, 1, *cluster.options)
    cluster.network.cut(["h0"], ["h1", "h2"])
    before = skein.wait_for_run_time(run, 20, *cluster.options)
    cluster.kill(["h0"])
    after = skein("status", "--json", *cluster.options).json()
    assert after["releases"]["total"] >= before["releases"]["total"]


def hosts_down(summary):
    return {host["name"] for host in summary["hosts"] if host["state"] == "down"}


class ViewOnClient(View):
    """It is asked from the client's network namespace."""

    FETCH = (
        "import http.client, sys; link = http.client.HTTPConnection('127.0.0.1', sys.argv[1]);"
        "link.request('GET', sys.argv[2]); sys.stdout.buffer.write(link.getresponse().read())"
    )

    def __init__(self, skein, command):
        super().__init__(command)
        self._skein = skein

    def request(self, path):
        argv = [*self._skein.prefix, sys.executable, "-c", self.FETCH, self.port, f"/{path}"]
        return 200, self._skein.spawn(argv, "request").wait(0).stdout.encode()


def watch_pings(skein, cluster, **settings):
    """Returns the run, the view's command and the view, once that has seen pings to h1."""
    endpoints = [endpoint("london", host="h0"), endpoint("new-york", host="h1")]
    apps = [{"on": "london", "command": "ping -q -i 0.02 new-york"}]
    settings.update(endpoints=endpoints, apps=apps)
    run = skein.start_run(scenario(duration="10 min", **settings), "--hosts", 3, *cluster.options)
    skein.wait_for_run_time(run, 0, *cluster.options)
    status = skein.start("status", *ANY_PORT, *cluster.options)
    view = ViewOnClient(skein, status)
    wait_until(lambda: pings_in(view), "pings")
    return run, status, view


def pings_in(view):
    return view.metric("skein_pair_packets_total", fate="delivered", **{"from": "london", "to": "new-york"})


def test_the_view_keeps_its_side_and_its_counts_while_the_majority_is_silent(skein, machines):
    cluster = machines(3)
    cluster.start()
    run, _, view = watch_pings(skein, cluster, **background_load(200))
    cluster.network.cut(["h0"], ["h1", "h2"])
    wait_until(lambda: view.metric("skein_host_up", host="h0") == 0, "the loss")
    lost_at = view.metric("skein_run_time_seconds")
    skein.wait_for_run_time(run, lost_at + 2, *cluster.options)
    first = before = view.json("state.json")["summary"]

    cluster.network.cut(["client"], ["h1", "h2"])
    while hosts_down(shown := view.json("state.json")["summary"]) == {"h0"}:
        before = shown
    assert shown["time_ns"] - first["time_ns"] > 2e9 and hosts_down(shown) == {"h1", "h2"}
    assert shown["releases"]["total"] >= before["releases"]["total"]


def test_a_view_that_missed_a_loss_ends_with_it(skein, local_cluster):
    cluster = local_cluster(3)
    run, status, view = watch_pings(skein, cluster)
    status.signal(signal.SIGSTOP)
    with cluster.paused("h2"):
        wait_until(lambda: "h2 down" in run.stderr, "the loss")
    skein("stop", *cluster.options)
    result = run.result(DEGRADED)
    status.signal(signal.SIGCONT)
    wait_until(lambda: view.json("state.json")["stage"] == "ended", "the view to end", timeout=20)
    assert view.json("state.json")["summary"] == result.summary
    assert view.metric("skein_host_up", host="h2") == 0


@pytest.mark.parametrize("client_dies", [False, True], ids=["saved", "deserted"])
def test_without_a_cluster_a_view_that_missed_the_end_has_the_last_counts(skein, client_dies):
    run = skein.start_run(scenario(duration="10 min", **background_load()), "--hosts", 2)
    status = skein.start("status", *ANY_PORT)
    view = View(status)
    wait_until(lambda: view.metric("skein_running") == 1, "the run")
    status.signal(signal.SIGSTOP)
    skein.wait_for_run_time(run, skein.wait_for_run_time(run, 0)["time_ns"] / 1e9 + 1)
    run.signal(signal.SIGKILL if client_dies else signal.SIGINT)
    run.wait(None)
    wait_until(lambda: skein("status", "--json").json()["running"] is False, "the hosts to end")
    status.signal(signal.SIGCONT)
    wait_until(lambda: view.json("state.json")["stage"] == "ended", "the view to end")
    shown = view.json("state.json")["summary"]
    skein("fetch", "last", "--out", "fetched")
    assert shown["synthetic"] == Result(skein.folder / "fetched").summary["synthetic"]


def test_a_view_ends_though_the_hosts_go_before_it_has_the_result(skein, local_cluster):
    """A host's own result would come only after some seconds, and the run's client is held up."""
    cluster = local_cluster(3)
    run, _, view = watch_pings(skein, cluster)
    run.signal(signal.SIGSTOP)
    skein("stop", *cluster.options)
    wait_until(lambda: view.json("state.json")["stage"] != "running", "the run to end")
    for name in "h0", "h1", "h2":
        os.kill(cluster.pid(name), signal.SIGKILL)
    wait_until(lambda: view.json("state.json")["stage"] != "saving", "the view to stop waiting")
    cluster.up()
    wait_until(lambda: not view.json("state.json")["summary"]["running"], "the result")


def test_a_view_stops_saying_saving_if_the_last_host_that_it_heard_had_left_the_run(skein, machines):
    """A host that wakes from a pause says that it has left, for as long as it waits for its silent peers."""
    cluster = machines(3)
    cluster.start()
    _, _, view = watch_pings(skein, cluster)
    cluster.signal(["h0"], signal.SIGSTOP)
    wait_until(lambda: view.metric("skein_host_up", host="h0") == 0, "the loss")
    cluster.signal(["h1", "h2"], signal.SIGSTOP)
    wait_until(lambda: view.json("state.json")["stage"] == "silent", "the silence")
    cluster.signal(["h0"], signal.SIGCONT)
    host = cluster.hosts["h0"]
    wait_until(lambda: view.json("state.json")["stage"] == "saving" or "has ended" in host.stderr, "h0")
    cluster.kill(cluster.names)
    wait_until(lambda: view.json("state.json")["stage"] != "saving", "the view to stop waiting")


@pytest.mark.alone
def test_a_view_does_not_say_no_answer_as_a_run_ends_without_a_silent_host(skein, local_cluster):
    cluster = local_cluster(3)
    _, status, _ = watch_pings(skein, cluster)
    view, stages = View(status), set()

    def has_ended():
        stages.add(view.json("state.json")["stage"])
        return "ended" in stages

    with cluster.paused("h2"):
        wait_until(lambda: view.metric("skein_host_up", host="h2") == 0, "the loss")
        skein.start("stop", *cluster.options)
        wait_until(has_ended, "the view to end")
    assert "silent" not in stages


def test_a_host_that_goes_on_after_the_others_have_saved_the_run_changes_no_count(skein, machines):
    cluster = machines(3)
    cluster.start()
    run, _, view = watch_pings(skein, cluster)
    cluster.network.cut(["h0"], ["h1", "h2", "client"])
    wait_until(lambda: "h0 down" in run.stderr, "the loss")
    skein("stop", *cluster.options)
    saved = run.result(DEGRADED).summary
    wait_until(lambda: view.json("state.json")["stage"] == "ended", "the view to end")
    cluster.network.heal()
    statuses = []

    def has_gone_on():
        status = skein("status", "--json", *cluster.options).json()
        if status["running"] and hosts_down(status) == {"h0"}:
            statuses.append(status)
        return statuses and statuses[-1]["time_ns"] - statuses[0]["time_ns"] > 4e9

    wait_until(has_gone_on, "h0 to go on")
    assert statuses[-1]["real"]["offered"] == statuses[0]["real"]["offered"] > 0
    assert view.json("state.json")["summary"] == saved


def test_a_view_that_was_cut_from_a_host_at_the_end_has_every_packet(skein, machines):
    cluster = machines(3)
    cluster.start()
    run, _, view = watch_pings(skein, cluster)
    cluster.network.cut(["client"], ["h1"])
    skein("stop", *cluster.options)
    packets = run.result().packets
    wait_until(lambda: view.json("state.json")["stage"] == "ended", "the view to end")
    cluster.network.heal()
    expected = sum(row["from"] == "london" and row["fate"] == "delivered" for row in packets)
    wait_until(lambda: pings_in(view) == expected, f"{expected} packets", timeout=20)
