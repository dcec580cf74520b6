"""`cluster up` with a file that lacks hosts which are running: no result and no run is lost by it."""

import shutil
import signal

import pytest
from promises.result import Result, file_digests
from support.processes import kill
from support.program import INCOMPLETE
from support.scenario import endpoint, scenario
from support.waiting import wait_until


def save_a_run(skein, cluster):
    return skein.run(scenario(duration="200 ms"), "--offline", *cluster.options)


def file_with(cluster, *names):
    head, *hosts = cluster.file.read_text().split("[[hosts]]")
    file = cluster.file.with_name("-".join(names) + ".toml")
    file.write_text("[[hosts]]".join([head, *(hosts[cluster.names.index(name)] for name in names)]))
    return file


def folder_of(cluster, name, result):
    return cluster.folder / name / "store/runs" / result.summary["run"]


def is_running(skein, cluster, name):
    return skein("status", "--cluster", file_with(cluster, name), expect=None).status != 1


def test_results_that_only_dropped_hosts_have_are_taken_over(skein, local_cluster):
    cluster = local_cluster(3)
    kept, removed = save_a_run(skein, cluster), save_a_run(skein, cluster)
    skein("rm", removed.summary["run"], *cluster.options)
    shutil.rmtree(folder_of(cluster, "h0", kept))
    alone = file_with(cluster, "h0")
    told = skein("cluster", "up", alone).stderr
    skein("fetch", "last", "--out", "fetched", "--cluster", alone)
    assert file_digests(skein.folder / "fetched") == file_digests(kept.folder)
    for name in "h1", "h2":
        assert f"{name} is no longer" in told and not is_running(skein, cluster, name)


def test_a_host_goes_on_while_its_result_cannot_be_taken_over(skein, local_cluster):
    cluster = local_cluster(2)
    result = save_a_run(skein, cluster)
    for name in cluster.names:
        (folder_of(cluster, name, result) / "part-0").unlink()
    (folder_of(cluster, "h0", result) / "scenario").unlink()
    alone = file_with(cluster, "h0")
    assert result.summary["run"] in skein("cluster", "up", alone, expect=INCOMPLETE).stderr
    assert is_running(skein, cluster, "h1")
    skein("rm", result.summary["run"], *cluster.options)
    skein("cluster", "up", alone)
    assert not is_running(skein, cluster, "h1")


def test_a_dropped_host_is_not_forgotten_while_it_is_in_a_run(skein, local_cluster):
    cluster = local_cluster(2)
    client = skein.start_run(scenario(duration="600 s"), "--hosts", 1, *cluster.options)
    (busy,) = [host["name"] for host in skein.wait_for_run_time(client, 0.1, *cluster.options)["hosts"]]
    alone = file_with(cluster, *(name for name in cluster.names if name != busy))
    for _ in range(2):
        skein("cluster", "up", alone, expect=INCOMPLETE)
    skein("stop", *cluster.options)
    run = client.result().summary["run"]
    skein("cluster", "up", alone)
    assert not is_running(skein, cluster, busy)
    skein("fetch", run, "--out", "fetched", "--cluster", alone)


def test_a_file_that_is_split_gives_two_clusters_that_leave_each_other_alone(skein, local_cluster):
    cluster = local_cluster(4)
    results = [save_a_run(skein, cluster) for _ in range(2)]
    first, second = file_with(cluster, "h0"), file_with(cluster, "h1", "h2", "h3")
    for file in first, second:
        skein("cluster", "up", file)
    pids = list(map(cluster.pid, cluster.names))
    for file in first, second:
        skein("cluster", "up", file)
    assert list(map(cluster.pid, cluster.names)) == pids
    for result in results:
        skein("fetch", result.summary["run"], "--out", "fetched", "--cluster", first)


