"""A cluster whose disk is read-only, whose output is closed to it, or whose backup it may not restore."""

import os
import shutil
import subprocess

import pytest
from promises.result import file_digests
from support.cluster import LocalCluster
from support.mirrors import mirrors_with
from support.processes import kill
from support.program import DEGRADED, INCOMPLETE
from support.scenario import endpoint, scenario
from support.waiting import wait_until

SHORT = scenario(duration="100 ms")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_hosts_start_on_a_read_only_disk_and_give_their_results(skein, local_cluster):
    cluster = local_cluster(2)
    saved = skein.run(SHORT, "--offline", *cluster.options)
    cluster.down()
    subprocess.run(["mount", "-o", "bind,ro", cluster.folder, cluster.folder], check=True)
    try:
        cluster.up()
        assert "already running" in skein("host", *cluster.options, "--name", "h0", expect=2).stderr
        skein("fetch", saved.summary["run"], "--out", "again", *cluster.options)
        cluster.down()
    finally:
        subprocess.run(["umount", "--lazy", cluster.folder], check=True)
    assert file_digests(skein.folder / "again") == file_digests(saved.folder)


def test_a_removed_run_in_a_hosts_backup_is_named_until_that_is_deleted(skein, local_cluster):
    cluster = local_cluster(2)
    run = skein.run(SHORT, "--offline", *cluster.options).summary["run"]
    backup = shutil.copytree(cluster.folder / "h0/store/runs", skein.folder / "backup")
    skein("rm", run, *cluster.options)
    for name in cluster.names:
        backup = backup.rename(cluster.folder / name / "store/runs/backup")
        listed = skein("runs", *cluster.options)
        assert f"run {run} was removed" in listed.stderr and run not in listed.stdout
    shutil.rmtree(backup)
    assert run not in skein("runs", *cluster.options).output


@pytest.mark.faults
@pytest.mark.parametrize("any_user", ["nobody"], indirect=True)
def test_a_mirror_keeps_a_database_whose_folder_was_closed(any_user):
    cluster = LocalCluster(any_user, 2)
    app = {"name": "w", "on": "london", "command": "mkdir $SKEIN_OUT/d; sleep 600"}
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[app])
    run = any_user.start_run(settings, *cluster.options)
    (closed,) = wait_until(lambda: list(cluster.folder.glob("h1/store/unsaved/*/apps/w/d")), "the folder")

    def write(path):
        path.write_bytes(content := os.urandom(1000))
        wait_until(lambda: mirrors_with(cluster, content), "the mirror")
        return content

    kept = {name: write(closed / name) for name in ("base", "base-wal")}
    closed.chmod(0o644)
    for name in "later", "last":
        write(closed.with_name(name))
    kill(cluster.pid("h1"))
    folder = run.result((DEGRADED, INCOMPLETE)).folder
    assert {path.name: path.read_bytes() for path in folder.glob("apps/w/d/*")} == kept
