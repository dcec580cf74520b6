"""The rehearsal before a run on several machines, and what it chooses.

On a busy machine hosts truly fail to keep pace, so the tests in which some must keep it run alone.
"""

import pytest
from support.network import needs_delay_line
from support.program import LATE
from support.scenario import SHELL, background_load, endpoint, scenario

PING = {"on": "london", "command": "ping -i 0.1 new-york"}
LIGHT = scenario(duration="2 s", apps=[PING], **background_load(2000, 200))
# Far over any link's delay, so no lookahead hides it.
SLOW_S = 0.03


def lab_with_slow(machines, slow, hosts=3):
    lab = machines(hosts)
    if slow:
        lab.network.delay(slow, SLOW_S)
    lab.start()
    return lab


def senders_on(host, result):
    return {hop["from"] for hop in result.table("hops") if hop["host"] == host and "/" not in hop["from"]}


def run(skein, lab, settings, *options):
    started = skein.start_run(settings, *lab.options, *options)
    summary = started.result().summary
    return summary["sync"], [host["name"] for host in summary["hosts"]], started


@pytest.mark.alone
@needs_delay_line
def test_a_delay_that_the_lookahead_covers_keeps_exact_order(skein, machines):
    lab = machines(3)
    lab.network.delay(lab.names, 0.0005)
    lab.start()
    sync, hosts, done = run(skein, lab, LIGHT)
    assert (sync, hosts) == ("exact", lab.names) and "will be" not in done.stderr


@pytest.mark.alone
@needs_delay_line
def test_a_host_that_would_hold_the_rest_up_is_left_out(skein, machines):
    sync, hosts, done = run(skein, lab_with_slow(machines, ["h1"], 4), LIGHT)
    assert (sync, hosts) == ("exact", ["h0", "h2", "h3"])
    assert "leaving h1 out" in done.stderr and "3 copies" in done.stdout


@pytest.mark.alone
@needs_delay_line
@pytest.mark.parametrize("options, home", [(("--hosts", 4), {}), ((), {"host": "h1"})])
def test_a_host_that_the_user_chose_stays_with_no_satellites(skein, machines, options, home):
    lab = lab_with_slow(machines, ["h1"], 4)
    settings = LIGHT | {
        "endpoints": [endpoint("london", **home), endpoint("new-york")],
        "record": {"hops": True},
    }
    sync, hosts, done = run(skein, lab, settings, *options)
    assert (sync, hosts) == ("exact", lab.names) and "h1 is named or needed" in done.stderr
    result = done.result()
    assert (result.hosts["h1"]["satellites"], senders_on("h1", result)) == ([], {"london"} if home else set())


@pytest.mark.alone
@needs_delay_line
def test_hosts_are_left_out_down_to_one_if_that_keeps_time(skein, machines):
    sync, hosts, _ = run(skein, lab_with_slow(machines, ["h0", "h2"]), LIGHT)
    assert (sync, hosts) == ("exact", ["h1"])


@pytest.mark.alone
@needs_delay_line
def test_a_network_too_slow_for_a_load_that_needs_it_is_announced(skein, machines):
    lab = lab_with_slow(machines, ["h0", "h1"], 2)
    too_much_for_one = scenario(duration="20 ms", **background_load(20_000_000))
    sync, hosts, done = run(skein, lab, too_much_for_one, "--workers", 1)
    assert (sync, hosts, done.status) == ("exact", lab.names, LATE)
    assert done.stderr.index("the run will be `late`") < done.stderr.index("has started")


@pytest.mark.alone
@needs_delay_line
def test_doctor_tests_at_the_scenarios_lookahead(skein, machines):
    lab = lab_with_slow(machines, ["h3"], 4)

    def order(*arguments):
        return skein("doctor", *lab.options, "--order", "--json", "--seconds", 1, *arguments).json()["order"]

    dense = order(skein.write(LIGHT))
    assert (dense["sync"], dense["left_out"]) == ("exact", ["h3"])
    assert [test["keeps_pace"] for test in dense["tests"]] == [False, True]
    sparse = order(skein.write(LIGHT | {"shells": [SHELL | {"planes": 24, "inclination": 30}]}))
    assert sparse["tests"][0]["lookahead_ns"] > 1.5 * dense["tests"][0]["lookahead_ns"]
    assert "leaving h3 out" in skein("doctor", *lab.options, "--order", skein.write(LIGHT)).stdout
