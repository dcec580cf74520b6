"""A mirror that ends during the run is made again, from its first byte."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from promises.result import Result
from support.mirrors import has_mirrored, whole_blocks
from support.processes import kill
from support.program import INCOMPLETE
from support.scenario import endpoint, scenario
from support.waiting import wait_until

pytestmark = pytest.mark.faults


class MirroredRun:
    """h0 has both endpoints, and pings from one to the other."""

    def __init__(self, skein, cluster, hosts):
        self.skein, self.cluster = skein, cluster
        app = {"name": "w", "on": "london", "command": "touch $SKEIN_OUT/answer; ping -i 0.2 new-york"}
        endpoints = [endpoint(name, host="h0") for name in ("london", "new-york")]
        settings = scenario(duration="600 s", endpoints=endpoints, apps=[app])
        self.client = skein.start_run(settings, "--hosts", hosts, *cluster.options)
        self.id = skein.wait_for_run_time(self.client, 1, *cluster.options)["run"]
        (self.answer,) = wait_until(lambda: self.files("h0", "unsaved/*/apps/w/answer"), "the file")
        self.written = b""

    def files(self, host, pattern):
        return list((self.cluster.folder / host / "store").glob(pattern))

    def holders(self):
        return [name for name in self.cluster.names if self.files(name, "open/*.mirror-0-*")]

    def wait_for_mirror_on(self, holder):
        self.written = os.urandom(1000)
        self.answer.write_bytes(self.written)
        part = whole_blocks(self.files("h0", "open/*.part-0.*")[0])

        def has_more():
            mirrors = map(whole_blocks, self.files(holder, "open/*.mirror-0-*"))
            return any(mirror.startswith(part) and mirror != part for mirror in mirrors)

        wait_until(has_more, "the records", timeout=40)
        wait_until(lambda: has_mirrored(self.cluster.folder / holder, 0, self.written), "the output")


@pytest.mark.parametrize("hosts", [1, 2], ids=["outside the run", "in the run"])
def test_a_holder_that_has_restarted_mirrors_again(skein, local_cluster, hosts):
    cluster = local_cluster(2)
    run = MirroredRun(skein, cluster, hosts)
    for _ in range(2):
        kill(cluster.pid("h1"))
        skein("cluster", "up", cluster.file, "--here", "h1")
        restarted_ns = skein.wait_for_run_time(run.client, 0, *cluster.options)["time_ns"]
        run.wait_for_mirror_on("h1")
    kill(cluster.pid("h0"))
    shutil.rmtree(cluster.folder / "h0/store")
    run.client.wait()
    skein("cluster", "up", cluster.file, expect=None)
    skein("fetch", run.id, "--revision", "latest", "--out", "after", *cluster.options, expect=None)
    assert (skein.folder / "after/apps/w/answer").read_bytes() == run.written
    assert max(int(row["sent_ns"]) for row in Result(skein.folder / "after").packets) > restarted_ns - 1e9


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "silent"])
@pytest.mark.parametrize("hosts", [1, 4], ids=["outside the run", "in the run"])
def test_another_host_takes_the_place_of_a_lost_holder(skein, local_cluster, hosts, fault):
    cluster = local_cluster(4)
    run = MirroredRun(skein, cluster, hosts)
    wait_until(lambda: len(run.holders()) == 2, "two mirrors")
    (spare,) = set(cluster.names[1:]) - set(run.holders())
    os.kill(cluster.pid(run.holders()[0]), fault)
    run.wait_for_mirror_on(spare)


def test_a_new_mirror_goes_once_the_part_is_saved(skein, local_cluster):
    cluster = local_cluster(2)
    run = MirroredRun(skein, cluster, 1)
    kill(cluster.pid("h1"))
    shutil.rmtree(cluster.folder / "h1/store")
    cluster.up()
    run.wait_for_mirror_on("h1")
    skein("stop", *cluster.options, expect=None)
    assert "\nsaved: " in run.client.wait().stdout
    wait_until(lambda: not run.holders(), "the mirror's end")
    assert not run.files("h1", "runs/*/*-on-*")


@pytest.mark.slow
@pytest.mark.parametrize("hosts", [1, 3], ids=["outside the run", "in the run"])
def test_superseded_mirrors_do_not_pile_up(skein, local_cluster, hosts):
    cluster = local_cluster(3)
    run = MirroredRun(skein, cluster, hosts)
    run.wait_for_mirror_on("h1")
    for _ in range(3):
        kill(cluster.pid("h1"))
        skein("cluster", "up", cluster.file, "--here", "h1")
        run.wait_for_mirror_on("h1")

    def kept():
        return [len(run.files(host, "runs/*/*-0-on-*")) for host in cluster.names]

    wait_until(lambda: kept() == [0, 2, 0], "only the last mirrors of the records and the output")
    skein("stop", *cluster.options, expect=None)
    assert "\nsaved: " in run.client.wait().stdout


def hosts_with_records(cluster):
    def has_some(name):
        disk = Path(f"/proc/{cluster.hosts[name].process.pid}/root{cluster.disks[name].folder}")
        return any(map(whole_blocks, disk.glob("store/open/*.mirror-*")))

    return set(filter(has_some, cluster.names))


def test_mirrors_pass_over_disks_that_are_full(skein, machines):
    cluster = machines(7)
    for name in cluster.names[1:]:
        cluster.use_small_disk(name)
    cluster.start()
    for name in cluster.names[1:4]:
        cluster.fill_disk(name)
    skein.start_run(scenario(duration="600 s"), "--hosts", 1, *cluster.options)
    wait_until(lambda: len(hosts_with_records(cluster)) == 2, "two mirrors")
    cluster.fill_disk(min(hosts_with_records(cluster)))
    wait_until(lambda: len(hosts_with_records(cluster)) == 3, "one for the disk that has filled", timeout=60)


def test_a_runs_only_host_that_loses_its_disk_leaves_a_result(skein, local_cluster):
    cluster = local_cluster(3)
    run = MirroredRun(skein, cluster, 1)
    run.wait_for_mirror_on("h1")
    run.client.signal(signal.SIGKILL)
    kill(cluster.pid("h0"))
    shutil.rmtree(cluster.folder / "h0/store")
    cluster.up()
    assert "\nsaved: " in skein("fetch", run.id, "--out", "after", *cluster.options).stdout
    assert Result(skein.folder / "after").summary["verdict"] == "incomplete"
    assert (skein.folder / "after/apps/w/answer").read_bytes() == run.written


@pytest.mark.slow
@pytest.mark.parametrize("hosts", [1, 3])
def test_a_disk_that_is_lost_while_its_output_is_copied_leaves_a_result(skein, machines, hosts):
    lab, source = machines(3), skein.folder / "source"
    lab.start()
    source.write_bytes(written := os.urandom(8_000_000))
    endpoints = [endpoint("london", host="h0")]
    app = {"name": "w", "on": "london", "command": f"cp {source} $SKEIN_OUT/data; sleep 600"}
    settings = scenario(duration="600 s", endpoints=endpoints, apps=[app])
    client = skein.start_run(settings, "--hosts", hosts, *lab.options)
    run = skein.wait_for_run_time(client, 0, *lab.options)["run"]
    own, *others = (lab.disks[name].folder for name in lab.names)
    wait_until(lambda: all(has_mirrored(folder, 0, written) for folder in others), "the output")
    shaping = "tc qdisc add dev eth0 root tbf rate 4mbit burst 20k latency 100ms"
    subprocess.run([*map(str, lab.network.on("h0")), *shaping.split()], check=True)
    client.signal(signal.SIGKILL)
    stop = skein.start("stop", *lab.options)
    wait_until(lambda: [*others[0].glob("store/open/*.files-0.*")], "the copy")
    part = whole_blocks(next(own.glob("store/open/*.part-0.*")))
    mirror = next(others[0].glob("store/open/*.mirror-0-*"))
    wait_until(lambda: whole_blocks(mirror).startswith(part), "the last records")
    stop.signal(signal.SIGKILL)
    lab.kill(["h0"])
    lab.disks["h0"].wipe()
    lab.start()

    def is_saved():
        return "\nsaved: " in skein("fetch", run, "--out", "after", *lab.options, expect=None).stdout

    wait_until(is_saved, "the result")
    assert (skein.folder / "after/apps/w/data").read_bytes() == written


@pytest.mark.slow
@pytest.mark.parametrize(
    "first, wiped, is_saved", [("h2", "h0 h1", False), ("h0", "h0 h1", True), ("h1 h2", "h0", True)]
)
def test_a_holder_vouches_alone_only_if_it_outlived_the_run(skein, local_cluster, first, wiped, is_saved):
    cluster = local_cluster(3)
    run = MirroredRun(skein, cluster, 1)
    for holder in "h1", "h2":
        run.wait_for_mirror_on(holder)
        wait_until(lambda: run.files(holder, "mirrored/*"), "the holder's note")
    if is_saved:
        run.client.signal(signal.SIGKILL)
        os.kill(cluster.pid("h1"), signal.SIGSTOP)  # So that no result is written yet.
    pids = {name: cluster.pid(name) for name in cluster.names}
    for name in first.split():
        kill(pids.pop(name))
    if first == "h0":
        wait_until(lambda: run.files("h2", "vouched/*"), "the holder to see that")
    if not is_saved:
        skein("stop", *cluster.options, expect=None)
        assert "\nsaved: " in run.client.wait().stdout
    for pid in pids.values():
        kill(pid)
    for name in wiped.split():
        shutil.rmtree(cluster.folder / name / "store")
    skein("cluster", "up", cluster.file, expect=None)
    fetch = skein("fetch", run.id, "--out", "after", *cluster.options, expect=None)
    assert ("\nsaved: " in fetch.stdout) == is_saved


@pytest.mark.slow
@pytest.mark.parametrize("hosts", [1, 2])
@pytest.mark.parametrize("spare", ["up", "started during the run"])
def test_hosts_that_died_first_write_no_other_result(skein, local_cluster, hosts, spare):
    cluster = local_cluster(4)
    if spare != "up":
        kill(cluster.pid("h3"))
        for name in "h1", "h2":
            kill(cluster.pid(name))
            skein("cluster", "up", cluster.file, "--here", name)
    run = MirroredRun(skein, cluster, hosts)
    wait_until(lambda: len(run.holders()) == 2, "two mirrors")
    holders = run.holders()
    (other,) = set(cluster.names[1:]) - set(holders)
    skein("cluster", "up", cluster.file, "--here", other)

    def is_noted():
        return any(other in note.read_text() for name in holders for note in run.files(name, "mirrored/*"))

    wait_until(is_noted, "a holder's note")
    for name in holders:
        os.kill(cluster.pid(name), signal.SIGSTOP)
    for name in holders:
        kill(cluster.pid(name))
    skein("stop", *cluster.options, expect=None)
    assert "\nsaved: " in run.client.wait().stdout
    for name in "h0", other:
        kill(cluster.pid(name))
        shutil.rmtree(cluster.folder / name / "store")
    skein("cluster", "up", cluster.file, expect=None)
    skein("fetch", run.id, "--out", "after", *cluster.options, expect=INCOMPLETE)


@pytest.mark.parametrize("hosts, lost", [(1, "h0"), (3, "h0"), (3, "h2")])
def test_a_power_cut_before_the_mirrors_are_synced_and_one_lost_disk_leave_a_result(
    skein, local_cluster, hosts, lost
):
    cluster = local_cluster(3)
    run = MirroredRun(skein, cluster, hosts)
    if hosts == 1:
        wait_until(lambda: run.files("h1", "mirrored/*"), "a holder's note")
    run.client.signal(signal.SIGKILL)
    pids = list(map(cluster.pid, cluster.names))
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for pid in pids:
        kill(pid)
    for name in cluster.names:
        for unsynced in run.files(name, "open/*-on-*") + run.files(name, "runs/*/*-on-*"):
            unsynced.unlink()
    shutil.rmtree(cluster.folder / lost / "store")
    cluster.up()
    assert "\nsaved: " in skein("fetch", run.id, "--out", "after", *cluster.options).stdout
    assert Result(skein.folder / "after").summary["verdict"] == "incomplete"


@pytest.mark.slow
def test_a_lone_holder_saves_the_run_of_a_host_that_falls_silent_for_good(skein, local_cluster):
    cluster = local_cluster(3)
    kill(cluster.pid("h2"))
    run = MirroredRun(skein, cluster, 1)
    run.wait_for_mirror_on("h1")
    run.client.signal(signal.SIGKILL)
    os.kill(cluster.pid("h0"), signal.SIGSTOP)
    head, _, *others = cluster.file.read_text().split("[[hosts]]")
    cluster.file.write_text("[[hosts]]".join([head, *others]))
    cluster.up()
    assert "\nsaved: " in skein("fetch", run.id, "--out", "after", *cluster.options).stdout


@pytest.mark.parametrize("hosts, is_dropped", [(1, False), (2, False), (1, True)])
def test_a_host_that_died_before_a_third_came_up_writes_no_other_result(
    skein, local_cluster, hosts, is_dropped
):
    cluster = local_cluster(3)
    cluster.down()
    for name in "h0", "h1":
        skein("cluster", "up", cluster.file, "--here", name)
    run = MirroredRun(skein, cluster, hosts)
    run.wait_for_mirror_on("h1")
    wait_until(lambda: run.files("h1", "mirrored/*") + run.files("h1", "attended/*"), "the holder's note")
    kill(cluster.pid("h1"))
    skein("cluster", "up", cluster.file, "--here", "h2")
    skein("stop", *cluster.options, expect=None)
    assert "\nsaved: " in run.client.wait().stdout
    for name in "h0", "h2":
        kill(cluster.pid(name))
        shutil.rmtree(cluster.folder / name / "store")
    if is_dropped:
        cluster.file.write_text(cluster.file.read_text().rpartition("[[hosts]]")[0])
    skein("cluster", "up", cluster.file, expect=None)
    skein("fetch", run.id, "--out", "after", *cluster.options, expect=INCOMPLETE)


@pytest.mark.slow
@pytest.mark.parametrize("stop", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
def test_holders_that_end_after_calling_a_silent_host_vouch_for_nothing_and_count_its_disk_once(
    skein, local_cluster, stop
):
    cluster = local_cluster(2)
    run = MirroredRun(skein, cluster, 1)
    run.wait_for_mirror_on("h1")
    run.client.signal(signal.SIGKILL)
    silent, holder = map(cluster.pid, cluster.names)
    os.kill(silent, signal.SIGSTOP)

    def has_called_in_vain():
        skein("runs", *cluster.options, expect=None)
        return any("h0 <" in note.read_text() for note in run.files("h1", "mirrored/*"))

    wait_until(has_called_in_vain, "the holder's note", timeout=90)
    os.kill(holder, stop)
    wait_until(lambda: holder not in skein.processes(), "the holder's end", timeout=90)
    assert not run.files("h1", "vouched/*")
    kill(silent)
    shutil.rmtree(cluster.folder / "h0/store")
    cluster.up()
    assert "\nsaved: " in skein("fetch", run.id, "--out", "after", *cluster.options).stdout


def test_a_host_that_was_stopped_in_the_run_writes_no_other_result(skein, local_cluster):
    cluster = local_cluster(3)
    run = MirroredRun(skein, cluster, 2)
    wait_until(lambda: any("h2" in note.read_text() for note in run.files("h1", "attended/*")), "h1's note")
    stopped = cluster.pid("h1")
    os.kill(stopped, signal.SIGTERM)
    wait_until(lambda: stopped not in skein.processes(), "its end", timeout=90)
    skein("stop", *cluster.options, expect=None)
    assert "\nsaved: " in run.client.wait().stdout
    for name in "h0", "h2":
        kill(cluster.pid(name))
        shutil.rmtree(cluster.folder / name / "store")
    skein("cluster", "up", cluster.file, expect=None)
    skein("fetch", run.id, "--out", "after", *cluster.options, expect=INCOMPLETE)


def test_holders_that_leave_the_file_hand_over_the_mirrors_of_a_silent_host(skein, local_cluster):
    cluster = local_cluster(3)
    head, *hosts = cluster.file.read_text().split("[[hosts]]")
    cluster.file.write_text("[[hosts]]".join([head, *hosts[:2]]))
    cluster.up()
    run = MirroredRun(skein, cluster, 1)
    run.wait_for_mirror_on("h1")
    run.client.signal(signal.SIGKILL)
    os.kill(cluster.pid("h0"), signal.SIGSTOP)
    cluster.file.write_text("[[hosts]]".join([head, hosts[2]]))
    cluster.up()
    skein("fetch", run.id, "--revision", "latest", "--out", "after", *cluster.options, expect=None)
    assert [path.read_bytes() for path in skein.folder.glob("after/apps/w/answer")] == [run.written]
