"""Applications are prepared before the run, begin at their start, or make the run late."""

import os
import re

import pytest
from support.program import FINISHED
from support.scenario import scenario
from test_standard_streams import wait_for_files


def run_until_done(skein, apps):
    run = skein.start_run(scenario(duration="600 s", apps=apps))
    wait_for_files(skein, "done")
    skein("stop", expect=None)
    return run.result()


def test_every_shell_is_on_its_endpoint_when_the_run_begins(skein):
    apps = [{"on": "london", "start": "500 s", "command": "true"}] * 50
    first = {"name": "first", "on": "london", "command": "pgrep -xc --ns $$ --nslist net sh; touch done"}
    assert run_until_done(skein, [*apps, first]).app_output("first") == "51\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root's applications may look into init")
def test_an_application_that_ends_leaves_its_mounts_for_later(skein):
    look = "until [ -s space ] && ls -l /proc/1/task/1/fd | grep -Ff space; do sleep 0.05; done; touch done"
    apps = [
        {"on": "london", "command": "readlink /proc/self/ns/mnt >space"},
        {"name": "look", "on": "london", "command": look},
    ]
    assert "mnt:" in run_until_done(skein, apps).app_output("look")


@pytest.mark.alone
def test_one_that_begins_late_makes_the_run_late_and_is_named(skein):
    """One application holds the other's waiting shell, so nothing else is held up."""
    hold = "for p in $(pgrep -x sh); do [ $p = $$ ] || { kill -STOP $p; sleep 3; kill -CONT $p; }; done"
    apps = [
        {"name": "holder", "on": "london", "command": hold},
        {"name": "held", "on": "london", "start": "2 s", "command": "touch done"},
    ]
    summary = run_until_done(skein, apps).summary
    [late_ns] = [app["start_late_ns"] for app in summary["apps"] if app["name"] == "held"]
    assert summary["verdict"] == "late" and late_ns > 900e6
    assert any(f"the worst was held, by {late_ns / 1e6:.0f} ms" in reason for reason in summary["reasons"])


def test_one_that_waits_does_nothing_and_cannot_be_found_by_its_command(any_user):
    look = "pgrep -fc 'touc[h] early'; ls /proc/$$/fd; env | grep -cE '^SKEIN_(GA|ENV|COM|RE)'; touch done"
    apps = [
        {"name": "later", "on": "london", "start": "500 s", "command": "touch early"},
        {"name": "look", "on": "london", "command": look},
    ]
    result = run_until_done(any_user, apps)
    assert result.app_output("look").split() == ["0", "0", "1", "2", "0"]
    assert not (any_user.folder / "early").exists()
    assert result.summary["apps"][0] == {
        "name": "later",
        "status": None,
        "failed": False,
        "never_started": True,
    }


def test_the_longest_command_passes_the_gate_whole(skein):
    end = "; touch done"
    word = "x" * (131_071 - len("echo ") - len(end))
    result = run_until_done(skein, [{"name": "long", "on": "london", "command": f"echo {word}{end}"}])
    assert result.app_output("long") == word + "\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root goes on under so low a limit")
def test_only_a_quarter_of_the_processes_that_are_allowed_wait(skein):
    skein.prefix = ["prlimit", "--nproc=20"]
    apps = [{"name": f"a{n}", "on": "london", "command": "echo ran"} for n in range(30)]
    apps += [{"on": "london", "start": "500 s", "command": "true"}] * 30
    count = "until [ $(pgrep -xc sh) = 6 ]; do sleep 0.05; done; touch done"
    result = run_until_done(skein, [*apps, {"on": "london", "start": "1 ms", "command": count}])
    assert [result.app_output(f"a{n}") for n in range(30)] == ["ran\n"] * 30


def test_too_low_a_limit_on_open_files_is_refused_with_one_that_will_do(skein):
    places = [{"name": f"e{n}", "lat": n, "lon": n} for n in range(30)]
    apps = [{"on": [place["name"] for place in places], "command": "exec sleep 600"}] * 2
    settings = scenario(duration="0.5 s", endpoints=places, apps=apps)
    skein.prefix = ["prlimit", "--nofile=256:256"]
    run = skein.start_run(settings).wait()
    assert run.status not in FINISHED
    needed = re.search(r"raise `ulimit -Hn` to (\d+)", run.stderr)[1]
    skein.prefix = ["prlimit", f"--nofile={needed}:{needed}"]
    assert [app["status"] for app in skein.run(settings).summary["apps"]] == [130] * 60
