"""An edit of the cluster file takes effect or is refused, and leaves no host or result behind."""

import shutil

import pytest
from support.cluster import claim_port
from support.estate import Estate, Place
from support.processes import kill
from support.program import BAD_INPUT, INCOMPLETE, PROGRAM
from support.scenario import endpoint, scenario


def with_a_saved_run(skein, machines, **places):
    estate = Estate(skein, machines).edit(**places)
    estate.up()
    estate.save_a_run()
    return estate


@pytest.mark.parametrize(
    "place",
    [Place("m1"), Place("m0", 7500), Place("m0", listens_there_only=True)],
    ids=["address", "port", "listen"],
)
def test_a_host_goes_where_the_file_says_with_its_results(skein, place):
    estate = with_a_saved_run(skein, 2, a=Place("m0"))
    estate.edit(a=place).up()
    assert estate.listening() == {place}
    estate.assert_nothing_is_lost()


def test_down_stops_hosts_at_places_that_the_file_no_longer_has(skein):
    estate = with_a_saved_run(skein, 2, a=Place("m0"), b=Place("m1"))
    estate.edit(a=Place("m0", 7500)).down()
    assert not estate.listening()


def test_a_machine_that_is_replaced_while_it_is_down_is_missed(skein):
    estate = with_a_saved_run(skein, 2, a=Place("m0"))
    estate.down()
    for _ in range(2):
        assert estate.saved[0].summary["run"] in estate.edit(a=Place("m1")).up(INCOMPLETE).stderr
    for machine in "m0", "m1":
        estate.edit(a=Place(machine)).up()
    estate.assert_nothing_is_lost()


def test_hosts_that_ssh_does_not_reach_are_all_named_and_left_running(skein):
    hosts = {"a": Place("m0"), "b": Place("m1")}
    estate = with_a_saved_run(skein, 3, **hosts)
    for machine in "m0", "m1":
        (skein.folder / machine / "ssh-down").touch()
    told = estate.edit(**hosts, c=Place("m2")).up(INCOMPLETE).stderr
    assert "could not start a" in told and "could not start b" in told
    assert len(estate.listening()) == 3


def test_a_login_that_is_dropped_is_tried_again(skein):
    estate = Estate(skein, 1).edit(a=Place("m0"))
    (skein.folder / "m0/ssh-down").touch()
    estate.ssh.write_text(estate.ssh.read_text().replace("exit 255", "{ rm m0/ssh-down; exit 255; }"))
    estate.up()


def test_a_login_that_hangs_is_given_up(skein):
    estate = Estate(skein, 1).edit(a=Place("m0"))
    estate.ssh.write_text("#!/bin/sh\nexec sleep infinity\n")
    skein.prefix = [*skein.prefix, "faketime", "-m", "-f", "+0 x10"]  # Its minute passes in 6 s.
    assert "could not start a" in estate.up(INCOMPLETE).stderr


def test_a_host_starts_over_ssh_on_a_full_disk(skein):
    estate = Estate(skein, 1).edit(a=Place("m0"))
    estate.network.shell("mkdir m0/.local; mount -t tmpfs -o size=16m small m0/.local")
    estate.up()
    estate.save_a_run()
    estate.down()
    estate.network.shell("cat /dev/zero > m0/.local/ballast", 1)
    estate.up()
    skein("rm", "last", *estate.options)


def test_a_host_that_was_only_ever_started_by_hand_gets_no_empty_twin(skein):
    estate = Estate(skein, 1).edit(a=Place("m0"))
    shutil.copytree(estate.file.parent, skein.folder / "copy")
    by_hand = [*estate.network.on("m0"), PROGRAM, "cluster", "up", "copy/cluster.toml", "--here", "a"]
    skein.spawn(by_hand, "up").wait(0)
    kill(int((skein.folder / "copy/a.pid").read_text()))
    assert "a has its runs in" in estate.up(1).stderr


@pytest.mark.parametrize("is_down", [False, True], ids=["up", "down"])
def test_an_edit_of_data_is_refused_until_the_folder_has_moved(skein, local_cluster, is_down):
    cluster = local_cluster(1)
    skein.run(scenario(duration="100 ms"), "--offline", *cluster.options)
    if is_down:
        cluster.down()
    cluster.file.write_text(cluster.file.read_text().replace('data = "h0"', 'data = "larger"'))
    assert "h0 has its runs in" in skein("cluster", "up", cluster.file, expect=BAD_INPUT).stderr
    cluster.down()
    (cluster.folder / "h0").rename(cluster.folder / "larger")
    cluster.up()
    skein("fetch", "last", "--out", "fetched", *cluster.options)

    cluster.down()
    cluster.file.unlink()
    shutil.rmtree(cluster.folder / "cluster.keys")
    skein("cluster", "init", cluster.file, f"127.0.0.1:{cluster.ports['h0']}")
    assert "h0 has its runs in" in skein("cluster", "up", cluster.file, expect=BAD_INPUT).stderr


def test_a_second_cluster_in_one_folder_does_not_get_the_first_ones_runs(skein, local_cluster):
    cluster = local_cluster(1)
    skein.run(scenario(duration="100 ms"), "--offline", *cluster.options)
    cluster.down()
    second = cluster.folder / "second.toml"
    skein("cluster", "init", second, f"127.0.0.1:{claim_port()}")
    assert "another cluster" in skein("cluster", "up", second, expect=BAD_INPUT).stderr
    shutil.rmtree(cluster.folder / "cluster.keys")
    skein("cluster", "up", second)
    skein("fetch", "last", "--out", "fetched", "--cluster", second)


