"""Results stay in sight when disks fail, hosts are replaced or keys are made anew."""

import fcntl
import os
import shutil
import signal
import struct
import subprocess

import pytest
from promises.result import Result, file_digests
from support.estate import Estate, Place
from support.processes import kill
from support.program import BAD_INPUT, INCOMPLETE
from support.scenario import scenario, to_toml
from support.waiting import wait_until
from test_dropped_hosts import file_with
from test_failing_disk import mounted
from test_new_cluster_file import Lab, remove_file_and_keys

pytestmark = pytest.mark.faults
needs_loop_device = pytest.mark.skipif(
    os.geteuid() != 0 or not os.access("/dev/loop-control", os.W_OK), reason="it needs root and a loop device"
)


def disk_that_can_fail(skein, folder):
    subprocess.run(["mkfs.ext4", "-q", skein.folder / "disk", "64m"], check=True)
    return mounted(skein.folder / "disk", folder, "-o", "loop,errors=remount-ro")


def fail_during_a_run(skein, disk, *options, lasting=0):
    client = skein.start_run(scenario(duration="600 s"), *options)
    wait_until(lambda: "has started" in client.stderr, "the start")
    if lasting:
        skein.wait_for_run_time(client, lasting, *options)
    subprocess.run(["mount", "-o", "remount,abort", disk], check=False)
    client.signal(signal.SIGINT)
    client.wait()


@needs_loop_device
def test_last_does_not_pass_over_a_run_whose_disk_turned_read_only(skein):
    with disk_that_can_fail(skein, skein.folder / "data") as disk:
        skein.run(scenario(duration="100 ms"), "--offline")
        fail_during_a_run(skein, disk)
        assert "may mean" in skein("fetch", "last", "--out", "again", expect=BAD_INPUT).stderr


@needs_loop_device
def test_a_host_whose_disk_turned_read_only_can_be_dropped(skein, local_cluster):
    cluster = local_cluster(4)
    cluster.down()
    with disk_that_can_fail(skein, cluster.folder / "h3") as disk:
        cluster.up()
        fail_during_a_run(skein, disk, "--hosts", 4, *cluster.options)
        assert "h3 is no longer" in skein("cluster", "up", file_with(cluster, *cluster.names[:3])).stderr


@pytest.mark.slow
@needs_loop_device
def test_a_host_that_was_not_in_an_unsealed_run_does_not_pass_over_it(skein, local_cluster):
    cluster = local_cluster(3)
    cluster.down()
    with disk_that_can_fail(skein, skein.folder / "shared") as disk:
        for name in "h1", "h2":
            (cluster.folder / name).symlink_to(shutil.move(cluster.folder / name, disk))
        cluster.up()
        skein.run(scenario(duration="100 ms"), "--offline", *cluster.options)
        kill(cluster.pid("h0"))
        fail_during_a_run(skein, disk, *cluster.options, lasting=2)
        skein("cluster", "up", cluster.file, expect=None)
        assert (
            "may mean" in skein("fetch", "last", "--out", "again", *cluster.options, expect=BAD_INPUT).stderr
        )
        alone = file_with(cluster, "h0")
        assert "h1 is no longer" in skein("cluster", "up", alone).stderr
    assert "\nsaved: " in skein("fetch", "last", "--out", "again", "--cluster", alone).stdout
    result = Result(skein.folder / "again")
    assert result.summary["verdict"] == "incomplete" and result.table("epochs")


@needs_loop_device
def test_a_result_whose_pieces_are_on_different_read_only_disks_is_given(skein, local_cluster):
    cluster = local_cluster(2)
    saved = skein.run(scenario(duration="100 ms"), "--offline", *cluster.options)
    cluster.down()
    with disk_that_can_fail(skein, skein.folder / "shared") as disk:
        for name in cluster.names:
            (cluster.folder / name).symlink_to(shutil.move(cluster.folder / name, disk))
        cluster.up()
        for name, piece in ("h0", "part-0"), ("h1", "scenario"):
            (disk / name / "store/runs" / saved.summary["run"] / piece).unlink()
        subprocess.run(["mount", "-o", "remount,abort", disk], check=False)
        skein("fetch", "last", "--out", "again", *cluster.options)
    assert file_digests(skein.folder / "again") == file_digests(saved.folder)


