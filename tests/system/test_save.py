"""`skein save` makes a draft the result, where the hosts cannot rule out that there is another."""

import os
import shutil
import signal

import pytest
from promises.result import file_digests
from support.processes import kill
from support.program import BAD_INPUT, INCOMPLETE
from support.waiting import wait_until
from test_lost_holders import MirroredRun

pytestmark = pytest.mark.faults


def test_an_operator_saves_a_deserted_run_once_a_host_that_was_down_is_dropped(skein, local_cluster):
    cluster = local_cluster(3)
    cluster.down()
    for name in "h0", "h1":
        skein("cluster", "up", cluster.file, "--here", name)
    run = MirroredRun(skein, cluster, 1)
    run.wait_for_mirror_on("h1")
    wait_until(lambda: any("h2" in note.read_text() for note in run.files("h1", "mirrored/*")), "h1's note")
    save = ("save", run.id, *cluster.options)
    assert "has not ended" in skein(*save, expect=BAD_INPUT).stderr
    run.client.signal(signal.SIGKILL)
    os.kill(cluster.pid("h0"), signal.SIGSTOP)
    for name in "h1", "h0":
        kill(cluster.pid(name))
    shutil.rmtree(cluster.folder / "h0/store")
    for name in "h0", "h1":
        skein("cluster", "up", cluster.file, "--here", name)
    assert "h2 did not answer" in skein(*save, expect=INCOMPLETE).stderr

    cluster.down(INCOMPLETE)
    cluster.file.write_text(cluster.file.read_text().rpartition("[[hosts]]")[0])
    cluster.up()
    advice = f"`skein save {run.id}`"
    assert advice in skein("runs", *cluster.options).stderr
    assert advice in skein("fetch", run.id, "--out", "none", *cluster.options, expect=INCOMPLETE).stderr
    latest = ("fetch", run.id, "--revision", "latest", "--out", "draft", *cluster.options)
    assert advice in skein(*latest, expect=INCOMPLETE).stdout

    said = skein(*save).stdout
    assert "\nsaved: " in said and skein(*save).stdout == said
    skein("fetch", run.id, "--out", "after", *cluster.options)
    assert file_digests(skein.folder / "after") == file_digests(skein.folder / "draft")
    assert (skein.folder / "after/apps/w/answer").read_bytes() == run.written
