"""Backups, empty disks, partitions and refused runs change neither a run's result nor what `last` means."""

import shutil
import signal

import pytest
from promises.result import file_digests
from support.mirrors import sealed_mirrors
from support.program import BAD_INPUT, DEGRADED, INCOMPLETE
from support.scenario import scenario
from support.waiting import wait_until

pytestmark = pytest.mark.faults


def fetched(skein, run, *options):
    out = skein.folder / skein.new_name("fetched")
    skein("fetch", run, "--out", out, *options)
    return file_digests(out)


def states(skein, *options):
    return {row["run"]: row["state"] for row in skein("runs", "--json", *options).json()}


def brief_run(skein, *options):
    return skein.run(scenario(duration="500 ms"), "--offline", *options)


def wait_until_down(cluster, hosts):
    def down():
        status = cluster.skein("status", "--json", *cluster.options).json()
        return {host["name"] for host in status["hosts"] if host["state"] == "down"}

    wait_until(lambda: down() == hosts, f"{hosts} to be down")


def test_a_backup_from_during_a_run_gets_no_result_of_its_own(skein, local_cluster):
    own, backup = skein.folder / "data/skein/store/runs", skein.folder / "backup"
    client = skein.start_run(scenario(duration="600 s"))
    run = skein.wait_for_run_time(client, 0.1)["run"]
    shutil.copytree(own, backup)
    client.signal(signal.SIGINT)
    told = client.result()

    cluster = local_cluster(2)
    for source, state in (backup, "not saved"), (own, "saved"):
        cluster.down()
        shutil.copytree(source, cluster.folder / "h0/store/runs", dirs_exist_ok=True)
        cluster.up()
        if source == backup:
            skein("fetch", run, "--out", "nothing", *cluster.options, expect=INCOMPLETE)
        assert states(skein, *cluster.options) == {run: state}
    assert fetched(skein, run, *cluster.options) == file_digests(told.folder)


def test_hosts_that_start_empty_once_change_no_result(skein, local_cluster):
    cluster = local_cluster(4)
    told = brief_run(skein, *cluster.options)
    run = told.summary["run"]
    cluster.down()
    # Only h3 has its disk, and on it only what a host that holds no copy of the result has.
    for name in cluster.names[:3]:
        (cluster.folder / name).rename(cluster.folder / f"{name}.volume")
    for path in (cluster.folder / "h3/store/runs" / run).iterdir():
        if path.name not in ("scenario", "part-3"):
            path.unlink()
    cluster.up(INCOMPLETE)
    refusal = skein("fetch", run, "--out", "nothing", *cluster.options, expect=INCOMPLETE)
    assert "h0, h1, h2" in refusal.stderr

    cluster.down(expect=INCOMPLETE)
    for name in cluster.names[:3]:
        shutil.rmtree(cluster.folder / name)
        (cluster.folder / f"{name}.volume").rename(cluster.folder / name)
    cluster.up()
    assert fetched(skein, run, *cluster.options) == file_digests(told.folder)


def test_the_up_side_makes_the_result_though_the_other_has_more_stores(skein, machines):
    cluster = machines(5)
    cluster.start()
    client = skein.start_run(scenario(duration="600 s"), "--hosts", 3, "--sync", "exact", *cluster.options)
    skein.wait_for_run_time(client, 0.1, *cluster.options)
    cluster.network.cut(["h0", "h1"], ["h2", "h3", "h4"])
    wait_until_down(cluster, {"h2"})
    client.signal(signal.SIGINT)
    assert client.result(DEGRADED).lost_hosts == {"h2"}


def test_a_saved_run_has_ended_though_a_host_that_was_cut_off_is_still_in_it(skein, machines):
    cluster = machines(3)
    cluster.start()
    earlier = brief_run(skein, *cluster.options).summary["run"]
    client = skein.start_run(scenario(duration="600 s"), "--hosts", 3, "--sync", "exact", *cluster.options)
    run = skein.wait_for_run_time(client, 0.1, *cluster.options)["run"]
    assert run in skein("rm", "last", *cluster.options, expect=BAD_INPUT).stderr
    cluster.network.cut(["h2"], ["h0", "h1", "client"])
    wait_until_down(cluster, {"h2"})
    client.signal(signal.SIGINT)
    told = client.result(DEGRADED)
    skein("rm", "last", *cluster.options, expect=INCOMPLETE)
    cluster.network.heal()

    def copies():
        return {row["run"]: row["copies"] for row in skein("runs", "--json", *cluster.options).json()}

    wait_until(lambda: copies() == {earlier: 3, run: 3}, "h2 to take its copy")
    assert fetched(skein, "last", *cluster.options) == file_digests(told.folder)
    assert skein("rm", "last", *cluster.options).stdout == f"removed run {run}\n"
    assert states(skein, *cluster.options)[earlier] == "saved"


def test_a_refused_run_leaves_nothing(skein, machines):
    cluster = machines(3)
    cluster.use_small_disk("h2")
    cluster.start()
    told = brief_run(skein, *cluster.options)
    cluster.fill_disk("h2")
    refused = skein.start_run(scenario(), "--offline", *cluster.options).wait(INCOMPLETE)
    assert "not started" in refused.stderr
    cluster.free_disk("h2")
    assert states(skein, *cluster.options) == {told.summary["run"]: "saved"}
    assert fetched(skein, "last", *cluster.options) == file_digests(told.folder)


def test_a_host_that_is_back_before_the_save_is_stopped_and_waited_for(skein, machines):
    """Its silence holds the client up for some seconds after the others have ended."""
    cluster = machines(3)
    cluster.start()
    client = skein.start_run(scenario(duration="600 s"), "--hosts", 3, "--sync", "exact", *cluster.options)
    run = skein.wait_for_run_time(client, 0.1, *cluster.options)["run"]
    cluster.network.cut(["h2"], ["h0", "h1", "client"])
    wait_until_down(cluster, {"h2"})
    skein("stop", *cluster.options)
    wait_until(lambda: f"{run} has ended" in cluster.hosts["h0"].output, "h0 to end")
    cluster.network.heal()
    assert client.result(DEGRADED, timeout=90).lost_hosts == {"h2"}


def test_a_run_that_lost_its_only_host_keeps_its_place(skein, machines):
    cluster = machines(3)
    cluster.start()
    earlier = brief_run(skein, *cluster.options).summary["run"]
    client = skein.start_run(scenario(duration="600 s"), "--hosts", 1, *cluster.options)
    run = skein.wait_for_run_time(client, 0.1, *cluster.options)["run"]
    client.signal(signal.SIGKILL)
    cluster.kill(["h0"])
    cluster.disks["h0"].wipe()
    mirrors = sealed_mirrors([cluster.disks[name].folder for name in ("h1", "h2")])
    cluster.kill(["h1", "h2"])
    for path in mirrors:
        path.unlink()
    cluster.start()
    assert list(states(skein, *cluster.options)) == [earlier, run]
    skein("rm", "last", *cluster.options, expect=BAD_INPUT)
    assert states(skein, *cluster.options)[earlier] == "saved"