@pytest.mark.parametrize("folder", ["unsaved", "open"])
def test_a_host_gives_its_results_though_a_working_folder_cannot_be_read(skein, local_cluster, folder):
    cluster = local_cluster(1)
    saved = skein.run(scenario(duration="100 ms"), "--offline", *cluster.options)
    cluster.down()
    damaged = cluster.folder / "h0/store" / folder
    shutil.rmtree(damaged)
    damaged.symlink_to(folder)  # As with a damaged inode, it has a name, and every call on it fails.
    skein("cluster", "up", cluster.file, expect=None)
    skein("fetch", "last", "--out", "again", *cluster.options)
    assert file_digests(skein.folder / "again") == file_digests(saved.folder)


def test_new_keys_get_their_folders_though_the_file_moves_after_an_up_that_failed(skein):
    lab = Lab(skein, False)
    lab.start("lab/cluster.toml", ["m0"])
    result = lab.save_a_run("lab/cluster.toml")
    skein("cluster", "down", "lab/cluster.toml")
    shutil.rmtree(skein.folder / "lab")
    skein("cluster", "init", "lab/cluster.toml", lab.network.address("m0"))
    skein("cluster", "up", "lab/cluster.toml", "--ssh", "false", expect=INCOMPLETE)
    (skein.folder / "lab").rename(skein.folder / "study")
    lab.up("study/cluster.toml")
    lab.assert_has("study/cluster.toml", result)


def test_a_dropped_host_that_has_met_the_cluster_since_gives_no_earlier_run_as_the_last(skein):
    estate = Estate(skein, 2).edit(a=Place("m0"), b=Place("m1"))
    estate.up()
    estate.save_a_run()
    stale = shutil.copytree(estate.file.parent, skein.folder / "stale") / estate.file.name
    estate.network.cut(["m1"], ["m0", "client"])
    estate.edit(a=Place("m0")).up()
    estate.network.heal()
    only_b, host = stale.with_name("b.toml"), {"name": "b", "address": estate.network.address("m1")}
    only_b.write_text(to_toml({"credentials": "cluster.keys", "hosts": [host]}))
    wait_until(lambda: skein("runs", "--json", "--cluster", only_b).json()[0]["copies"] == 2, "b to reach a")
    estate.save_a_run()
    estate.crash("m0")
    told = skein("fetch", "last", "--out", "fetched", "--cluster", stale, expect=None)
    assert told.status == INCOMPLETE or estate.saved[1].summary["run"] in told.stdout


@pytest.mark.slow
@needs_loop_device
def test_a_host_whose_disk_gives_errors_can_be_dropped(skein, local_cluster):
    shut_down, without_flush = 0x8004587D, struct.pack("I", 2)
    cluster = local_cluster(4)
    cluster.down()
    with disk_that_can_fail(skein, cluster.folder / "h3") as disk:
        cluster.up()
        run = skein.run(scenario(duration="100 ms"), "--offline", *cluster.options).summary["run"]
        root = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(root, shut_down, without_flush)
        os.close(root)
        fewer = file_with(cluster, *cluster.names[:3])
        assert "h3 is no longer" in skein("cluster", "up", fewer).stderr
        skein("rm", run, "--cluster", fewer)


def test_a_deserted_run_gets_its_result_after_its_last_host_has_handed_over(skein, local_cluster):
    cluster = local_cluster(4)
    client = skein.start_run(scenario(duration="600 s", on_host_loss="stop"), "--hosts", 3, *cluster.options)
    run = skein.wait_for_run_time(client, 0.2, *cluster.options)["run"]
    client.signal(signal.SIGKILL)
    os.kill(cluster.pid("h0"), signal.SIGKILL)
    logs = [cluster.folder / f"{name}.log" for name in ("h1", "h2")]
    wait_until(lambda: all("has ended" in log.read_text() for log in logs), "the run's end")
    shutil.rmtree(cluster.folder / "h0")
    alone = file_with(cluster, "h3")
    wait_until(lambda: skein("cluster", "up", alone, expect=None).status == 0, "the takeover")
    skein("fetch", run, "--out", "fetched", "--cluster", alone)


def test_new_keys_get_the_folders_of_their_own_file_of_two_at_one_port(skein):
    lab, results = Lab(skein, False), {}
    for file in "lab/main.toml", "lab/trial.toml":
        lab.start(file, ["m0"])
        results[file] = lab.save_a_run(file)
        skein("cluster", "down", file)
    for file in results:
        remove_file_and_keys(skein, file)
    assert "Move the right one" in lab.start("lab/third.toml", ["m0"], expect=1).stderr
    lab.start("lab/main.toml", ["m0"])
    lab.assert_has("lab/main.toml", results["lab/main.toml"])
