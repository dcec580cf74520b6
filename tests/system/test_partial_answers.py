"""What `runs` and `fetch` say when the hosts do not all know the same, or a run is removed meanwhile."""

import fcntl
import os
import signal
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from support.program import BAD_INPUT, DEGRADED, INCOMPLETE
from support.scenario import scenario
from support.waiting import wait_until

pytestmark = pytest.mark.faults


def listed(cluster):
    rows = cluster.skein("runs", "--json", *cluster.options).json()
    return {row["run"]: (row["state"], row["copies"]) for row in rows}


@pytest.mark.parametrize("hosts", [2, 3])
def test_a_first_host_that_is_cut_off_does_not_make_saved_runs_unsaved(skein, machines, hosts):
    cluster = machines(hosts)
    cluster.start()
    run = skein.run(scenario(duration="500 ms"), "--offline", *cluster.options).summary["run"]
    cluster.network.cut(["h0"], cluster.names[1:])
    assert listed(cluster) == {run: ("saved", hosts)}


def test_a_run_that_only_the_smaller_side_has_is_listed_unless_it_was_removed(skein, machines):
    cluster = machines(5)
    cluster.start()
    smaller, larger = cluster.names[:2], cluster.names[2:]

    def save_a_run():
        return skein.run(scenario(duration="200 ms"), "--offline", *cluster.options).summary["run"]

    @contextmanager
    def off(names):
        cluster.kill(names)
        yield
        cluster.start()

    removed = save_a_run()
    cluster.network.cut(smaller, larger)
    with off(larger):
        first = save_a_run()
    with off(smaller):
        second = save_a_run()
        skein("rm", removed, *cluster.options, expect=INCOMPLETE)
    assert list(listed(cluster).items()) == [(first, ("saved", 2)), (second, ("saved", 3))]


def test_a_removed_run_is_not_listed_though_a_lost_host_is_still_in_it(skein, machines):
    cluster = machines(3)
    cluster.start()
    client = skein.start_run(scenario(duration="600 s"), "--hosts", 3, *cluster.options)
    run = skein.wait_for_run_time(client, 0.1, *cluster.options)["run"]
    cluster.network.cut(["h2"], ["h0", "h1", "client"])
    wait_until(lambda: "h2 down" in client.stderr, "the loss")
    client.signal(signal.SIGINT)
    client.result(DEGRADED)
    cluster.network.heal()
    wait_until(lambda: skein("rm", run, *cluster.options, expect=None).status == 0, "the removal")
    assert listed(cluster) == {}
    assert "`skein stop`" in skein("runs", *cluster.options).stderr


def open_files(command):
    paths = []
    for descriptor in Path(f"/proc/{command.process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            paths.append(os.readlink(descriptor))
    return " ".join(paths)


def test_fetching_a_run_that_is_removed_meanwhile_says_that_there_is_none(skein, local_cluster):
    """The folder's lock holds `fetch` between finding the run and reading it."""
    cluster = local_cluster(2)
    run = skein.run(scenario(duration="500 ms"), "--offline", *cluster.options).summary["run"]
    out = skein.folder / "fetched"
    with cluster.paused("h0"):
        fetch = skein.start("fetch", run, "--out", out, *cluster.options)
        wait_until(lambda: "socket:" in open_files(fetch), "fetch to ask the hosts")
        out.mkdir()
        lock = (out / ".skein-lock").open("w")
        fcntl.flock(lock, fcntl.LOCK_EX)
    with lock:
        wait_until(lambda: ".skein-lock" in open_files(fetch), "fetch to find the run")
        skein("rm", run, *cluster.options)
    assert "there is no run" in fetch.wait(BAD_INPUT).stderr