def test_down_stops_the_other_hosts_though_one_has_other_keys(skein, local_cluster):
    cluster = local_cluster(2)
    first = cluster.pid("h0")
    kill(cluster.pid("h1"))
    skein("cluster", "init", "other/lab.toml", f"h1=127.0.0.1:{cluster.ports['h1']}")
    skein("cluster", "up", "other/lab.toml")
    assert "h1 may still be running" in skein("cluster", "down", cluster.file, expect=INCOMPLETE).stderr
    assert first not in skein.processes()


def test_two_commands_may_send_the_file_at_once(skein):
    """Each `tar -x` waits until the other has ended too."""
    estate = Estate(skein, 1).edit(a=Place("m0"))
    tar = skein.folder / "tar"
    tar.write_text(
        f'#!/bin/sh -e\n{shutil.which("tar")} "$@"\n[ $1 = -x ] || exit 0\n'
        "touch unpacked.$$; until [ $(ls unpacked.* | wc -l) -ge 2 ]; do sleep 0.05; done\n"
    )
    tar.chmod(0o755)
    skein.environment["PATH"] = f"{skein.folder}:{skein.environment['PATH']}"
    up = ("cluster", "up", estate.file, "--ssh", estate.ssh, "--skein", PROGRAM)
    for command in [skein.start(*up) for _ in range(2)]:
        command.wait(0)


def test_a_removed_run_stays_removed_when_its_host_moves_back(skein):
    estate = with_a_saved_run(skein, 2, a=Place("m0"))
    estate.edit(a=Place("m1")).up()
    skein("rm", "last", *estate.options)
    estate.edit(a=Place("m0")).up()
    assert skein("runs", "--json", *estate.options).json() == []


def test_hosts_trade_ports_only_by_way_of_down(skein):
    estate = with_a_saved_run(skein, 1, a=Place("m0", 7401), b=Place("m0", 7402))
    before = estate.listening()
    assert (
        "`skein cluster down` first"
        in estate.edit(a=Place("m0", 7402), b=Place("m0", 7403)).up(BAD_INPUT).stderr
    )
    assert estate.listening() == before
    estate.down()
    estate.up()
    estate.assert_nothing_is_lost()


@pytest.mark.parametrize("has_crashed", [False, True])
def test_up_names_saved_runs_for_as_long_as_no_disk_has_them(skein, has_crashed):
    estate = Estate(skein, 1).edit(a=Place("m0"))
    estate.up()
    estate.save_a_run()
    if not has_crashed:
        estate.down()
    estate.lose_disk("m0")
    for _ in range(2):
        assert estate.saved[0].summary["run"] in estate.up(INCOMPLETE).stderr
    (skein.folder / "lab/cluster.keys/cluster.toml.hosts").unlink()
    estate.up()


@pytest.mark.slow
def test_a_host_with_a_full_disk_takes_each_changed_file(skein):
    places = {name: Place(f"m{at}") for at, name in enumerate("abcde")}
    estate = Estate(skein, 5).edit(**places)
    estate.network.shell("mkdir m0/.local; mount -t tmpfs -o size=16m small m0/.local")
    estate.up()
    estate.save_a_run()
    for name in "ed":
        estate.network.shell("cat /dev/zero >> m0/.local/ballast", 1)
        del places[name]
        told = estate.edit(**places).up(None).stderr
        assert "another cluster file" not in told and "could not start" not in told
        assert estate.listening() == set(places.values())
    estate.assert_nothing_is_lost()


@pytest.mark.alone
@pytest.mark.slow
def test_a_host_that_was_dropped_out_of_reach_gives_no_earlier_run_as_the_last(skein):
    estate = Estate(skein, 2).edit(a=Place("m0"), b=Place("m1"))
    estate.up()
    estate.save_a_run()
    old = shutil.copy(estate.file, estate.file.with_name("old.toml"))
    estate.network.cut(["m1"], ["m0", "client"])
    estate.edit(a=Place("m0")).up()
    estate.save_a_run()
    estate.network.heal()
    estate.crash("m0")
    told = skein("fetch", "last", "--out", "fetched", "--cluster", old, expect=INCOMPLETE)
    assert "gone on without b" in told.stderr
    skein("fetch", estate.saved[0].summary["run"], "--out", "fetched", "--cluster", old)

    estate.file = old
    estate.up()
    estate.crash("m0")
    assert (
        estate.saved[1].summary["run"] in skein("fetch", "last", "--out", "fetched", "--cluster", old).stdout
    )


@pytest.mark.slow
def test_a_results_second_machine_stays_until_the_new_one_has_room(skein):
    together = {name: Place("m0", 7420 + at) for at, name in enumerate("abc")}
    estate = Estate(skein, 3).edit(**together, d=Place("m1"))
    estate.network.shell("mkdir m2/.local; mount -t tmpfs -o size=8m small m2/.local")
    estate.up()
    app = {"name": "w", "on": "london", "command": "head -c 10M /dev/urandom > $SKEIN_OUT/large"}
    settings = scenario(duration="600 s", endpoints=[endpoint("london")], apps=[app], end_with=["w"])
    skein.run(settings, "--hosts", 1, *estate.options)
    assert "no room" in estate.edit(**together, d=Place("m2")).up(INCOMPLETE).stderr
    assert Place("m1") in estate.listening()
    estate.network.shell("mount -o remount,size=64m m2/.local")
    estate.up()
    assert skein("runs", "--json", *estate.options).json()[0]["state"] == "saved"
