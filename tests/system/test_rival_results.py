"""Hosts never conclude a run that may be saved on a disk that is out of sight."""

import shutil
import signal

import pytest
from promises.result import file_digests
from support.program import INCOMPLETE
from support.scenario import background_load, scenario
from support.waiting import wait_until

pytestmark = pytest.mark.faults


def start(skein, cluster, *options):
    settings = scenario(duration="600 s", **background_load(1000, 100))
    client = skein.start_run(settings, *cluster.options, *options)
    return client, skein.wait_for_run_time(client, 1.5, *cluster.options)["run"]


def fetch(skein, cluster, run, *options, expect=0):
    out = skein.folder / skein.new_name("fetched")
    return out, skein("fetch", run, "--out", out, *cluster.options, *options, expect=expect).status


def image(source, target):
    """Files come and go while a host runs."""

    def is_copied():
        shutil.rmtree(target, ignore_errors=True)
        try:
            return shutil.copytree(source, target)
        except OSError:
            return None

    wait_until(is_copied, "a whole copy")


@pytest.mark.parametrize("restored", [1, 2, 3])
def test_disks_from_mid_run_and_empty_ones_give_no_other_result(skein, local_cluster, restored):
    cluster = local_cluster(3)
    client, run = start(skein, cluster)
    for name in cluster.names[:restored]:
        image(cluster.folder / name, skein.folder / "old" / name)
    client.signal(signal.SIGINT)
    told = client.result()
    cluster.down()
    (skein.folder / "new").mkdir()
    for name in cluster.names:
        (cluster.folder / name).rename(skein.folder / "new" / name)
    shutil.copytree(skein.folder / "old", cluster.folder, dirs_exist_ok=True)
    cluster.up(INCOMPLETE)
    fetch(skein, cluster, run, expect=INCOMPLETE)
    draft, _ = fetch(skein, cluster, run, "--revision", "latest", expect=INCOMPLETE)
    assert (draft / "summary.json").exists() and not list(cluster.folder.rglob("revision-*"))

    cluster.down(expect=INCOMPLETE)
    shutil.rmtree(cluster.folder / "h2")
    (skein.folder / "new/h2").rename(cluster.folder / "h2")
    cluster.up()
    assert file_digests(fetch(skein, cluster, run)[0]) == file_digests(told.folder)


def test_a_backup_from_between_the_end_and_the_save_gives_no_other_result(skein, local_cluster):
    cluster = local_cluster(2)
    run = skein.run(scenario(duration="500 ms"), "--offline", *cluster.options).summary["run"]
    cluster.down()
    backup = skein.folder / "backup"
    shutil.copytree(cluster.folder / "h0/store/runs", backup, ignore=shutil.ignore_patterns("revision-*"))
    for name in cluster.names:
        shutil.rmtree(cluster.folder / name)
    shutil.copytree(backup, cluster.folder / "h0/store/runs")
    cluster.up(INCOMPLETE)
    fetch(skein, cluster, run, expect=INCOMPLETE)


def test_every_host_learns_that_a_run_has_a_result(skein, local_cluster):
    cluster = local_cluster(5)
    skein.run(scenario(duration="500 ms"), "--offline", *cluster.options)
    for name in cluster.names:
        wait_until(lambda: list((cluster.folder / name).rglob("runs/*/revision-*")), f"a revision on {name}")


@pytest.mark.parametrize("restarts", [False, True])
def test_a_host_that_had_no_part_in_a_deserted_run_is_not_needed(skein, machines, restarts):
    cluster = machines(4)
    cluster.start()
    cluster.kill(["h3"])
    client, run = start(skein, cluster, "--hosts", 3, "--sync", "exact")
    client.signal(signal.SIGKILL)
    if restarts:
        cluster.kill(["h1"])
        cluster.start(["h1"])
    skein("stop", *cluster.options, expect=None)
    wait_until(lambda: list(cluster.disks["h0"].folder.rglob("runs/*/revision-*")), "the hosts to conclude")
    first = file_digests(fetch(skein, cluster, run)[0])
    cluster.start()
    assert file_digests(fetch(skein, cluster, run)[0]) == first
