"""`cluster up` answers for the cluster's saved results, whatever the hosts' disks have been through."""

import shutil
import signal

import pytest
from promises.result import file_digests
from support.estate import Estate, Place
from support.processes import kill
from support.program import BAD_INPUT, INCOMPLETE, PROGRAM
from support.scenario import scenario
from support.waiting import wait_until
from test_dropped_hosts import file_with
from test_lost_holders import MirroredRun

STAYING = {"a": Place("m0")}
LENT = {"b": Place("m1"), "c": Place("m2")}


@pytest.mark.slow
@pytest.mark.parametrize(
    "coming_back", ["stopped", "running", "at the second try", "for stand-ins", "renamed"]
)
def test_what_lent_hosts_removed_is_not_removed_when_they_return(skein, coming_back):
    estate = Estate(skein, 4).edit(**STAYING, **LENT)
    estate.up()
    estate.save_a_run()
    estate.save_a_run()
    kept, theirs = (result.summary["run"] for result in estate.saved)
    lent = shutil.copy(estate.edit(**LENT).file, estate.file.with_name("lent.toml"))
    stand_ins = {"b": Place("m3"), "c": Place("m3", 7500)} if coming_back == "for stand-ins" else {}
    estate.edit(**STAYING, **stand_ins).up()
    skein("rm", theirs, *estate.options)
    skein("cluster", "up", lent, "--ssh", estate.ssh, "--skein", PROGRAM)
    skein("rm", kept, "--cluster", lent)
    skein("fetch", theirs, "--out", "theirs", "--cluster", lent)
    if coming_back != "running":
        skein("cluster", "down", lent)
    if coming_back == "renamed":
        estate.file = estate.file.rename(estate.file.with_name("new.toml"))
        estate.options = ("--cluster", estate.file)
    estate.edit(**STAYING, **LENT)
    if coming_back == "at the second try":
        (skein.folder / "m2/ssh-down").touch()
        estate.up(INCOMPLETE)
        (skein.folder / "m2/ssh-down").unlink()
    estate.up()
    estate.assert_nothing_is_lost()


class SplitCluster:
    """Has saved a run. Its file keeps h0, and the others serve under a second, which removes the run."""

    def __init__(self, skein, cluster):
        self.cluster = cluster
        self.run = skein.run(scenario(duration="100 ms"), "--offline", *cluster.options).summary["run"]
        self.head, *hosts = cluster.file.read_text().split("[[hosts]]")
        self.hosts = dict(zip(cluster.names, hosts))
        self.lent = cluster.file.with_name("lent.toml")
        for file, names in (cluster.file, ["h0"]), (self.lent, cluster.names[1:]):
            skein("cluster", "up", self.write(file, *names))
        skein("rm", self.run, "--cluster", self.lent)

    def write(self, file, *names):
        file.write_text("[[hosts]]".join([self.head, *map(self.hosts.get, names)]))
        return file


@pytest.mark.parametrize("keeper", ["running", "down", "on an empty disk"])
def test_a_host_that_returns_by_hand_removes_no_result(skein, local_cluster, keeper):
    cluster = local_cluster(2)
    split = SplitCluster(skein, cluster)
    skein("cluster", "down", split.lent)
    if keeper != "running":
        cluster.down()
    split.write(cluster.file, "h0", "h1")
    skein("cluster", "up", cluster.file, "--here", "h1")
    if keeper == "on an empty disk":
        store = cluster.folder / "h0/store"
        unmounted = store.rename(skein.folder / "unmounted")
        cluster.up()
        cluster.down()
        shutil.rmtree(store)
        unmounted.rename(store)
    cluster.up()
    assert [(row["run"], row["copies"]) for row in skein("runs", "--json", *cluster.options).json()] == [
        (split.run, 2)
    ]
    skein("rm", split.run, *cluster.options)
    assert not list(cluster.folder.glob("h?/store/runs/*"))


