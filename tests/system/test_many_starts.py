"""What an endpoint or an application costs does not grow with their number."""

import contextlib
import os
import signal
from pathlib import Path

from support.program import DEGRADED
from support.scenario import scenario
from support.waiting import wait_until
from test_standard_streams import start, wait_for_files


def places(count):
    return [{"name": f"e{n}", "lat": n % 40, "lon": n} for n in range(count)]


def run_until_all_are_done(skein, endpoints, apps):
    """Each application is a name, an endpoint and a command."""
    jobs = [{"name": name, "on": on, "command": f"{command}; : >{name}"} for name, on, command in apps]
    run = skein.start_run(scenario(duration="600 s", endpoints=endpoints, apps=jobs))
    wait_until(lambda: run.status is not None or all((skein.folder / app[0]).exists() for app in apps), "all")
    skein("stop", expect=None)
    return run.result(expect=None)


def test_an_application_is_forked_without_the_descriptors_of_every_endpoint(any_user):
    """The kernel never shrinks a process's table of descriptors, which starts with room for 64."""
    look = "hostname; cat /sys/class/net/eth0/iflink; grep FDSize /proc/$$/status"
    result = run_until_all_are_done(any_user, places(32), [(f"a{n}", f"e{n}", look) for n in range(32)])
    for n in range(32):
        assert result.app_output(f"a{n}").split() == [f"e{n}", str(1000 + n), "FDSize:", "64"]


def test_four_open_files_for_each_application_are_enough(any_user):
    count = 200
    any_user.prefix = ["prlimit", f"--nofile={4 * count + 128}", *any_user.prefix]
    apps = [(f"a{n}", "e0", f"echo {n}; trap 'exit {n % 3}' EXIT INT") for n in range(count)]
    result = run_until_all_are_done(any_user, places(2), apps)
    assert [result.app_output(f"a{n}") for n in range(count)] == [f"{n}\n" for n in range(count)]
    statuses = {app["name"]: app["status"] for app in result.summary["apps"]}
    assert statuses == {f"a{n}": n % 3 for n in range(count)}


def test_a_run_whose_relay_of_output_is_killed_says_that_output_was_lost(skein):
    run = start(skein, {"talker": "touch ready; exec sleep 600"})
    wait_for_files(skein, "ready")
    for pid in skein.processes():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if Path(f"/proc/{pid}/comm").read_text() == "skein-output\n":
                os.kill(pid, signal.SIGKILL)
    skein("stop", expect=None)
    assert any("talker" in reason for reason in run.result(expect=DEGRADED).summary["reasons"])
