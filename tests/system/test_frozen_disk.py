"""A disk that stops answering holds up neither events, nor the end of a run, nor other hosts."""

import contextlib
import os
import signal
import subprocess
import time

import pytest
from promises.result import Result, file_digests
from support.program import INCOMPLETE
from support.scenario import endpoint, scenario
from support.waiting import wait_until

pytestmark = [
    pytest.mark.faults,
    pytest.mark.skipif(
        os.geteuid() != 0 or not os.access("/dev/fuse", os.W_OK), reason="it needs root and FUSE"
    ),
]


def on_volume(skein, cluster, mount):
    """Puts that folder on a volume whose server can be stopped, as that of a network's disk can hang."""
    cluster.down()
    volume = skein.folder / "volume"
    mount.rename(volume)
    mount.mkdir()
    cluster.server = skein.spawn(["bindfs", "-f", volume, mount], "bindfs")
    wait_until(lambda: os.path.ismount(mount), "the mount")
    try:
        cluster.up()
        yield cluster
    finally:
        skein.kill_leftovers()
        subprocess.run(["umount", "--lazy", mount], check=True)


@pytest.fixture
def cluster(skein, local_cluster):
    cluster = local_cluster(3)
    yield from on_volume(skein, cluster, cluster.folder / "h1")


@pytest.fixture
def sharing_cluster(skein, local_cluster):
    cluster = local_cluster(3)
    cluster.down()
    shared = cluster.folder / "shared"
    shared.mkdir()
    for name in cluster.names:
        (cluster.folder / name).rename(shared / name)
        (cluster.folder / name).symlink_to(shared / name)
    yield from on_volume(skein, cluster, shared)


@contextlib.contextmanager
def frozen(cluster):
    cluster.server.signal(signal.SIGSTOP)
    yield
    cluster.server.signal(signal.SIGCONT)


@pytest.mark.parametrize("writers_host", ["h1", "h2"])
def test_a_run_with_a_hung_disk_takes_events_ends_and_names_it(skein, cluster, writers_host):
    endpoints = [endpoint("london", host=writers_host), endpoint("new-york", host="h0")]
    writer = {"name": "w", "on": "london", "command": "while date > $SKEIN_OUT/now; do sleep 0.1; done"}
    settings = scenario(duration="600 s", grace="200 ms", endpoints=endpoints, apps=[writer])
    client = skein.start_run(settings, *cluster.options)
    run = skein.wait_for_run_time(client, 0.5, *cluster.options)["run"]
    with frozen(cluster):
        skein("event", "node=s/0/0", "down=true", "for=1s", *cluster.options, timeout=90)
        skein("stop", *cluster.options, expect=None, timeout=90)
        told = client.result(INCOMPLETE, timeout=90)
        assert "its disk has not answered" in client.stderr
        assert any("h1" in reason and "disk" in reason for reason in told.summary["reasons"])

    def is_saved():
        fetched = skein("fetch", run, "--out", "again", *cluster.options, expect=None)
        return fetched.stdout.count("\nsaved: ") == 1

    wait_until(is_saved, "three copies")
    assert file_digests(skein.folder / "again") == file_digests(told.folder)


def test_a_disk_that_hangs_between_runs_is_named_and_left_out(skein, cluster):
    with frozen(cluster):
        refused = skein.start_run(scenario(), "--offline", *cluster.options).wait(timeout=90)
        assert refused.status != 0 and "h1: its disk has not answered" in refused.stderr
        listing = skein("runs", *cluster.options, expect=None, timeout=60)
        assert "no host answers" not in listing.stderr
        for command in ("up", "down"):
            told = skein("cluster", command, cluster.file, expect=INCOMPLETE, timeout=90)
            assert "h1: its disk has not answered" in told.stderr


def test_hosts_whose_one_disk_hangs_over_a_runs_end_wait_for_it_together(skein, sharing_cluster):
    cluster = sharing_cluster
    client = skein.start_run(scenario(duration="600 s"), "--hosts", 3, *cluster.options)
    run = skein.wait_for_run_time(client, 0.5, *cluster.options)["run"]
    with frozen(cluster):
        client.signal(signal.SIGINT)
        logs = [cluster.folder / f"{name}.log" for name in cluster.names]
        wait_until(lambda: all("disk has not answered" in log.read_text() for log in logs), "the stall")
        time.sleep(6)  # Twice as long as a host waits to hear of its peers' disks.
    client.wait(timeout=90)

    def is_saved():
        return "\nsaved: " in skein("fetch", run, "--out", "again", *cluster.options, expect=None).stdout

    wait_until(is_saved, "the result")
    result = Result(skein.folder / "again")
    assert not result.lost_hosts and result.summary["verdict"] != "degraded"


@pytest.mark.slow
def test_a_saved_result_stays_saved_beside_a_hung_disk(skein, cluster):
    run = skein.run(scenario(duration="100 ms"), "--offline", *cluster.options).summary["run"]
    with frozen(cluster):
        assert "h1: its disk" in skein("cluster", "up", cluster.file, expect=INCOMPLETE, timeout=90).stderr
        assert skein("runs", "--json", *cluster.options, timeout=60).json()[0]["state"] == "saved"
        assert "\nsaved: " in skein("fetch", run, "--out", "again", *cluster.options, timeout=60).stdout


def test_volumes_that_hide_their_disk_count_as_one(skein, local_cluster):
    cluster = local_cluster(2)
    cluster.down()
    mounts = [cluster.folder / name for name in cluster.names]
    try:
        for mount in mounts:
            volume = mount.rename(mount.with_suffix(".volume"))
            mount.mkdir()
            skein.spawn(["bindfs", "-f", volume, mount], "bindfs")
            wait_until(lambda: os.path.ismount(mount), "the mount")
        cluster.up()
        assert (
            "2 copies on 1 disk" in skein.start_run(scenario(), "--offline", *cluster.options).wait(0).stdout
        )
    finally:
        skein.kill_leftovers()
        subprocess.run(["umount", "--lazy", *mounts], check=False)