@pytest.mark.parametrize("first", [("--here", "h1"), ()], ids=["by hand", "by up"])
def test_a_host_that_has_returned_keeps_a_result_from_the_next_to_return(skein, local_cluster, first):
    cluster = local_cluster(3)
    split = SplitCluster(skein, cluster)
    skein("cluster", "down", split.lent)
    skein("cluster", "up", split.write(cluster.file, "h0", "h1"), *first)
    cluster.up()
    cluster.down()
    cluster.up()
    skein("cluster", "up", split.write(cluster.file, "h1"))
    skein("cluster", "up", split.write(cluster.file, "h1", "h2"), "--here", "h2")
    cluster.up()
    skein("fetch", split.run, "--out", "fetched", *cluster.options)


def test_a_stopped_cluster_whose_file_is_renamed_does_not_join_its_lent_hosts(skein, local_cluster):
    cluster = local_cluster(2)
    split = SplitCluster(skein, cluster)
    cluster.down()
    renamed = split.write(cluster.file.rename(cluster.file.with_name("new.toml")), "h0", "h1")
    skein("cluster", "up", renamed)
    renamed.rename(cluster.file)
    skein("fetch", split.run, "--out", "fetched", *cluster.options)


@pytest.mark.parametrize("comes_back", ["into the file", "only to hand over"])
def test_a_dropped_hosts_leftovers_revive_no_removed_run(skein, local_cluster, comes_back):
    cluster = local_cluster(2)
    run = skein.run(scenario(duration="100 ms"), "--offline", *cluster.options).summary["run"]
    whole = cluster.file.read_text()
    cluster.down()
    cluster.file.write_text(whole.rpartition("[[hosts]]")[0])
    cluster.up()
    skein("rm", run, *cluster.options)
    if comes_back == "into the file":
        cluster.file.write_text(whole)
    else:
        former = cluster.file.with_name("former.toml")
        former.write_text(whole)
        skein("cluster", "up", former, "--here", "h1")
    cluster.up()
    assert skein("runs", "--json", *cluster.options).json() == []


@pytest.mark.parametrize("are_down", [False, True])
def test_halves_that_go_back_to_the_first_file_keep_each_others_results(skein, local_cluster, are_down):
    cluster = local_cluster(2)
    runs = [
        skein.run(scenario(duration="100 ms"), "--offline", *cluster.options).summary["run"] for _ in "ab"
    ]
    halves = [file_with(cluster, name) for name in cluster.names]
    for half in halves:
        skein("cluster", "up", half)
    for half, run in zip(halves, runs):
        skein("rm", run, "--cluster", half)
        if are_down:
            skein("cluster", "down", half)
    cluster.up()
    assert [(row["run"], row["state"]) for row in skein("runs", "--json", *cluster.options).json()] == [
        (run, "saved") for run in runs
    ]


@pytest.mark.parametrize("moved", ["a", "b"], ids=["the remover", "the one that missed it"])
def test_a_removal_outlasts_the_edit_of_an_address(skein, moved):
    places = {"a": Place("m0"), "b": Place("m1")}
    estate = Estate(skein, 3).edit(**places)
    estate.up()
    estate.save_a_run()
    run = estate.saved.pop().summary["run"]
    estate.crash("m1")
    skein("rm", run, *estate.options, expect=INCOMPLETE)
    estate.down()
    (skein.folder / places[moved].machine / ".local").rename(skein.folder / "m2/.local")
    estate.edit(**{**places, moved: Place("m2")}).up()
    assert skein("runs", "--json", *estate.options).json() == []


def test_an_heir_writes_no_result_before_it_has_been_handed_the_saved_one(skein, local_cluster):
    cluster = local_cluster(2)
    run = MirroredRun(skein, cluster, 1)
    run.wait_for_mirror_on("h1")
    run.client.signal(signal.SIGKILL)
    kill(cluster.pid("h0"))
    first, second = (file_with(cluster, name).read_text() for name in cluster.names)
    cluster.file.write_text(second)
    cluster.up()
    skein("fetch", run.id, "--out", "before", *cluster.options)
    cluster.file.write_text(first)
    cluster.up()
    skein("fetch", run.id, "--out", "after", *cluster.options)
    assert file_digests(skein.folder / "after") == file_digests(skein.folder / "before")


