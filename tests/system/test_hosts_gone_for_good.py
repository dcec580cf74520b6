"""A run whose client was left with one host gets its result once the operator gives the others up."""

import shutil
import signal

import pytest
from promises.result import Result
from support.program import INCOMPLETE
from support.scenario import scenario
from support.waiting import wait_until

pytestmark = pytest.mark.faults


@pytest.mark.parametrize("remedy", ["taken out", "empty disks"])
def test_a_run_gets_its_result_without_two_machines_that_went_dark(skein, machines, remedy):
    cluster, gone = machines(3), ["h1", "h2"]
    cluster.start()
    client = skein.start_run(scenario(duration="600 s"), *cluster.options, "--hosts", 3, "--sync", "exact")
    run = skein.wait_for_run_time(client, 0.5, *cluster.options)["run"]
    cluster.network.cut(gone, ["h0", "client"])
    cluster.kill(gone)
    client.signal(signal.SIGINT)
    assert client.result(INCOMPLETE).lost_hosts == set(gone)

    if remedy == "taken out":
        cluster.kill(["h0"])
        cluster.file.write_text("[[hosts]]".join(cluster.file.read_text().split("[[hosts]]")[:2]))
        cluster.start(["h0"])
    else:
        for name in gone:
            shutil.rmtree(cluster.disks[name].folder / "store")
        cluster.network.heal()
        cluster.start()
    wait_until(
        lambda: "\nsaved: " in skein("fetch", run, "--out", "after", *cluster.options, expect=None).stdout,
        "the result",
    )
    assert Result(skein.folder / "after").lost_hosts == set(gone)