@pytest.mark.parametrize("heir", ["down", "started by hand", "damaged"])
def test_results_are_taken_over_whatever_the_state_of_the_host_that_stays(skein, local_cluster, heir):
    cluster = local_cluster(2)
    result = save_a_run(skein, cluster)
    if heir == "started by hand":
        cluster.down()
        for name in cluster.names:
            skein("cluster", "up", cluster.file, "--here", name)
    cluster.up()
    part = folder_of(cluster, "h0", result) / "part-0"
    content = bytearray(part.read_bytes())
    content[len(content) // 2] ^= 1
    part.write_bytes(content)
    if heir == "down":
        kill(cluster.pid("h0"))
    leaving = cluster.pid("h1")
    file_with(cluster, "h0").rename(cluster.file)
    if heir == "started by hand":
        assert "restart it" in skein("cluster", "up", cluster.file, expect=INCOMPLETE).stderr
        kill(cluster.pid("h0"))
    cluster.up()
    assert leaving not in skein.processes()
    skein("fetch", "last", "--out", "fetched", *cluster.options)
    assert file_digests(skein.folder / "fetched") == file_digests(result.folder)


def test_a_result_that_a_host_has_taken_with_it_is_named(skein, local_cluster):
    cluster = local_cluster(2)
    result = save_a_run(skein, cluster)
    cluster.down()
    (folder_of(cluster, "h0", result) / "part-0").unlink()
    assert result.summary["run"] in skein("cluster", "up", file_with(cluster, "h0"), expect=INCOMPLETE).stderr


def test_a_host_goes_on_while_it_has_the_only_copy_of_some_output(skein, machines):
    cluster = machines(2)
    for name in cluster.names:
        cluster.use_small_disk(name)
    cluster.network.shell(f"head -c 16M /dev/zero > {cluster.disks['h0'].folder}/.ballast")
    cluster.start()
    app = {"name": "w", "on": "london", "command": "trap '' INT; head -c 20M /dev/urandom > $SKEIN_OUT/data"}
    settings = scenario(duration="1 s", grace="60 s", endpoints=[endpoint("london", host="h1")], apps=[app])
    skein.start_run(settings, "--hosts", 2, *cluster.options).wait()
    alone = file_with(cluster, "h0")
    assert "only h1 has some output" in skein("cluster", "up", alone, expect=INCOMPLETE).stderr
    assert cluster.is_running("h1")
    cluster.free_disk("h0")
    assert "h1 is no longer" in skein("cluster", "up", alone, expect=INCOMPLETE).stderr
    skein("fetch", "last", "--revision", "latest", "--out", "fetched", "--cluster", alone, expect=None)
    assert (skein.folder / "fetched/apps/w/data").stat().st_size == 20 << 20


def test_a_removal_is_taken_over_though_another_host_has_moved_on(skein, local_cluster):
    cluster = local_cluster(3)
    run = save_a_run(skein, cluster).summary["run"]
    for name in "h0", "h2":
        kill(cluster.pid(name))
    skein("rm", run, *cluster.options, expect=INCOMPLETE)
    kill(cluster.pid("h1"))
    skein("cluster", "up", file_with(cluster, "h2"), "--here", "h2")
    # h1 keeps the file's name, but has no peer to which a repair would give the tombstone.
    leaving, staying = (file_with(cluster, name).read_text() for name in ("h1", "h0"))
    cluster.file.write_text(leaving)
    skein("cluster", "up", cluster.file, "--here", "h1")
    cluster.file.write_text(staying)
    cluster.up()
    assert skein("runs", "--json", *cluster.options).json() == []


def test_a_full_disk_holds_up_no_takeover_that_three_others_have_room_for(skein, machines):
    cluster = machines(5)
    cluster.use_small_disk("h1")
    cluster.start()
    cluster.fill_disk("h1")
    for _ in range(8):
        skein.run(scenario(duration="100 ms"), "--offline", "--hosts", 1, *cluster.options)
    fewer = file_with(cluster, *cluster.names[1:])
    assert "h0 is no longer" in skein("cluster", "up", fewer, expect=None).stderr
    assert [row["copies"] for row in skein("runs", "--json", *cluster.options).json()] == [3] * 8


def test_down_notes_the_runs_of_hosts_that_have_not_handed_over(skein, local_cluster):
    cluster = local_cluster(2)
    cluster.down()
    old, new = (file_with(cluster, name).read_text() for name in cluster.names)
    cluster.file.write_text(old)
    cluster.up()
    run = skein.run(scenario(duration="100 ms"), "--offline", "--cluster", cluster.folder / "h0.toml")
    cluster.file.write_text(new)
    skein("cluster", "up", cluster.file, "--here", "h1")
    cluster.down()
    assert run.summary["run"] in skein("cluster", "up", cluster.file, expect=INCOMPLETE).stderr


def test_a_host_whose_store_has_gone_can_be_dropped(skein, local_cluster):
    cluster = local_cluster(2)
    save_a_run(skein, cluster)
    shutil.rmtree(cluster.folder / "h1/store")
    assert "h1 is no longer" in skein("cluster", "up", file_with(cluster, "h0")).stderr


@pytest.mark.alone
def test_a_host_that_returns_on_a_full_disk_hands_over_its_last_packets(skein, machines):
    cluster = machines(4)
    cluster.use_small_disk("h3")
    cluster.start()
    began, go, done = (skein.folder / name for name in ("began", "go", "done"))
    send = "for _ in $(seq 20); do echo; done > /dev/udp/10.0.0.2/9"
    script = f"touch {began}; until [ -e {go} ]; do sleep 0.01; done; bash -c '{send}'; touch {done}"
    endpoints = [endpoint("london", host="h3"), endpoint("new-york", host="h0")]
    apps = [{"on": "london", "command": script}]
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=apps)
    client = skein.start_run(settings, "--hosts", 4, *cluster.options)
    run = skein.wait_for_run_time(client, 0.5, *cluster.options)["run"]
    wait_until(began.exists, "the application")
    cluster.signal(["h3"], signal.SIGSTOP)
    go.touch()
    wait_until(done.exists, "the packets")
    cluster.kill(["h3"])
    client.wait()
    cluster.keep_disk_full("h3")
    cluster._start("h3")
    wait_until(lambda: "listening" in cluster.hosts["h3"].stderr, "h3")
    fewer = file_with(cluster, *cluster.names[:3])
    assert "h3 is no longer" in skein("cluster", "up", fewer, expect=None).stderr
    skein("fetch", run, "--revision", "latest", "--out", "fetched", *cluster.options, expect=None)
    assert sum(row["dst_port"] == 9 for row in Result(skein.folder / "fetched").packets) == 20
