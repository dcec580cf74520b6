"""A user's store and hosts beside files and folders that the user cannot change."""

import os

import pytest
from support import program
from support.cluster import LocalCluster, claim_port
from support.mirrors import has_mirrored
from support.processes import kill
from support.scenario import endpoint, scenario
from support.waiting import wait_until

pytestmark = pytest.mark.parametrize("any_user", ["nobody"], indirect=True)


def test_rm_of_a_run_by_root_does_not_say_that_it_failed(any_user):
    file = any_user.write(scenario(duration="100 ms"))
    any_user("run", file, "--offline")
    any_user.spawn([program.PROGRAM, "run", file, "--offline"], "root").wait()
    assert "its files remain" in any_user("rm", "last").stderr
    assert len(any_user("runs", "--json").json()) == 1


def test_a_hosts_data_may_be_the_users_folder_in_one_of_roots(any_user):
    data, file = any_user.folder / "scratch/mine", any_user.folder / "lab.toml"
    data.mkdir(parents=True)
    os.chown(data, any_user.folder.stat().st_uid, -1)
    any_user("cluster", "init", file, f"127.0.0.1:{claim_port()}")
    file.write_text(file.read_text().replace('data = "h0"', f'data = "{data}"'))
    any_user("cluster", "up", file)
    any_user("cluster", "down", file)
    assert "listening" in (data / "host.log").read_text()


def test_a_mirror_keeps_the_files_of_a_folder_that_can_no_longer_be_entered(any_user):
    cluster = LocalCluster(any_user, 3)
    app = {"name": "w", "on": "london", "command": "mkdir $SKEIN_OUT/closed; sleep 600"}
    endpoints = [endpoint("london", host="h1")]
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[app])
    client = any_user.start_run(settings, *cluster.options)
    (closed,) = wait_until(
        lambda: list(cluster.folder.glob("h1/store/unsaved/*/apps/w/closed")), "the folder"
    )

    def write(path):
        written = os.urandom(1000)
        path.write_bytes(written)
        for name in "h0", "h2":
            wait_until(lambda: has_mirrored(cluster.folder / name, 1, written), "the mirrors")
        return written

    kept = write(closed / "kept")
    closed.chmod(0o644)
    for name in "later", "last":
        write(closed.with_name(name))
    kill(cluster.pid("h1"))
    assert [path.read_bytes() for path in client.result(program.DEGRADED).folder.rglob("kept")] == [kept]
