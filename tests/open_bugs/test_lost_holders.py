"""A mirror whose holder restarts during the run."""

import os

from marks import open_bug
from support.mirrors import has_mirrored
from support.processes import kill
from support.scenario import scenario
from support.waiting import wait_until


@open_bug("outside-mirrors-never-come-back")
def test_a_holder_that_has_restarted_mirrors_again(skein, local_cluster):
    cluster, written = local_cluster(2), os.urandom(1000)
    app = {"name": "w", "on": "london", "command": "touch $SKEIN_OUT/answer; sleep 600"}
    skein.start_run(scenario(duration="600 s", apps=[app]), "--hosts", 1, *cluster.options)
    (answer,) = wait_until(lambda: list(cluster.folder.glob("h0/store/unsaved/*/apps/w/answer")), "the file")
    wait_until(lambda: list(cluster.folder.glob("h1/store/open/*.mirror-*")), "the mirror")
    kill(cluster.pid("h1"))
    cluster.up()
    answer.write_bytes(written)
    wait_until(lambda: has_mirrored(cluster.folder / "h1", 0, written), "the later output", timeout=10)
