"""A packet for a member of a LAN that is down should be refused, however it came by its address."""

import pytest
from marks import open_bug
from test_attach import ASK, configure, lab, pytestmark, wait_for_port  # noqa: F401
from test_devices import finish, on, send, start


def end_of_a_datagram(skein, run, address):
    send(skein, "v", (7, 7000), [address], 1)
    (row,) = (row for row in finish(skein, run).packets if row["dst_port"] == 7000)
    return row["detail"] or row["fate"]


@open_bug("delivered-to-nobody-on-a-lan")
def test_a_leased_address_behind_a_tap_that_is_down_is_refused(skein, lab):  # noqa: F811
    lab.attach("--tap", "leased")
    lab.machine(f"{configure('leased', 200)}; {ASK} 10.0.0.2; ip link set leased down")
    wait_for_port(skein, True)
    assert end_of_a_datagram(skein, lab.run, "10.16.0.200") == "eth0_down"


@open_bug("delivered-to-nobody-on-a-lan")
def test_a_machine_that_was_never_up_is_refused_beside_another_cable(skein, lab):  # noqa: F811
    lab.attach("--tap", "never-up")
    wait_for_port(skein, True)
    lab.attach("--netns", lab.container().pid)
    assert end_of_a_datagram(skein, lab.run, "10.16.0.100") == "eth0_down"


@open_bug("delivered-to-nobody-on-a-lan")
@pytest.mark.parametrize(
    "address, owner, heir",
    [
        ("10.16.0.2", "address del 10.16.0.2/24 dev eth0", "dev eth0; ip link set eth0 down"),
        ("fd00::10:2", "link set eth0 down", "dev lo"),
    ],
    ids=["heir_is_down", "only_on_lo"],
)
def test_an_address_whose_heir_cannot_be_reached_is_refused(skein, address, owner, heir):
    run = start(skein, {"a": {"devices": ["tv", "phone"]}}, hosts=1)
    on(skein, "tv", "ip", *owner.split())
    on(skein, "phone", "sh", "-ec", f"ip address add {address} {heir}")
    assert end_of_a_datagram(skein, run, address) == "eth0_down"
