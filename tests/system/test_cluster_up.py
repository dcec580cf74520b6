"""`cluster up` and `down`."""

import shutil

from promises.result import file_digests
from support.network import Network
from support.processes import kill
from support.program import FINISHED, PROGRAM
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


def test_one_command_makes_and_starts_a_cluster_on_this_machine(skein):
    for _ in range(2):
        assert "3 hosts are up" in skein("cluster", "up", "--hosts", 3, "--dir", "lab").stdout
    assert len(skein.processes()) == 3
    assert "already has 3 hosts" in skein("cluster", "up", "--hosts", 2, "--dir", "lab", expect=2).stderr
    assert len(skein.run(scenario(duration="200 ms"), "--cluster", "lab/cluster.toml").hosts) == 3
    skein("cluster", "down", "lab/cluster.toml")
