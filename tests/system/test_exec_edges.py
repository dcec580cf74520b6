"""`skein exec` as a run starts, after a host's restart, and with input that its command does not read."""

import os
import re
import signal

import pytest
from support.scenario import endpoint, scenario
from support.waiting import wait_until

TWO_HOSTS = [endpoint("london", host="h0"), endpoint("new-york", host="h1")]


def test_a_command_never_starts_before_the_run_does(skein):
    run = skein.start_run(scenario(duration="600 s", endpoints=TWO_HOSTS), "--hosts", 2)

    def first_answer():
        guest = skein("exec", "london", "--", "date", "+%s%N", expect=None)
        return guest.status == 0 and guest.stdout

    began_ns = int(wait_until(first_answer, "a command to be taken"))
    skein("stop")
    assert began_ns >= run.result().summary["start_unix_ns"]


@pytest.mark.parametrize(("number", "status"), [(signal.SIGTERM, 42), (signal.SIGKILL, -signal.SIGKILL)])
def test_unread_input_holds_up_neither_a_signal_nor_a_hang_up(skein, number, status):
    run = skein.start_run(scenario(duration="600 s"))
    skein.wait_for_run_time(run, 0.1)
    before = set(skein.processes())
    script = (
        "trap 'exit 42' TERM; head -c 1000000 >/dev/null; sleep 1; echo full; while :; do sleep 0.05; done"
    )
    guest = skein.start("exec", "london", "--", "sh", "-c", script, stdin="x" * 50_000_000)
    wait_until(lambda: guest.stdout, "the command")
    guest.signal(number)
    guest.wait(status, timeout=60)
    wait_until(lambda: set(skein.processes()) <= before, "the command to end")


@pytest.mark.parametrize(("prefix", "status"), [([], 41), (["nohup"], 42)])
def test_a_hang_up_is_passed_on_unless_it_is_ignored(skein, prefix, status):
    skein.wait_for_run_time(skein.start_run(scenario(duration="600 s")), 0.1)
    script = "trap 'exit 41' HUP; trap 'exit 42' TERM; echo ready; while :; do sleep 0.05; done"
    skein.prefix = ["env", "--default-signal=HUP", *prefix]  # The tests themselves may be under nohup.
    guest = skein.start("exec", "london", "--", "sh", "-c", script)
    wait_until(lambda: guest.stdout, "the command")
    guest.signal(signal.SIGHUP)
    if prefix:
        guest.signal(signal.SIGTERM)
    guest.wait(status, timeout=60)


def test_a_command_for_one_run_never_lands_in_another(skein, local_cluster):
    cluster = local_cluster(3)
    settings = scenario(duration="600 s", endpoints=TWO_HOSTS)
    first = skein.start_run(settings, *cluster.options)
    first_id = skein.wait_for_run_time(first, 0.1, *cluster.options)["run"]

    def seed_in(run_id):
        words = ("--run", run_id, "london", "--", "printenv", "SKEIN_SEED")
        return skein("exec", *cluster.options, *words, expect=None)

    def has_lost_h0():
        status = skein("status", "--json", *cluster.options, "--run", first_id).json()
        return status["hosts"][0]["state"] == "down"

    assert seed_in(first_id).stdout == "1\n"
    os.kill(cluster.pid("h0"), signal.SIGKILL)
    wait_until(has_lost_h0, "the loss")
    cluster.up()
    second = skein.start_run(scenario(duration="600 s", seed=2), *cluster.options, "--hosts", 1)
    started = wait_until(lambda: re.search(r"run (\S+) has started", second.output), "the second run")
    assert seed_in(started[1]).stdout == "2\n"
    refused = seed_in(first_id)
    assert (refused.status, refused.stdout) == (1, "")
    assert "london" in refused.stderr


def test_a_command_has_its_callers_environment(skein):
    skein.environment |= {"CODEC": "old", "ONLY_THEN": "1"}
    run = skein.start_run(scenario(duration="600 s", endpoints=TWO_HOSTS), "--hosts", 2)
    skein.wait_for_run_time(run, 0.1)
    del skein.environment["ONLY_THEN"]
    skein.environment |= {"CODEC": "new", "http_proxy": "x", "SKEIN_ENDPOINT": "x"}
    for name in "london", "new-york":
        said = skein("exec", name, "--", "sh", "-c", "echo $CODEC $ONLY_THEN $http_proxy $SKEIN_ENDPOINT")
        assert said.stdout == f"new {name}\n"


@pytest.mark.alone
@pytest.mark.slow
def test_it_says_which_host_it_is_waiting_for(skein, local_cluster):
    cluster = local_cluster(2)
    os.kill(cluster.pid("h1"), signal.SIGSTOP)
    command = skein.start("exec", *cluster.options, "london", "--", "true")
    wait_until(lambda: "h1" in command.stderr, "its word")
    os.kill(cluster.pid("h1"), signal.SIGCONT)
    assert "waiting up to" in command.wait(1).stderr
