import os
import shutil
import signal

from marks import open_bug
from support.estate import Estate, Place
from support.processes import kill
from support.program import INCOMPLETE
from support.scenario import scenario
from support.waiting import wait_until


@open_bug("dropped-host-that-met-nobody-gives-an-earlier-last")
def test_a_dropped_host_that_has_met_nobody_gives_no_earlier_run_as_the_last(skein):
    estate = Estate(skein, 2).edit(a=Place("m0"), b=Place("m1"))
    estate.up()
    estate.save_a_run()
    stale = shutil.copytree(estate.file.parent, skein.folder / "stale") / estate.file.name
    estate.network.cut(["m1"], ["m0", "client"])
    estate.edit(a=Place("m0")).up()
    estate.save_a_run()
    estate.crash("m0")
    estate.network.heal()
    told = skein("fetch", "last", "--out", "fetched", "--cluster", stale, expect=None)
    assert told.status == INCOMPLETE or estate.saved[1].summary["run"] in told.stdout


@open_bug("deserted-run-stays-a-draft")
def test_a_deserted_run_gets_a_result_after_one_lost_disk_and_one_dropped_host(skein, local_cluster):
    cluster = local_cluster(3)
    kill(cluster.pid("h2"))
    client = skein.start_run(scenario(duration="600 s"), "--hosts", 1, *cluster.options)
    run = skein.wait_for_run_time(client, 2, *cluster.options)["run"]
    notes = cluster.folder / "h1/store/mirrored"
    wait_until(lambda: any("h2" in note.read_text() for note in notes.glob("*")), "h1's note")
    client.signal(signal.SIGKILL)
    os.kill(cluster.pid("h0"), signal.SIGSTOP)
    for name in "h1", "h0":
        kill(cluster.pid(name))
    shutil.rmtree(cluster.folder / "h0/store")
    cluster.file.write_text(cluster.file.read_text().rpartition("[[hosts]]")[0])
    cluster.up()
    assert "\nsaved: " in skein("fetch", run, "--out", "fetched", *cluster.options, expect=None).stdout
