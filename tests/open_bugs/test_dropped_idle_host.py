"""A host that was down through a whole run cannot have its result."""

import os
import shutil
import signal

from marks import open_bug
from support.processes import kill
from support.waiting import wait_until
from test_lost_holders import MirroredRun


@open_bug("dropped-idle-host-leaves-run-unsaved", is_steady=False)
def test_a_deserted_run_is_saved_though_such_a_host_is_dropped(skein, local_cluster):
    cluster = local_cluster(3)
    cluster.down()
    for name in "h0", "h1":
        skein("cluster", "up", cluster.file, "--here", name)
    run = MirroredRun(skein, cluster, 1)
    run.wait_for_mirror_on("h1")
    wait_until(lambda: any("h2" in note.read_text() for note in run.files("h1", "mirrored/*")), "h1's note")
    run.client.signal(signal.SIGKILL)
    os.kill(cluster.pid("h0"), signal.SIGSTOP)
    for name in "h1", "h0":
        kill(cluster.pid(name))
    shutil.rmtree(cluster.folder / "h0/store")
    cluster.file.write_text(cluster.file.read_text().rpartition("[[hosts]]")[0])
    cluster.up()
    assert "\nsaved: " in skein("fetch", run.id, "--out", "after", *cluster.options, expect=None).stdout