def test_hosts_are_still_stopped_after_the_clusters_folder_has_been_renamed(skein):
    estate = Estate(skein, 2).edit(a=Place("m0"))
    estate.up()
    (first,) = (int(file.read_text()) for file in estate.files_on("m0", "a.pid"))
    estate.file = estate.file.parent.rename(skein.folder / "renamed") / estate.file.name
    estate.options = ("--cluster", estate.file)
    estate.up()
    estate.edit(b=Place("m1")).up()
    assert first not in skein.processes()


class Lender:
    """A cluster of the `first` hosts with a saved run, and a second file with the same keys."""

    def __init__(self, skein, cluster, *first):
        self.skein, self.own, self.lent = skein, cluster.file, cluster.file.with_name("lent.toml")
        self.head, *self.hosts = cluster.file.read_text().split("[[hosts]]")
        self.up(self.own, *first)
        self.run = skein.run(scenario(duration="100 ms"), "--offline", *cluster.options).summary["run"]

    def write(self, file, *hosts):
        file.write_text("[[hosts]]".join([self.head, *(self.hosts[host] for host in hosts)]))
        return file

    def up(self, file, *hosts, expect=0):
        return self.skein("cluster", "up", self.write(file, *hosts), expect=expect)

    def remove(self, file, expect=0):
        self.skein("rm", self.run, "--cluster", file, expect=expect)

    def listed(self):
        return {
            row["run"]: row["state"] for row in self.skein("runs", "--json", "--cluster", self.own).json()
        }


@pytest.mark.parametrize("has_new_disk", [False, True])
def test_hosts_that_were_lent_one_after_the_other_bring_their_result_back(skein, local_cluster, has_new_disk):
    cluster = local_cluster(3)
    lab = Lender(skein, cluster, 0, 1, 2)
    lab.up(lab.own, 0, 2)
    lab.up(lab.lent, 1)
    lab.remove(lab.own)
    lab.up(lab.own, 0)
    lab.up(lab.lent, 1, 2)
    skein("cluster", "down", lab.lent)
    if has_new_disk:
        shutil.rmtree(cluster.folder / "h2/store")
    lab.up(lab.own, 0, 1, 2)
    assert lab.listed() == {lab.run: "saved"}


def test_a_returning_host_removes_nothing_from_its_former_peers_new_disks(skein, local_cluster):
    cluster = local_cluster(3)
    lab = Lender(skein, cluster, 0, 1, 2)
    lab.up(lab.own, 0)
    lab.up(lab.lent, 1, 2)
    lab.remove(lab.lent)
    skein("cluster", "down", lab.lent)
    shutil.rmtree(cluster.folder / "h1/store")
    lab.up(lab.own, 1)
    lab.up(lab.own, 1, 2)
    assert lab.listed() == {lab.run: "saved"}


def test_a_run_stays_removed_though_every_host_was_replaced_while_one_was_out(skein, local_cluster):
    lab = Lender(skein, local_cluster(3), 0, 1)
    lab.up(lab.own, 0)
    lab.up(lab.own, 2)
    lab.remove(lab.own)
    lab.up(lab.own, 1, 2)
    assert lab.listed() == {}


def test_a_host_that_handed_nothing_over_keeps_its_result_from_strangers(skein, local_cluster):
    cluster = local_cluster(3)
    lab = Lender(skein, cluster, 0, 1)
    skein("cluster", "down", lab.own)
    lab.up(lab.lent, 0)
    lab.up(lab.lent, 2)
    lab.remove(lab.lent)
    lab.up(lab.lent, 1, 2)
    skein("fetch", lab.run, "--out", "fetched", "--cluster", lab.lent)


