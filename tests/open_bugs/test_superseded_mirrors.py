"""What is left of the mirrors of a holder that restarts again and again."""

from marks import open_bug
from support.processes import kill
from test_lost_holders import MirroredRun


@open_bug("restarting-holder-fills-the-runs-disk")
def test_superseded_mirrors_do_not_pile_up(skein, local_cluster):
    cluster, restarts = local_cluster(3), 3
    run = MirroredRun(skein, cluster, 1)
    run.wait_for_mirror_on("h1")
    for _ in range(restarts):
        kill(cluster.pid("h1"))
        skein("cluster", "up", cluster.file, "--here", "h1")
        run.wait_for_mirror_on("h1")
    kept = {host: len(run.files(host, "runs/*/output-0-on-*")) for host in cluster.names}
    assert max(kept.values()) < restarts, kept
