"""`cluster up` and `down` when the cluster file, the version or the way of starting hosts has changed."""

import fcntl
import shutil
import subprocess
from pathlib import Path

import pytest
from support import program
from support.cluster import claim_port
from support.old_host import OldHost
from support.processes import kill
from support.program import BAD_INPUT, INCOMPLETE, PROGRAM
from support.scenario import scenario
from support.waiting import wait_until


def save_a_run(skein, cluster):
    return skein.run(scenario(duration="200 ms"), "--offline", *cluster.options).summary["run"]


def drop_last_host(cluster):
    cluster.file.write_text(cluster.file.read_text().rpartition("[[hosts]]")[0])


def start_by_hand(skein, cluster, name, *options):
    host = skein.start("host", *cluster.options, "--name", name, *options)
    wait_until(lambda: "ready" in host.stdout, f"{name} to be ready")
    return host


def test_a_host_that_is_taken_out_of_the_file_is_not_awaited(skein, local_cluster):
    cluster = local_cluster(3)
    run = save_a_run(skein, cluster)
    with cluster.paused("h2"):
        drop_last_host(cluster)
        cluster.up()
        skein("rm", run, *cluster.options)


def test_a_host_that_is_taken_out_of_the_file_gives_no_earlier_run_as_the_last(skein, local_cluster):
    cluster = local_cluster(2)
    save_a_run(skein, cluster)
    whole = cluster.file.read_text()
    drop_last_host(cluster)
    cluster.up()
    save_a_run(skein, cluster)
    cluster.down()
    cluster.file.write_text(whole)
    skein("fetch", "last", "--out", "last", *cluster.options, expect=INCOMPLETE)


def test_a_host_that_cannot_be_restarted_is_named(skein, local_cluster):
    cluster = local_cluster(2)
    client = skein.start_run(scenario(duration="600 s"), *cluster.options)
    skein.wait_for_run_time(client, 0.1, *cluster.options)
    whole = cluster.file.read_text()
    drop_last_host(cluster)
    assert "once its run has ended" in skein("cluster", "up", cluster.file, expect=INCOMPLETE).stderr
    cluster.file.write_text(whole)
    cluster.down()
    client.result()

    host = start_by_hand(skein, cluster, "h0")
    drop_last_host(cluster)
    assert "h0 goes by another" in skein("cluster", "up", cluster.file, expect=INCOMPLETE).stderr
    assert host.status is None


def another_version(skein):
    version = skein("--version").stdout.split()[1].encode()
    other = skein.folder / "other"
    other.write_bytes(PROGRAM.read_bytes().replace(version[:4], b"9" + version[1:4]))
    shutil.copymode(PROGRAM, other)
    return other


def test_hosts_of_another_version_are_not_stopped_while_a_client_needs_them(
    skein, local_cluster, monkeypatch
):
    with monkeypatch.context() as patch:
        patch.setattr(program, "PROGRAM", another_version(skein))
        cluster = local_cluster(2)
        client = skein.start_run(scenario(duration="2 s"), *cluster.options)
        skein.wait_for_run_time(client, 0, *cluster.options)
    wait_until(lambda: skein("cluster", "down", cluster.file, expect=None).status == 0, "the hosts' end")
    assert client.result().summary["copies"] == 2


def test_a_host_of_the_last_release_is_not_stopped_while_a_client_needs_it(skein):
    port = claim_port()
    skein("cluster", "init", "lab.toml", f"127.0.0.1:{port}")
    with OldHost(skein.folder / "lab.keys", "h0", port, awaited=["some-run"]) as host:
        assert "run some-run has yet" in skein("cluster", "down", "lab.toml", expect=INCOMPLETE).stderr
        assert not host.has_stopped
        host.awaited = []
        skein("cluster", "down", "lab.toml")
        assert host.has_stopped


def test_hosts_of_another_version_are_stopped_once_they_are_idle(skein, local_cluster, monkeypatch):
    other = another_version(skein)
    with monkeypatch.context() as patch:
        patch.setattr(program, "PROGRAM", other)
        cluster = local_cluster(2)
        client = skein.start_run(scenario(duration="600 s"), *cluster.options)
        run = skein.wait_for_run_time(client, 0.1, *cluster.options)["run"]
    assert "cluster down" in skein("cluster", "up", cluster.file, expect=1).stderr
    assert run in skein("cluster", "down", cluster.file, expect=INCOMPLETE).stderr
    skein.spawn([other, "stop", *cluster.options], "stop").wait()
    client.result()

    cluster.down()
    cluster.up()
    skein("fetch", run, "--out", "fetched", *cluster.options)


@pytest.mark.parametrize("noted_by", ["the host", "cluster down"])
def test_a_host_with_its_data_elsewhere_gets_no_empty_twin(skein, local_cluster, noted_by):
    cluster = local_cluster(1)
    cluster.down()
    shutil.rmtree(cluster.folder / "h0")
    host = start_by_hand(skein, cluster, "h0", "--data", "elsewhere")
    run = save_a_run(skein, cluster)
    if noted_by == "the host":
        host.process.kill()
    else:
        (cluster.folder / "cluster.keys/h0.data").unlink()
        cluster.down()
    host.wait()
    assert "elsewhere" in skein("cluster", "up", cluster.file, expect=BAD_INPUT).stderr

    (skein.folder / "elsewhere").rename(cluster.folder / "h0")
    cluster.up()
    skein("fetch", run, "--out", "fetched", *cluster.options)


def test_a_host_that_starts_is_up_though_its_pid_file_cannot_be_written(skein, local_cluster):
    cluster = local_cluster(1)
    cluster.down()
    (cluster.folder / "h0.pid").symlink_to("/dev/full")
    cluster.up()
    save_a_run(skein, cluster)


def test_a_host_that_is_slow_to_exit_is_started_again(skein, local_cluster):
    cluster = local_cluster(1)
    cluster.down()
    with (cluster.folder / "h0/host.lock").open("w") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        up = skein.start("cluster", "up", cluster.file)
        with pytest.raises(subprocess.TimeoutExpired):
            up.process.wait(4)
    up.wait(0)


def test_several_commands_may_bring_a_cluster_up_at_once(skein, local_cluster):
    cluster = local_cluster(3)
    for _ in range(3):
        cluster.down()
        for command in [skein.spawn([PROGRAM, "cluster", "up", cluster.file], "up") for _ in range(3)]:
            command.wait(0)
        for name in cluster.names:
            assert name in Path(f"/proc/{cluster.pid(name)}/cmdline").read_text().split("\0")


def test_a_saved_result_stays_saved_beside_a_host_of_another_version(skein, local_cluster):
    cluster = local_cluster(3)
    run = save_a_run(skein, cluster)
    kill(cluster.pid("h2"))
    skein.spawn([another_version(skein), "cluster", "up", cluster.file, "--here", "h2"], "up").wait(0)
    assert [row["state"] for row in skein("runs", "--json", *cluster.options).json()] == ["saved"]
    assert "\nsaved: " in skein("fetch", run, "--out", "fetched", *cluster.options).stdout