def test_a_joining_hosts_removal_excuses_no_missing_result(skein, local_cluster):
    cluster = local_cluster(3)
    lab = Lender(skein, cluster, 0, 1, 2)
    lab.up(lab.own, 0, 2)
    lab.up(lab.lent, 1)
    lab.remove(lab.lent)
    skein("cluster", "down", lab.lent)
    cluster.down()
    shutil.rmtree(cluster.folder / "h2/store")
    assert "no host has the saved runs" in lab.up(lab.own, 1, 2, expect=INCOMPLETE).stderr


@pytest.mark.parametrize("before", [1, 3])
def test_rm_applies_to_a_host_that_the_others_have_yet_to_hear_of(skein, local_cluster, before):
    cluster = local_cluster(before + 1)
    lab = Lender(skein, cluster, *range(before))
    skein("cluster", "up", lab.write(lab.own, *range(before + 1)), "--here", f"h{before}")
    wait_until(lambda: [*cluster.folder.glob(f"h{before}/store/runs/*/revision-*")], "a copy")
    lab.remove(lab.own)
    cluster.up()
    assert lab.listed() == {}


def test_a_removal_is_not_taken_for_an_earlier_one_that_was_withdrawn(skein, local_cluster):
    cluster = local_cluster(3)
    lab = Lender(skein, cluster, 0, 1, 2)
    lab.up(lab.own, 0)
    lab.up(lab.lent, 1, 2)
    lab.remove(lab.lent)
    skein("cluster", "down", lab.lent)
    lab.up(lab.own, 1, 2)
    kill(cluster.pid("h2"))
    lab.remove(lab.own, INCOMPLETE)
    cluster.up()
    assert lab.listed() == {}


@pytest.mark.parametrize("is_hidden", [False, True])
def test_the_halves_of_a_copied_folder_are_two_clusters(skein, local_cluster, is_hidden):
    cluster = local_cluster(3)
    run = skein.run(scenario(duration="100 ms"), "--offline", *cluster.options).summary["run"]
    cluster.down()
    second = shutil.copytree(cluster.folder, skein.folder / "second") / cluster.file.name
    head, *hosts = cluster.file.read_text().split("[[hosts]]")
    cluster.file.write_text("[[hosts]]".join([head, *hosts[:2]]))
    second.write_text("[[hosts]]".join([head, hosts[2]]))
    skein("cluster", "up", second)
    skein("rm", run, "--cluster", second)
    hidden = second.rename(second.with_name("hidden")) if is_hidden else second
    cluster.up()
    skein("fetch", run, "--out", "fetched", *cluster.options)
    hidden.rename(second)
    assert run not in skein("runs", "--cluster", second).stdout
    skein("cluster", "down", second)


def test_a_host_must_leave_one_cluster_before_it_joins_another(skein, local_cluster):
    cluster = local_cluster(3)
    head, *hosts = cluster.file.read_text().split("[[hosts]]")
    second = cluster.file.with_name("second.toml")

    def split_at(host):
        cluster.file.write_text("[[hosts]]".join([head, *hosts[:host]]))
        second.write_text("[[hosts]]".join([head, *hosts[host:]]))

    split_at(1)
    cluster.up()
    skein("cluster", "up", second)
    pids = {cluster.pid(name) for name in cluster.names}
    split_at(2)
    assert "second.toml" in skein("cluster", "up", cluster.file, expect=BAD_INPUT).stderr
    assert pids <= set(skein.processes())
    skein("cluster", "up", second)
    cluster.up()


def test_a_piece_of_a_saved_run_does_not_pass_for_its_result(skein):
    estate = Estate(skein, 1).edit(**STAYING)
    estate.up()
    estate.save_a_run()
    estate.down()
    # As in a backup from before the run's end.
    for later in "runs/*/revision-*", "runs/*/part-*", "attended/*":
        for file in estate.files_on("m0", f"a/store/{later}"):
            file.unlink()
    for _ in range(2):
        assert f"no host has the saved runs {estate.saved[0].summary['run']}" in estate.up(INCOMPLETE).stderr
