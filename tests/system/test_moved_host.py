"""A host that is named in DNS may get a new address between runs, or have several."""

import time

import pytest
from support.scenario import scenario
from test_slow_surroundings import name_the_hosts

pytestmark = pytest.mark.faults


def test_the_first_run_after_a_move_finds_the_host(skein, machines):
    lab = machines(2)
    name_the_hosts(lab).write_text("0.05")
    lab.start()
    run = (scenario(duration="1 s"), *lab.options, "--sync", "exact", "--hosts", 2)
    skein.run(*run)
    time.sleep(6)  # The hosts have stopped calling each other, so none learns of the move beforehand.
    move = "ip addr flush dev eth0; ip addr add 10.200.0.3/24 dev eth0; ip route add default via 10.200.0.1"
    skein.spawn([*lab.network.on("h0"), "sh", "-ec", move], "move").wait(0)
    lab.network.shell("nft add rule ip faults between ip daddr 10.200.0.2 drop")
    (skein.folder / "h0-moved").touch()
    assert len(skein.run(*run).summary["hosts"]) == 2


def test_a_silent_address_does_not_hide_a_hosts_other_one(skein, machines):
    """The resolver puts the silent one first, since it is nearer to the client's own."""
    lab = machines(1)
    working, silent = lab.network.address("h0"), lab.network.address("client").rsplit(".", 1)[0] + ".3"
    (skein.folder / "hosts").write_text(f"{silent} node\n{working} node\n")
    (skein.folder / "host.conf").write_text("multi on\n")
    lab.network.shell(f"for file in hosts host.conf; do mount --bind {skein.folder}/$file /etc/$file; done")
    lab.file.write_text(lab.file.read_text().replace(working, "node"))
    lab.start()
    assert skein("runs", "--json", *lab.options).json() == []
