"""`fetch` saves the revision that it gives, and counts that one's copies."""

import pytest
from support.program import DEGRADED, INCOMPLETE
from support.scenario import scenario
from support.waiting import wait_until

pytestmark = pytest.mark.faults


def test_a_later_revision_gets_its_copies_or_the_status_says_so(skein, machines):
    cluster = machines(4)
    cluster.start()
    client = skein.start_run(scenario(duration="600 s"), "--hosts", 4, "--sync", "exact", *cluster.options)
    run = skein.wait_for_run_time(client, 1.5, *cluster.options)["run"]
    cluster.network.cut(["h1"], ["h0", "h2", "h3", "client"])
    wait_until(lambda: "h1 down" in client.stderr, "the loss")
    skein("stop", *cluster.options)
    client.result(DEGRADED)
    cluster.network.heal()
    skein("stop", *cluster.options)

    def fetch(*options, expect=0):
        return skein("fetch", run, "--out", "out", *options, *cluster.options, expect=expect).stdout

    def holders():
        runs = {name: disk.folder / "store/runs" / run for name, disk in cluster.disks.items()}
        return [name for name, folder in runs.items() if (folder / "part-1").exists()]

    fetch()
    latest = skein("runs", "--json", *cluster.options).json()[0]["revisions"][1]
    cluster.kill(cluster.names)
    first, *others = holders()
    for name in others:
        (cluster.disks[name].folder / "store/runs" / run / "part-1").unlink()
    cluster.start([first])
    assert f"not saved: run {run}, revision {latest}, 1 copy" in fetch(
        "--revision", latest, expect=INCOMPLETE
    )
    cluster.start(others[:1])
    assert f"\nsaved: run {run}, revision {latest}, 2 copies" in fetch("--revision", "latest")
