"""Copies and mirrors go to different machines, however many hosts each has."""

import os
import signal
import time

import pytest
from support.estate import Estate, Place
from support.mirrors import has_mirrored
from support.program import DEGRADED, INCOMPLETE
from support.scenario import endpoint, scenario
from support.waiting import wait_until

pytestmark = pytest.mark.faults

FIVE_AND_ONE = {name: Place("m1" if name == "f" else "m0", 7400 + at) for at, name in enumerate(Estate.NAMES)}


def listed(skein, options):
    return {(row["state"], row["copies"], row["disks"]) for row in skein("runs", "--json", *options).json()}


def test_results_outlast_the_disk_of_a_machine_with_most_of_the_hosts(skein):
    estate = Estate(skein, 2).edit(**FIVE_AND_ONE)
    estate.up()
    for _ in range(6):
        estate.save_a_run()
    for machine in "m0", "m1", "m0":  # After m1's loss, repair finds three copies on one disk.
        estate.lose_disk(machine)
        estate.up()
    estate.assert_nothing_is_lost()
    # As in containers, each boot id is mounted over the kernel's, and there is in truth one disk.
    assert listed(skein, estate.options) == {("saved", 3, 1)}


def test_copies_on_one_machine_of_several_are_not_saved(skein):
    estate = Estate(skein, 2).edit(**FIVE_AND_ONE)
    estate.up()
    estate.crash("m1")
    skein.start_run(scenario(), "--offline", *estate.options).wait(INCOMPLETE)


def test_hosts_that_all_share_a_disk_say_so(skein, local_cluster):
    cluster = local_cluster(3)
    run = skein.start_run(scenario(duration="100 ms"), "--offline", *cluster.options).wait(0)
    assert "3 copies on 1 disk\n" in run.stdout
    assert listed(skein, cluster.options) == {("saved", 3, 1)}


def start_a_mirrored_run(estate, hosts, holder, position=0):
    """Returns the client, the run and what an application on `a` has written, once m1 has that."""
    skein, written = estate.skein, os.urandom(1000)
    (skein.folder / "answer").write_bytes(written)
    app = {"name": "w", "on": "london", "command": f"cp {skein.folder}/answer $SKEIN_OUT; sleep 600"}
    settings = scenario(
        duration="600 s", on_host_loss="stop", endpoints=[endpoint("london", host="a")], apps=[app]
    )
    estate.up()
    client = skein.start_run(settings, "--hosts", hosts, *estate.options)
    run = skein.wait_for_run_time(client, 0, *estate.options)["run"]
    (data,) = estate.files_on("m1", holder)
    wait_until(lambda: has_mirrored(data, position, written), "a mirror on the other machine")
    return client, run, written


@pytest.mark.parametrize("hosts", [1, 3, 6])
def test_a_mirror_is_on_another_machine_whichever_hosts_the_run_has(skein, hosts):
    estate = Estate(skein, 2).edit(**FIVE_AND_ONE)
    client, run, written = start_a_mirrored_run(estate, hosts, "f")
    estate.lose_disk("m0")
    client.wait()
    estate.up()
    skein("fetch", run, "--revision", "latest", "--out", "after", *estate.options, expect=None)
    assert (skein.folder / "after/apps/w/answer").read_bytes() == written


def test_the_result_has_a_hung_hosts_mirrors_from_outside_the_run(skein):
    estate = Estate(skein, 3).edit(b=Place("m0", 7500), a=Place("m0"), c=Place("m1"), d=Place("m2"))
    client, _, written = start_a_mirrored_run(estate, 2, "c", position=1)
    os.kill(int(estate.files_on("m0", "a.pid")[0].read_text()), signal.SIGSTOP)
    assert (client.result(DEGRADED).folder / "apps/w/answer").read_bytes() == written


def test_a_runs_only_host_keeps_its_mirrors_through_a_long_stall(skein, local_cluster):
    cluster, written = local_cluster(2), os.urandom(1000)
    app = {"name": "w", "on": "london", "command": "touch $SKEIN_OUT/answer; sleep 600"}
    skein.start_run(scenario(duration="600 s", apps=[app]), "--hosts", 1, *cluster.options)
    (answer,) = wait_until(lambda: list(cluster.folder.glob("h0/store/unsaved/*/apps/w/answer")), "the file")
    wait_until(lambda: list(cluster.folder.glob("h1/store/open/*.mirror-*")), "the mirror")
    with cluster.paused("h0"):
        time.sleep(11)
    answer.write_bytes(written)
    wait_until(lambda: has_mirrored(cluster.folder / "h1", 0, written), "the later output", timeout=30)


@pytest.mark.parametrize(
    "mounts, disks",
    [
        (["tmpfs", "tmpfs", "tmpfs"], 1),
        (["tmpfs", "tmpfs", "overlay"], 1),
        (["overlay", "overlay", "tmpfs"], 1),
    ],
)
def test_a_file_system_that_does_not_show_its_disk_adds_none(skein, machines, mounts, disks):
    cluster = machines(3)
    for kind, disk in zip(mounts, cluster.disks.values()):
        if kind == "tmpfs":
            cluster.network.shell(f"mount -t tmpfs none {disk.folder}")
        else:
            layers = f"{disk.folder}-layers"
            cluster.network.shell(
                f"mkdir {layers}; mount -t tmpfs none {layers}; cd {layers}; mkdir l u w; "
                f"mount -t overlay -o lowerdir=l,upperdir=u,workdir=w none {disk.folder}"
            )
    cluster.start()
    skein.start_run(scenario(duration="100 ms"), "--offline", *cluster.options).wait(0)
    assert listed(skein, cluster.options) == {("saved", 3, disks)}


def test_containers_on_one_disk_are_one_disk(skein, machines):
    cluster = machines(2)
    cluster.network.shell(f"mkdir {skein.folder}/layers; mount -t tmpfs none {skein.folder}/layers")
    for disk in cluster.disks.values():
        layers = {
            kind: f"{skein.folder}/layers/{disk.folder.name}-{kind}"
            for kind in ("lowerdir", "upperdir", "workdir")
        }
        options = ",".join(f"{kind}={folder}" for kind, folder in layers.items())
        cluster.network.shell(
            f"mkdir {' '.join(layers.values())}; mount -t overlay -o {options} none {disk.folder}"
        )
    cluster.start()
    assert "2 copies on 1 disk" in skein.start_run(scenario(), "--offline", *cluster.options).wait(0).stdout
