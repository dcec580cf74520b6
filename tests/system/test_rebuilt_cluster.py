"""Results stay in sight when disks fail, hosts are replaced or keys are made anew."""

import fcntl
import os
import shutil
import signal
import struct
import subprocess

import pytest
from support.processes import kill
from support.program import BAD_INPUT, INCOMPLETE
from support.scenario import scenario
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


def fail_during_a_run(skein, disk, *options):
    client = skein.start_run(scenario(duration="600 s"), *options)
    wait_until(lambda: "has started" in client.stderr, "the start")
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
        fail_during_a_run(skein, disk, *cluster.options)
        skein("cluster", "up", cluster.file, expect=None)
        assert (
            "may mean" in skein("fetch", "last", "--out", "again", *cluster.options, expect=BAD_INPUT).stderr
        )
        told = skein("cluster", "up", file_with(cluster, "h0"), expect=INCOMPLETE).stderr
        assert "h1 cannot seal its records" in told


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
