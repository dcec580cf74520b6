"""Holders that both died in a one-host run know nothing of its end."""

import shutil

from marks import open_bug
from support.processes import kill
from support.waiting import wait_until
from test_lost_holders import MirroredRun


@open_bug("two-stale-holders-write-another-result")
def test_two_holders_that_died_first_write_no_other_result(skein, local_cluster):
    cluster = local_cluster(4)
    run = MirroredRun(skein, cluster, 1)
    wait_until(lambda: sum(len(run.files(name, "mirrored/*")) for name in run.holders()) == 2, "two notes")
    holders = run.holders()
    for name in holders:
        kill(cluster.pid(name))
    skein("stop", *cluster.options, expect=None)
    run.client.wait()
    for name in set(cluster.names) - set(holders):
        kill(cluster.pid(name))
        shutil.rmtree(cluster.folder / name / "store")
    skein("cluster", "up", cluster.file, expect=None)
    assert "\nsaved: " not in skein("fetch", run.id, "--out", "after", *cluster.options, expect=None).stdout
