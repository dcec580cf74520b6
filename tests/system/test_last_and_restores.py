"""Wrong clocks, replaced hosts and half-done restores make no command remove or invent a result."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from promises.result import file_digests
from support.mirrors import sealed_mirrors
from support.processes import kill
from support.program import BAD_INPUT, FINISHED, PROGRAM
from support.scenario import scenario
from support.waiting import wait_until

SHORT = scenario(duration="200 ms")
OLD_RUNS = Path(__file__).parents[1] / "data/store-0.3.0/runs"


def save_a_run(skein, *options):
    return skein.run(SHORT, "--offline", *options, timeout=30).summary["run"]


def clock_set_to(time):
    return ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0", "faketime", "-m", time]


def assert_rm_last_spares(skein, run, *options):
    skein("rm", "last", *options, expect=None, timeout=30)
    assert run in skein("runs", *options).stdout, "the earlier run was removed"


@pytest.mark.parametrize("loses_mirrors", [False, True], ids=["mirrored", "no records"])
def test_rm_last_spares_the_run_before_one_whose_host_was_replaced(skein, local_cluster, loses_mirrors):
    cluster = local_cluster(3)
    earlier = save_a_run(skein, *cluster.options)
    run = skein.start_run(scenario(duration="60 s"), "--hosts", 1, *cluster.options)
    skein.wait_for_run_time(run, 0.3, *cluster.options)
    run.signal(signal.SIGKILL)
    kill(cluster.pid("h0"))
    shutil.rmtree(cluster.folder / "h0")
    mirrors = sealed_mirrors([cluster.folder / "h1", cluster.folder / "h2"])
    for name in "h1", "h2":
        kill(cluster.pid(name))
    for path in mirrors if loses_mirrors else []:
        path.unlink()
    cluster.up()
    assert_rm_last_spares(skein, earlier, *cluster.options)
    skein(
        "fetch",
        "last",
        "--out",
        "nothing",
        *cluster.options,
        expect=BAD_INPUT if loses_mirrors else 0,
    )


def test_rm_last_spares_the_run_before_one_of_an_older_release(skein):
    skein.prefix = clock_set_to("2026-01-01")
    earlier = save_a_run(skein)
    skein.prefix = []
    shutil.copytree(OLD_RUNS, skein.folder / "data/skein/store/runs", dirs_exist_ok=True)
    assert_rm_last_spares(skein, earlier)
    skein.prefix = clock_set_to("2036-01-01")
    skein("fetch", "last", "--out", "nothing", expect=BAD_INPUT, timeout=30)


def test_rm_last_spares_an_earlier_run_of_a_host_whose_clock_is_ahead(skein, local_cluster):
    cluster = local_cluster(4)
    kill(cluster.pid("h0"))
    kill(cluster.pid("h1"))
    ahead = skein.spawn(
        [*clock_set_to("+1 hour"), PROGRAM, "host", *cluster.options, "--name", "h1"], "ahead"
    )
    wait_until(lambda: "ready" in ahead.stdout, "h1 to be ready")
    earlier = save_a_run(skein, *cluster.options)
    cluster.up()
    save_a_run(skein, "--hosts", 1, *cluster.options)
    assert_rm_last_spares(skein, earlier, *cluster.options)


def test_a_half_restored_run_gets_no_other_result(skein):
    app = {"on": "london", "name": "writer", "command": "seq 10000 >$SKEIN_OUT/data"}
    result = skein.run(scenario(duration="500 ms", apps=[app]), timeout=30)
    run = result.summary["run"]
    # The store as `cp -a` leaves it in the middle of the applications' files.
    stored = skein.folder / "data/skein/store/runs" / run
    next(stored.glob("revision-*")).unlink()
    os.truncate(stored / "files-0", (stored / "files-0").stat().st_size // 2)
    if skein("fetch", run, "--out", "fetched", expect=None, timeout=30).status in FINISHED:
        assert file_digests(skein.folder / "fetched") == file_digests(result.folder)


def test_a_removed_run_in_a_backups_folder_is_named(skein):
    run, runs = save_a_run(skein), skein.folder / "data/skein/store/runs"
    backup = shutil.copytree(runs, skein.folder / "backup")
    skein("rm", run)
    backup.rename(runs / "backup")
    assert f"run {run} was removed" in skein("runs").stderr
