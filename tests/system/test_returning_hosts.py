"""`cluster up` answers for the cluster's saved results, whatever the hosts' disks have been through."""

import shutil

import pytest
from support.estate import Estate, Place
from support.program import BAD_INPUT, INCOMPLETE, PROGRAM
from support.scenario import scenario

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
    kept, removed = estate.saved[0].summary["run"], estate.saved.pop().summary["run"]
    lent = shutil.copy(estate.edit(**LENT).file, estate.file.with_name("lent.toml"))
    stand_ins = {"b": Place("m3"), "c": Place("m3", 7500)} if coming_back == "for stand-ins" else {}
    estate.edit(**STAYING, **stand_ins).up()
    skein("rm", removed, *estate.options)
    skein("cluster", "up", lent, "--ssh", estate.ssh, "--skein", PROGRAM)
    skein("rm", kept, "--cluster", lent)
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
    assert removed not in skein("runs", *estate.options).stdout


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
