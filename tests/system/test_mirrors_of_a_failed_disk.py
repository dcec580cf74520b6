"""A host whose disk has failed goes on, and takes nothing away from its mirrors."""

import os
import signal
import subprocess

import pytest
import test_frozen_disk
from promises.result import Result
from support.mirrors import whole_blocks
from support.processes import kill
from support.waiting import wait_until
from test_failing_disk import mounted
from test_lost_holders import MirroredRun

pytestmark = [*test_frozen_disk.pytestmark, pytest.mark.slow]


@pytest.fixture
def cluster(skein, local_cluster):
    cluster = local_cluster(2)
    yield from test_frozen_disk.on_volume(skein, cluster, cluster.folder / "h0")


@pytest.mark.parametrize("restarts", [0, 2])
def test_the_mirror_keeps_what_the_disk_no_longer_gives(skein, cluster, restarts):
    run = MirroredRun(skein, cluster, 1)
    run.wait_for_mirror_on("h1")
    failed_ns = skein.wait_for_run_time(run.client, 2, *cluster.options)["time_ns"]
    cluster.server.signal(signal.SIGKILL)
    cluster.server.wait()

    def mirrored():
        return [*map(whole_blocks, run.files("h1", "open/*.output-0-*"))]

    def wait_for_three_looks():
        seen = []
        wait_until(lambda: seen.append(b"".join(mirrored())) or len(set(seen)) > 3, "the host's looks")

    wait_for_three_looks()
    for _ in range(restarts):
        kill(cluster.pid("h1"))
        skein("cluster", "up", cluster.file, "--here", "h1", expect=None)
        wait_for_three_looks()
    skein("stop", *cluster.options, expect=None)
    run.client.wait()
    skein.kill_leftovers()
    subprocess.run(["umount", "--lazy", cluster.folder / "h0"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "new", cluster.folder / "h0"], check=True)
    skein("cluster", "up", cluster.file, expect=None)
    skein("fetch", run.id, "--revision", "latest", "--out", "after", *cluster.options, expect=None)
    assert (skein.folder / "after/apps/w/answer").read_bytes() == run.written
    assert max(int(row["sent_ns"]) for row in Result(skein.folder / "after").packets) > failed_ns - 1e9


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="it needs a loop device")
def test_a_new_mirror_gets_what_a_read_only_disk_did_not_take(skein, local_cluster):
    cluster = local_cluster(2)
    cluster.down()
    (cluster.folder / "h0").rename(skein.folder / "h0")
    subprocess.run(["mkfs.ext4", "-q", "-d", skein.folder / "h0", skein.folder / "disk", "256m"], check=True)
    with mounted(skein.folder / "disk", cluster.folder / "h0", "-o", "loop,errors=remount-ro") as data:
        cluster.up()
        run = MirroredRun(skein, cluster, 1)
        run.wait_for_mirror_on("h1")
        subprocess.run(["mount", "-o", "remount,abort", data], check=False)
        wait_until(lambda: "cannot write part-0" in (cluster.folder / "h0.log").read_text(), "the failure")
        kill(cluster.pid("h1"))
        skein("cluster", "up", cluster.file, "--here", "h1", expect=None)
        restarted_ns = skein.wait_for_run_time(run.client, 0, *cluster.options)["time_ns"]
        skein.wait_for_run_time(run.client, restarted_ns / 1e9 + 2, *cluster.options)

        def mirrored():
            return max(map(len, map(whole_blocks, run.files("h1", "open/*.mirror-0-*"))), default=0)

        on_disk = run.files("h0", "open/*.part-0.*")[0].stat().st_size
        wait_until(lambda: mirrored() > on_disk, "more than the disk has")
        skein("stop", *cluster.options, expect=None)
        result = run.client.result(None)
        skein.kill_leftovers()
    assert not result.lost_hosts
    assert max(int(row["sent_ns"]) for row in result.packets) > restarted_ns
