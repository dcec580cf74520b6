"""A machine that holds the others up gives all its satellites away, and no answer changes."""

import contextlib
import functools
import re
import signal
import threading
import time

import pytest
from support.network import needs_delay_line
from support.program import DEGRADED, FINISHED
from support.scenario import background_load, endpoint, scenario
from support.waiting import wait_until
from test_order import senders_on

pytestmark = pytest.mark.alone
like_three_machines = pytest.mark.alone(cores=12)

PING = {"on": "london", "command": "ping -i 0.02 new-york"}


@contextlib.contextmanager
def stalls(lab, name):
    over = threading.Event()

    def stall():
        while not over.wait(0.02):
            lab.signal([name], signal.SIGSTOP)
            time.sleep(0.08)
            lab.signal([name], signal.SIGCONT)

    thread = threading.Thread(target=stall)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextlib.contextmanager
def is_far(lab, name, delay=0.008):
    lab.network.delay([name], delay)
    yield


@contextlib.contextmanager
def has_a_thin_link(lab, name):
    lab.network.shell(f"tc qdisc add dev to-{name} root tbf rate 4mbit burst 32k latency 100ms")
    yield


def run_through(skein, lab, fault, victim, dilation):
    lab.start()
    settings = scenario(
        duration="4 s",
        time={"dilation": dilation},
        endpoints=[endpoint("london", host="h1"), endpoint("new-york", host="h1")],
        apps=[PING],
        **background_load(100_000),
    )
    run = skein.start_run(settings, *lab.options, "--hosts", 3)
    skein.wait_for_run_time(run, 0.2, *lab.options)
    with fault(lab, victim):
        result = run.result()
    assert {host["state"] for host in result.summary["hosts"]} == {"up"}
    return run, result


def assert_relief(skein, lab, fault, victim, dilation):
    run, result = run_through(skein, lab, fault, victim, dilation)
    summary = result.summary
    assert (summary["sync"], summary["stopped"], result.hosts[victim]["satellites"]) == ("exact", None, [])
    assert victim in {move["from"] for move in summary["moves"]}
    replay = skein("replay", run.out, expect=FINISHED).stdout
    assert "synthetic digest: identical" in replay and re.search(r"packets: (\d+) of \1 identical", replay)


@pytest.mark.parametrize(
    "fault, victim, dilation", [(stalls, "h0", 0), pytest.param(is_far, "h2", 10, marks=needs_delay_line)]
)
def test_a_host_that_turns_slow_gives_all_its_satellites_away(skein, machines, fault, victim, dilation):
    assert_relief(skein, machines(3), fault, victim, dilation)


@like_three_machines
def test_a_host_with_a_thin_link_gives_all_its_satellites_away(skein, machines):
    assert_relief(skein, machines(3).share_no_cores(), has_a_thin_link, "h2", 1)


@needs_delay_line
def test_a_run_stops_at_five_seconds_behind_though_a_slow_host_is_to_be_relieved(skein, machines):
    """At a tenth of the clock's pace, it would be 9 s behind by the time of the move."""
    _, result = run_through(skein, machines(3), functools.partial(is_far, delay=0.03), "h2", 10)
    stopped = result.summary["stopped"]
    assert stopped and stopped["reason"] == "behind"


def test_a_stalling_host_that_must_stay_gets_no_satellite_and_only_its_own_endpoint(skein, machines):
    lab = machines(3).set_apart("h1")
    lab.start()
    endpoints = [endpoint("tokyo"), endpoint("new-york"), endpoint("london", host="h1")]
    settings = scenario(duration="1 s", endpoints=endpoints, apps=[PING], record={"hops": True})
    with stalls(lab, "h1"):
        run = skein.start_run(settings, *lab.options)
        result = run.result()
    assert "h1 is named or needed, but gets no satellites: in a rehearsal it stood still" in run.stderr
    assert (result.hosts["h1"]["satellites"], senders_on("h1", result)) == ([], {"london"})
    assert result.summary["sync"] == "exact"


def test_a_rehearsal_blames_no_host_for_stalls_on_cores_that_all_share(skein, machines):
    lab = machines(3)
    lab.start()
    with stalls(lab, "h1"):
        run = skein.start_run(scenario(duration="200 ms"), *lab.options)
        result = run.result()
    assert "it stood still" not in run.stderr and len(result.hosts) == 3


def test_a_slow_host_is_relieved_after_the_first_is_lost(skein, machines):
    lab = machines(3)
    lab.start()
    settings = scenario(duration="5 s", endpoints=[], **background_load())
    run = skein.start_run(settings, *lab.options, "--hosts", 3)
    skein.wait_for_run_time(run, 0.2, *lab.options)
    lab.kill(["h0"])
    with stalls(lab, "h2"):
        run.wait(DEGRADED)
    assert run.result(DEGRADED).hosts["h2"]["satellites"] == []


@like_three_machines
@pytest.mark.slow
@pytest.mark.parametrize("end", ["eth0", "to-h2"], ids=["from-it", "to-it"])
def test_a_thin_link_of_a_relieved_host_stops_no_run(skein, machines, end):
    thin_a_relieved_hosts_link(skein, machines(3).share_no_cores(), end)


def thin_a_relieved_hosts_link(skein, lab, end):
    lab.start()
    places = [endpoint("london", host="h0"), endpoint("new-york", host="h1")]
    settings = scenario(duration="22 s", endpoints=places, **background_load(100_000))
    run = skein.start_run(settings, *lab.options, "--hosts", 3, "--sync", "exact")

    def limit_to(rate):
        command = f"/usr/sbin/tc qdisc replace dev {end} root tbf rate {rate} burst 32k latency 100ms"
        if end == "eth0":
            skein.spawn([*lab.network.on("h2"), *command.split()], "tc").wait(0)
        else:
            lab.network.shell(command)

    def is_relieved():
        return not skein.wait_for_run_time(run, 0, *lab.options)["hosts"][2]["satellites"]

    skein.wait_for_run_time(run, 0.2, *lab.options)
    limit_to("4mbit")
    wait_until(is_relieved, "the relief")
    limit_to("0.7mbit")
    assert run.result().summary["stopped"] is None
