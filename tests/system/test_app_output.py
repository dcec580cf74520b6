"""What applications wrote reaches the result, however they or their host end."""

import os
import signal
from pathlib import Path
from unittest.mock import ANY

import pytest
from support.processes import ending
from support.program import DEGRADED, INCOMPLETE
from support.scenario import endpoint, scenario
from support.waiting import wait_until


def app(name, command, **settings):
    return {"name": name, "on": "london", "command": command, **settings}


def apps_of(result):
    return {entry["name"]: entry for entry in result.summary["apps"]}


WRITER = app("w", "echo one; echo two > $SKEIN_OUT/file; sleep 600")


def wait_for_writer(folder):
    wait_until(lambda: any(path.read_text() for path in folder.rglob("apps/w/file")), "the output")


def assert_writer_is_in(folder):
    assert (folder / "apps/w.out").read_text() == "one\n"
    assert (folder / "apps/w/file").read_text() == "two\n"


def test_a_pipeline_writes_what_it_holds(any_user):
    source = "sh -c 'seq 3; exec sleep 600'"
    apps = [
        app("ping", "ping -i 0.1 new-york | grep -c time="),
        app("sorted", f"{source} | grep . | sort -r"),
        app("deaf", f"(trap '' INT; {source}) | grep ."),
        app("waiting", f"{source} | (trap 'echo told; exit' INT; cat > /dev/null; while :; do :; done)"),
    ]
    result = any_user.run(scenario(duration="2 s", apps=apps))
    assert int(result.app_output("ping")) > 0
    assert result.app_output("sorted") == "3\n2\n1\n"
    assert result.app_output("deaf") == "1\n2\n3\n"
    assert result.app_output("waiting") == "told\n"
    assert [name for name, entry in apps_of(result).items() if entry.get("killed")] == ["deaf"]


def test_the_scenario_sets_the_grace_and_what_was_killed_or_never_started_is_reported(any_user):
    apps = [
        app("slow", "trap 'sleep 2.5; echo saved; exit' INT; sleep 600"),
        app("daemon", "trap '' INT; setsid env -i sleep 600 >&- 2>&- &"),
        app("never", "echo hello", start="60 s"),
    ]
    run = any_user.start_run(scenario(duration="1 s", grace="5 s", apps=apps))
    result = run.result()
    assert result.app_output("slow") == "saved\n"
    assert apps_of(result) == {
        "slow": {"name": "slow", "status": ANY, "failed": False, "start_late_ns": ANY},
        "daemon": {"name": "daemon", "status": 0, "failed": False, "start_late_ns": ANY, "killed": True},
        "never": {"name": "never", "status": None, "failed": False, "never_started": True},
    }
    assert "daemon" in run.stdout and "never" in run.stdout and "slow" not in run.stdout


def test_output_outlives_the_only_host(skein):
    run = skein.start_run(scenario(duration="600 s", apps=[WRITER]))
    wait_for_writer(skein.folder / "data")
    for children in Path(f"/proc/{run.process.pid}/task").glob("*/children"):
        for host in children.read_text().split():
            os.kill(int(host), signal.SIGKILL)
    assert_writer_is_in(run.result(INCOMPLETE).folder)
    assert not list((skein.folder / "data").rglob("apps"))


@pytest.mark.alone
def test_output_outlives_every_process(skein):
    run = skein.start_run(scenario(duration="600 s", apps=[WRITER]))
    wait_for_writer(skein.folder / "data")
    run.signal(signal.SIGSTOP)
    with ending(skein.processes()):
        skein.kill_leftovers()
    skein("fetch", "last", "--out", "after")
    assert_writer_is_in(skein.folder / "after")


def test_a_host_that_returns_adds_its_applications_output(skein, local_cluster):
    cluster = local_cluster(3)
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[WRITER])
    run = skein.start_run(settings, *cluster.options)
    wait_for_writer(cluster.folder)
    wait_until(lambda: "has started" in run.stderr, "the start")
    os.kill(cluster.pid("h1"), signal.SIGKILL)
    run.result(DEGRADED)
    cluster.up()
    skein("fetch", "last", "--revision", "latest", "--out", "after", *cluster.options)
    assert_writer_is_in(skein.folder / "after")


def test_a_store_in_a_hidden_folder_gives_output_another_name_that_also_works_outside(any_user):
    """AppArmor forbids hidden folders to tcpdump, which test_stock_kernel.py tries."""
    any_user.environment["XDG_DATA_HOME"] = str(any_user.folder / ".local/share")
    told = any_user.folder / "told"
    run = any_user.start_run(scenario(duration="600 s", apps=[app("w", f"realpath $SKEIN_OUT > {told}")]))
    name = Path(wait_until(lambda: told.exists() and told.read_text().strip(), "the folder's name"))
    assert name.is_relative_to("/tmp") and ".local" not in name.parts
    (name / "from-outside").write_text("kept")
    any_user("stop")
    assert (run.result().folder / "apps/w/from-outside").read_text() == "kept"
    assert not name.parents[1].exists()


def test_output_on_a_full_disk_reaches_the_result_through_other_hosts(skein, machines):
    cluster = machines(4)
    cluster.use_small_disk("h1")
    cluster.start()
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    told = skein.folder / "told"
    apps = [app("w", f"echo one; echo two > $SKEIN_OUT/file; touch {told}; ping -q -i 0.01 new-york >&2")]
    run = skein.start_run(scenario(duration="4 s", endpoints=endpoints, apps=apps), *cluster.options)
    wait_until(told.exists, "the output")
    cluster.fill_disk("h1")
    assert_writer_is_in(run.result().folder)
