"""A disk that is slow, and keeps writing, has not failed."""

import os
import subprocess
from pathlib import Path

import pytest
from support.scenario import endpoint, scenario
from support.waiting import wait_until

pytestmark = [
    pytest.mark.faults,
    pytest.mark.skipif(
        os.geteuid() != 0 or not all(os.access(path, os.W_OK) for path in ("/dev/fuse", "/dev/loop-control")),
        reason="it needs root, FUSE and a loop device",
    ),
]
MAKERS = {
    "ext4": ["mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", "-d"],
    "btrfs": ["mkfs.btrfs", "-q", "--rootdir"],
}


@pytest.fixture(params=MAKERS)
def cluster(skein, local_cluster, request):
    """h1's data is on a device that writes 2 MiB/s."""
    cluster = local_cluster(3)
    cluster.down()
    mount, volume, slow = cluster.folder / "h1", skein.folder / "volume", skein.folder / "slow"
    volume.mkdir()
    slow.mkdir()
    subprocess.run(["truncate", "-s", "1G", volume / "image"], check=True)
    subprocess.run([*MAKERS[request.param], mount, volume / "image"], check=True)
    skein.spawn(["bindfs", "-f", "--write-rate=2M", volume, slow], "bindfs")
    wait_until(lambda: os.path.ismount(slow), "the mount")
    try:
        if subprocess.run(["mount", "-o", "loop", slow / "image", mount], check=False).returncode != 0:
            is_known = request.param in Path("/proc/filesystems").read_text()
            pytest.skip("no loop device can be mounted" if is_known else "the kernel lacks that file system")
        cluster.up()
        yield cluster
    finally:
        skein.kill_leftovers()
        for path in (mount, slow):
            subprocess.run(["umount", "--lazy", path], check=False)


def test_a_host_keeps_its_place_while_its_disk_works_through_a_long_queue(skein, cluster):
    source, copied = skein.folder / "source", skein.folder / "copied"
    source.write_bytes(os.urandom(110 << 20))
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    app = {
        "name": "w",
        "on": "london",
        "command": f"cp {source} $SKEIN_OUT/copy; sync -f $SKEIN_OUT; touch {copied}; sleep 600",
    }
    settings = scenario(duration="600 s", grace="200 ms", endpoints=endpoints, apps=[app])
    client = skein.start_run(settings, *cluster.options)
    wait_until(copied.exists, "the copy", timeout=240)
    skein("stop", *cluster.options, expect=None, timeout=240)
    told = client.result(timeout=240)
    assert (told.folder / "apps/w/copy").stat().st_size == source.stat().st_size
    assert "has not answered" not in (cluster.folder / "h1.log").read_text()
