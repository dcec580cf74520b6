"""`cluster up` and `down`."""

import re
import shutil

import pytest
from promises.result import file_digests
from support.network import Network
from support.processes import kill
from support.program import FINISHED, INCOMPLETE, PROGRAM
from support.scenario import scenario
from support.ssh import start_ssh_servers


def test_up_starts_only_what_is_missing_and_returns_once_it_is_restored(skein, local_cluster):
    cluster = local_cluster(3)
    result = skein.run(scenario(duration="500 ms"), *cluster.options)
    before = {name: cluster.pid(name) for name in cluster.names}
    kill(before["h2"])
    shutil.rmtree(cluster.folder / "h2")
    cluster.up()
    assert [cluster.pid(name) == before[name] for name in cluster.names] == [True, True, False]

    for name in ("h0", "h1"):
        kill(before[name])
    skein("fetch", result.summary["run"], "--out", "again", *cluster.options, expect=FINISHED)
    assert file_digests(skein.folder / "again") == file_digests(result.folder)
    cluster.down()
    assert not skein.processes()


def test_hosts_outlive_their_ssh_sessions_on_machines_that_share_a_home(skein):
    names = [f"h{index}" for index in range(6)]
    network = Network(skein, [*names, "client"])
    ssh = start_ssh_servers(skein, network, names)
    skein.prefix = network.on("client")
    skein("cluster", "init", "lab.toml", *map(network.address, names))
    for _ in range(5):
        skein("cluster", "down", "lab.toml")
        skein("cluster", "up", "lab.toml", "--ssh", ssh, "--skein", PROGRAM)

    ping = {"on": "london", "name": "ping", "command": "ping -c 1 new-york"}
    result = skein.run(scenario(duration="2 s", apps=[ping]), "--cluster", "lab.toml", "--hosts", 6)
    assert list(result.hosts) == names and " 1 received" in result.app_output("ping")
    skein("cluster", "down", "lab.toml")
    skein("status", "--cluster", "lab.toml", expect=1)


def assert_shows_no_key(command):
    shown = command.stdout + command.stderr
    assert "PRIVATE KEY" not in shown and not re.search(r"[A-Za-z0-9+/]{60}", shown)


def test_up_works_through_a_terminal_and_shows_no_key(skein):
    network = Network(skein, ["h0", "h1", "client"])
    # The server gives each terminal to the group `tty` if there is one, which it may not do here.
    network.shell(
        "mount -t devpts -o ptmxmode=666 none /dev/pts; mount --bind /dev/pts/ptmx /dev/ptmx; "
        "mount --bind /dev/null /etc/group"
    )
    ssh = start_ssh_servers(skein, network, ["h0", "h1"])
    skein.prefix = network.on("client")
    skein("cluster", "init", "lab.toml", *map(network.address, ["h0", "h1"]))
    up = ("cluster", "up", "lab.toml", "--ssh", ssh + " -tt", "--skein")
    for _ in "new files", "files that are there":
        assert_shows_no_key(skein(*up, PROGRAM))
        skein.run(scenario(duration="100 ms"), "--offline", "--cluster", "lab.toml", "--hosts", 2)
        skein("cluster", "down", "lab.toml")
    failed = skein(*up, "/no/such/skein", expect=(1, INCOMPLETE))
    assert "/no/such/skein: not found" in failed.stdout
    assert_shows_no_key(failed)


@pytest.mark.parametrize("does", ["cat", "cat >&2", "sed 's/^/unknown command: /'", "tr -d '\\n'", "sh -v"])
def test_a_remote_shell_that_repeats_its_input_shows_no_key(skein, does):
    network = Network(skein, ["h0", "client"])
    skein.prefix = network.on("client")
    skein("cluster", "init", "lab.toml", network.address("h0"))
    (skein.folder / "ssh").write_text(f"echo no entry >&2; {does}; exit 1")
    up = skein("cluster", "up", "lab.toml", "--ssh", "sh ssh", expect=(1, INCOMPLETE))
    assert "no entry" in up.stderr
    assert_shows_no_key(up)


def test_one_command_makes_and_starts_a_cluster_on_this_machine(skein):
    for _ in range(2):
        assert "3 hosts are up" in skein("cluster", "up", "--hosts", 3, "--dir", "lab").stdout
    assert len(skein.processes()) == 3
    assert "already has 3 hosts" in skein("cluster", "up", "--hosts", 2, "--dir", "lab", expect=2).stderr
    assert len(skein.run(scenario(duration="200 ms"), "--cluster", "lab/cluster.toml").hosts) == 3
    skein("cluster", "down", "lab/cluster.toml")


@pytest.mark.parametrize("file", ["lab.toml", "a\\tb.toml"])
def test_files_reach_a_host_whatever_tar_makes_of_their_names_and_its_environment(skein, file):
    network = Network(skein, ["h0"])
    skein.prefix = [*network.on("h0"), "env", "TAPE=backup", "TAR_OPTIONS=--exclude=*.pem"]
    (skein.folder / "backup").write_text("last night's")
    (skein.folder / "far").mkdir()
    (skein.folder / "ssh").write_text('shift; cd far && HOME=$PWD exec sh -c "$*"')
    skein("cluster", "init", file, network.address("h0"))
    skein("cluster", "up", file, "--ssh", "sh ssh", "--skein", PROGRAM)
    skein("cluster", "down", file)
    assert (skein.folder / "backup").read_text() == "last night's"
