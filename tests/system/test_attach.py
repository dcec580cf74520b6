"""`skein attach`. The run and all that is attached to it are in namespaces of the test's own."""

import os
import re
import shlex
import signal
import time
from pathlib import Path

import pytest
from support.program import BAD_INPUT, DEGRADED
from support.waiting import wait_until
from test_devices import (
    ASK,
    NEW_ADDRESS,
    PROBE,
    SERVE,
    ends_of_datagrams,
    finish,
    on,
    send,
    start,
    wait_until_forgotten,
)

pytestmark = pytest.mark.skipif(not os.access("/dev/net/tun", os.W_OK), reason="needs /dev/net/tun")

TCP, BURST = (f"{' '.join(PROBE)} {verb}" for verb in ("tcp", "burst"))
CALL_FROM_7000 = (
    "from socket import *; s = socket(type=SOCK_DGRAM); s.bind(('', 7000)); s.sendto(b'', ('10.0.0.2', 7))"
)


def configure(interface, place=100):
    return (
        f"ip link set {interface} up; ip address add 10.16.0.{place}/24 dev {interface};"
        "ip route add default via 10.16.0.1"
    )


def python(program):
    return shlex.join(["python3", "-Sc", program])


class Namespace:
    def __init__(self, skein, unshare):
        self.skein = skein
        self.holder = skein.spawn([*unshare, "sh", "-c", "ip link set lo up; echo; exec sleep 600"], "holder")
        wait_until(lambda: self.holder.stdout, "a namespace")
        self.pid = self.holder.process.pid
        self.prefix = ["nsenter", "-t", self.pid, "-U", "-n", "--preserve-credentials"]

    def __call__(self, script):
        return self.skein.spawn([*self.prefix, "sh", "-ec", script], "shell").wait(0).stdout.strip()


class Lab:
    def __init__(self, skein, nat=False, **settings):
        self.skein, self.cables = skein, []
        self.machine = Namespace(skein, ["unshare", "-Urn"])
        self.namespaces = [self.machine]
        skein.prefix = self.machine.prefix
        self.run = start(
            skein, {"a": {"queue": "1 s", "nat": nat}, "b": {}}, [{"on": "v", "command": SERVE}], **settings
        )

    def container(self):
        self.namespaces.append(Namespace(self.skein, [*self.machine.prefix, "unshare", "-n"]))
        return self.namespaces[-1]

    def attach(self, *options, to="a"):
        cable = self.skein.start("attach", to, *options)
        wait_until(lambda: cable.stdout or cable.status is not None, "the cable")
        assert cable.status is None, str(cable)
        self.cables.append(cable)
        return cable

    def wired(self, place=100, preparation=""):
        """A veth leaves checksums out and sends segments joined, as a card may receive them."""
        phone = self.container()
        self.machine(f"ip link add spare up type veth peer wire netns {phone.pid}; {preparation}")
        assert f"use 10.16.0.{place}/24" in self.attach("--interface", "spare").stdout
        phone(configure("wire", place))
        assert phone(f"{ASK} 10.0.0.2") == f"10.16.0.{place}"
        return phone

    def rows(self):
        result = finish(self.skein, self.run)
        for cable in self.cables:
            cable.wait(0)
        return [row for row in result.packets if row["from"] == "a"]


def detach(cable):
    cable.signal(signal.SIGINT)
    cable.wait(0)


@pytest.fixture
def lab(skein, request):
    lab = Lab(skein, **getattr(request, "param", {}))
    yield lab
    for each in lab.namespaces:
        each.holder.signal(signal.SIGKILL)
        each.holder.wait()


def test_attach_joins_a_namespace_a_tap_and_an_interface(skein, lab):
    container = lab.container()
    first = lab.attach("--netns", container.pid)
    assert container(f"{ASK} 10.0.0.2; {ASK} fd00::2").split() == ["10.16.0.100", "fd00::10:64"]
    lab.wired(101)(f"{TCP} 10.0.0.2")

    detach(first)
    assert "skein0" not in container("ip link")
    lab.attach("--tap", "tap7")
    assert lab.machine(f"{configure('tap7')}; {ASK} 10.0.0.2") == "10.16.0.100"

    for options, cause in [
        (("--interface", "tap7"), "name a spare interface"),
        (("--interface", "none"), "there is no interface"),
        (("--tap", "tap7"), "--interface"),
        (("--netns", skein.folder / "none"), "cannot enter"),
        ((), "say what to attach"),
    ]:
        assert cause in skein("attach", "a", *options, expect=BAD_INPUT).stderr
    assert "no endpoint" in skein("attach", "z", "--tap", "tap8", expect=BAD_INPUT).stderr
    assert sum(row["bytes"] for row in lab.rows()) > 1_000_000


def with_own_network(lab, ipv4="10.88.0.7/16", ipv6="fd00:88::7/64"):
    """As Podman makes one, with default routes. Nobody is on that network."""
    container = lab.container()
    container(
        f"ip link add eth0 up type veth peer far; ip link set far up; ip link set eth0 arp off;"
        f"ip address add {ipv4} dev eth0; ip address add {ipv6} dev eth0 nodad;"
        "ip route add default dev eth0; ip -6 route add default dev eth0"
    )
    return container


def datagram_to(address, port=9, preparation=""):
    family = "AF_INET6" if ":" in address else "AF_INET"
    return python(
        f"from socket import *; s = socket({family}, SOCK_DGRAM)\n{preparation}\n"
        f"s.sendto(b'', ('{address}', {port}))"
    )


def test_a_container_whose_own_network_has_the_runs_addresses_is_refused(skein, lab):
    for change, cause in [
        ("ip address add 10.0.0.7/24 dev eth0", "10.0.0.1 .* routes it by eth0"),
        ("ip address add 10.0.0.2/32 dev lo", "10.0.0.2 .* has it on lo"),
        ("ip address add fd00::2/80 dev eth0 nodad", "fd00::2 .* has it on eth0"),
        ("ip route add 10.0.0.0/8 dev eth0", "10.0.0.1 .* routes it by eth0"),
        ("ip route add 10.16.2.0/24 dev eth0", "10.16.2.1 .* routes it by eth0"),
        ("ip -6 route add default dev eth0 table 7; ip -6 rule add lookup 7", "fd00::1 .* routes it by eth0"),
    ]:
        container = with_own_network(lab)
        container(f"{change}; until ip -6 route show table local | grep -q fd00:88::7; do sleep 0.01; done")
        before = container("ip route; ip -6 route")
        assert re.search(cause, skein("attach", "a", "--netns", container.pid, expect=BAD_INPUT).stderr)
        assert container("ip route; ip -6 route") == before
    assert lab.rows() == []


def test_a_container_keeps_its_own_network_and_a_second_cable(lab):
    container = with_own_network(lab, ipv4="10.0.2.15/24")  # As slirp gives.
    before = container("ip route; ip -6 route")
    lab.attach("--netns", container.pid)
    lab.attach("--netns", container.pid, to="b")
    own = ["10.0.2.3", "10.0.2.15", "fd00:88::1", "10.16.0.100", "10.16.2.100", "fd00::10:264"]
    container(";".join(map(datagram_to, own)))
    container(datagram_to("10.0.0.2", preparation="s.setsockopt(SOL_SOCKET, SO_BINDTODEVICE, b'skein1')"))
    assert container(f"{ASK} 10.0.0.2; {ASK} fd00::2").split() == ["10.16.0.100", "fd00::10:64"]
    assert "eth0" in container("ip route get 10.0.2.3")
    lab.rows()
    assert container("ip route; ip -6 route") == before


def test_a_container_does_not_fall_back_on_its_own_network_while_its_cable_is_down(lab):
    container = with_own_network(lab)
    lab.attach("--netns", container.pid)
    container("ip link set skein0 down")
    for address in "10.0.0.2", "fd00::2":
        assert "No route to host" in container(f"{datagram_to(address)} 2>&1 || true")
    lab.rows()


@pytest.mark.parametrize(
    ("address", "change", "preparation"),
    [
        ("10.0.0.2", "ip route add 10.0.0.2 dev eth0", ""),
        ("10.16.1.2", "ip address add 10.16.1.2/32 dev lo", ""),
        ("fd00::2", "ip -6 route add default dev eth0 table 7; ip -6 rule add dport 9 lookup 7", ""),
        ("10.0.0.3", "true", "s.setsockopt(SOL_SOCKET, SO_BINDTODEVICE, b'eth0')"),
    ],
    ids=["route", "address", "rule", "socket"],
)
def test_a_packet_that_goes_round_the_cable_makes_the_run_degraded(skein, lab, address, change, preparation):
    container = with_own_network(lab)
    cable = lab.attach("--netns", container.pid)
    container(f"{change}; {datagram_to(address, preparation=preparation)}")
    skein("stop", expect=None)
    reasons = lab.run.result(DEGRADED).summary["reasons"]
    assert any(reason.startswith("`skein attach a` was cut off or bypassed") for reason in reasons)
    assert f"a packet for {address} left by" in cable.wait(1).stderr


def test_a_veth_whose_other_end_cannot_be_asked_for_its_mtu_is_refused(skein, lab):
    lab.machine(f"ip link add spare up type veth peer wire netns {lab.container().pid}")
    lab.machine("ip link add near up type veth peer far")
    skein.prefix = [*skein.prefix, "setpriv", "--bounding-set=-net_admin"]
    assert "CAP_NET_ADMIN" in skein("attach", "a", "--interface", "spare", expect=BAD_INPUT).stderr
    lab.attach("--interface", "near")
    lab.rows()


def outer_end_of(cable):
    """The command's child has the cable's outer end."""
    pid = cable.process.pid
    with open(f"/proc/{pid}/task/{pid}/children") as children:
        return int(children.read())


def while_paused(cable, action):
    child = outer_end_of(cable)
    os.kill(child, signal.SIGSTOP)
    try:
        action()
    finally:
        os.kill(child, signal.SIGCONT)


@pytest.mark.alone
def test_a_burst_that_the_link_can_carry_is_not_dropped(lab):
    container = lab.container()
    cable = lab.attach("--netns", container.pid)
    container(f"{BURST} 10.0.0.2 2000 100; {ASK} 10.0.0.2")  # This one waits for ARP.
    while_paused(cable, lambda: container(f"{BURST} 10.0.0.2 8000 100"))
    container(f"{ASK} 10.0.0.2")
    assert [row["fate"] for row in lab.rows() if row["dst_port"] == 9] == ["delivered"] * 10_000


@pytest.mark.alone
@pytest.mark.parametrize("kind", ["netns", "interface"])
def test_what_waits_in_the_cable_is_passed_on_as_it_is_pulled(lab, kind):
    if kind == "netns":
        sender = lab.container()
        lab.attach("--netns", sender.pid)
        sender(f"{ASK} 10.0.0.2")
    else:
        sender = lab.wired()
    cable = lab.cables.pop()

    def send_and_pull():
        sender(f"{BURST} 10.0.0.2 800 100")
        cable.signal(signal.SIGINT) if kind == "netns" else sender("ip link delete wire")

    while_paused(cable, send_and_pull)
    cable.wait(0 if kind == "netns" else 1)
    assert [row["fate"] for row in lab.rows() if row["dst_port"] == 9] == ["delivered"] * 800


@pytest.mark.alone
def test_what_waits_in_the_cable_outlasts_a_kill_of_the_command(lab):
    container = lab.container()
    lab.attach("--netns", container.pid)
    container(f"{ASK} 10.0.0.2")
    cable = lab.cables.pop()

    def send_and_kill():
        container(f"{BURST} 10.0.0.2 800 100")
        os.killpg(cable.process.pid, signal.SIGKILL)
        cable.wait()

    while_paused(cable, send_and_kill)
    wait_until(lambda: "skein0" not in container("ip link"), "the cable's end")
    assert [row["fate"] for row in lab.rows() if row["dst_port"] == 9] == ["delivered"] * 800


@pytest.mark.alone
def test_frames_flow_while_the_command_is_stopped(lab):
    container = lab.container()
    lab.attach("--netns", container.pid)
    container(f"{ASK} 10.0.0.2")
    cable = lab.cables.pop()
    os.killpg(cable.process.pid, signal.SIGSTOP)
    container(f"{BURST} 10.0.0.2 800 100")
    rows = lab.rows()
    os.killpg(cable.process.pid, signal.SIGCONT)
    assert sum(row["dst_port"] == 9 for row in rows) == 800
    cable.wait(0)


@pytest.mark.alone
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_cable_that_cannot_pass_on_what_waits_makes_the_run_degraded(skein, lab, number):
    container = lab.container()
    cable = lab.attach("--netns", container.pid)
    container(f"{ASK} 10.0.0.2")
    outer_end = outer_end_of(cable)
    os.kill(outer_end, number)
    try:
        skein("stop", expect=None)
        reasons = lab.run.result(DEGRADED).summary["reasons"]
    finally:
        if number == signal.SIGSTOP:
            os.kill(outer_end, signal.SIGCONT)
    assert any("`skein attach a` was cut off" in reason for reason in reasons)
    cable.wait()


@pytest.mark.parametrize("lab", [{"grace": "0 s"}], indirect=True)
def test_a_cable_is_emptied_even_with_no_grace(lab):
    lab.wired()(f"{BURST} 10.0.0.2 800 100")
    assert sum(row["dst_port"] == 9 for row in lab.rows()) == 800


@pytest.mark.alone
@pytest.mark.parametrize("lab", [{"grace": "0 s", "hosts": 1}], indirect=True)
def test_applications_do_not_run_on_while_a_cable_is_awaited(skein, lab):
    cable = lab.attach("--netns", lab.container().pid)
    ticks = skein.start("exec", "v", "--", "sh", "-c", "while date +%s.%N; do sleep 0.02; done")
    wait_until(lambda: ticks.stdout, "the application")

    def stop():
        skein("stop", expect=None)
        lab.run.result(DEGRADED)
        assert time.time() - float(ticks.wait().stdout.split()[-1]) > 1.5, "the cable's 2 s come afterwards"

    while_paused(cable, stop)
    cable.wait()


@pytest.mark.alone
def test_what_the_cable_has_no_room_for_has_rows(skein, lab):
    container = lab.container()
    container("echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6")
    cable = lab.attach("--netns", container.pid)
    container(f"{ASK} 10.0.0.2")
    while_paused(cable, lambda: container(f"{BURST} 10.0.0.2 40000 20"))
    wait_until(lambda: int(container("awk '/skein0/ { print $11 }' /proc/net/dev")) > 32_767, "the backlog")
    container(f"{ASK} 10.0.0.2")
    skein("stop", expect=None)
    rows = [row for row in lab.run.result(DEGRADED).packets if row["from"] == "a" and row["dst_port"] != 9000]
    assert len(rows) == pytest.approx(40_005, abs=5), "a few of the container's own frames may be lost too"
    assert {row["detail"] for row in rows if row["fate"] != "delivered"} == {"emulator"}


def overflow_with_joined_pairs(lab, phone, size=20):
    """Returns how many segments were sent."""
    sends = min(int(Path("/proc/sys/net/core/rmem_max").read_text()), 64 << 20) // 200
    pairs = f"""
import socket
own = socket.socket(type=socket.SOCK_DGRAM)
own.setsockopt(socket.SOL_UDP, 103, 10)  # UDP_SEGMENT
for _ in range({sends}):
    own.sendto(bytes({size}), ("10.0.0.99", 9))
"""
    while_paused(lab.cables[0], lambda: phone(python(pairs)))
    wait_until(lambda: lab.machine("awk 'NR > 1 { print $7 }' /proc/net/packet") == "0", "an empty socket")
    return size // 10 * sends


@pytest.mark.alone
@pytest.mark.slow
@pytest.mark.parametrize("queue", ["", "ingress", "clsact"])
def test_each_segment_that_the_cable_has_no_room_for_has_a_row(skein, lab, queue):
    sent = overflow_with_joined_pairs(lab, lab.wired(preparation=queue and f"tc qdisc add dev spare {queue}"))
    skein("stop", expect=None)
    assert sent <= len(lab.run.result(DEGRADED).packets) < sent + 200, "the phone sends a few of its own"
    lab.cables[0].wait()
    assert lab.machine("tc qdisc show dev spare ingress").split()[1:2] == queue.split()
    assert not lab.machine("tc filter show dev spare ingress")


@pytest.mark.alone
@pytest.mark.slow
def test_what_is_sent_to_a_wire_is_not_counted_as_lost_from_it(skein, lab):
    filters = (f"tc filter add dev spare {side} u32 match u32 0 0" for side in ("ingress", "egress"))
    phone = lab.wired(preparation=f"tc qdisc add dev spare clsact; {';'.join(filters)}")
    on(skein, "a", "sh", "-ec", f"{BURST} 10.16.0.100 2000 20; ping -c 1 -W 30 10.16.0.100")
    sent = overflow_with_joined_pairs(lab, phone, size=10)
    skein("stop", expect=None)
    assert sent <= len(lab.run.result(DEGRADED).packets) < sent + 200, "the phone sends a few of its own"
    lab.cables[0].wait()


@pytest.mark.parametrize("checksums", ["udpcsum", "noudpcsum"])
def test_large_sends_inside_a_tunnel_are_cut_as_a_card_would(skein, lab, checksums):
    def tunnel(remote, over, number):
        return (
            f"ip link add vx up type vxlan id 5 remote {remote} dstport 4789 dev {over} {checksums};"
            f"ip address add 192.168.5.{number}/24 dev vx; ip address add fd05::{number}/64 dev vx nodad"
        )

    def segments(name):
        return (
            f"awk '/^Tcp:/ {{ if (at) print $at; for (i = 1; i <= NF; i++) if ($i == \"{name}\") at = i }}'"
        )

    phone = lab.wired()
    on(skein, "v", "sh", "-ec", tunnel("10.16.0.100", "eth0", 2))
    phone(f"{tunnel('10.0.0.2', 'wire', 1)}; {TCP} 192.168.5.2; {TCP} fd05::2")
    sent = int(phone(f"{segments('OutSegs')} /proc/net/snmp"))
    phone(f"{ASK} 10.0.0.2")
    assert on(skein, "v", "sh", "-c", f"{segments('InErrs')} /proc/net/snmp") == "0"
    assert sum(row["dst_port"] == 4789 for row in lab.rows()) >= sent
    assert int(phone(f"{segments('RetransSegs')} /proc/net/snmp")) < sent / 10


def test_a_frame_keeps_its_vlan_tag(lab):
    frames = """
import socket
own = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
own.bind(("wire", 0))
for port, tag in ("0007", ""), ("0008", "81000007"), ("0008", "88a80007"):
    udp = "6000000000081140" + "fd00" + "0" * 20 + "00100064" + "fd" + "0" * 29 + "2" + port * 2 + "00080000"
    own.send(bytes.fromhex("02000a100001" + own.getsockname()[4].hex() + tag + "86dd" + udp))
"""
    lab.wired()(f"{python(frames)}; {ASK} 10.0.0.2")
    assert [row["dst_port"] for row in lab.rows() if row["dst_port"] in (7, 8)] == [7]


def test_an_interface_may_go_down_and_up_but_not_away(lab):
    phone = lab.wired()
    lab.machine("ip link set spare down; ip link set spare up")
    assert phone(f"{ASK} 10.0.0.2") == "10.16.0.100"
    lab.machine("ip link delete spare")
    assert "lost spare" in lab.cables.pop().wait(1).stderr
    lab.rows()


@pytest.mark.parametrize("changes", [("down", "up"), ("mtu 1200", "mtu 1500")])
def test_a_container_gets_its_addresses_and_routes_back(lab, changes):
    container = lab.container()
    lab.attach("--netns", container.pid)
    container(";".join(f"ip link set skein0 {change}" for change in changes))
    wait_until(lambda: container("ip route; ip -6 route").count("default") == 2, "the routes")
    assert container(f"{ASK} 10.0.0.2; {ASK} fd00::2").split() == ["10.16.0.100", "fd00::10:64"]
    lab.rows()


def wait_for_port(skein, is_down):
    wait_until(lambda: ("NOARP" in on(skein, "a", "ip", "link", "show", "lan.100")) == is_down, "the news")


@pytest.mark.parametrize("lab", [{}, {"nat": True}], indirect=True, ids=["routed", "nat"])
@pytest.mark.parametrize("interface", ["skein0", "wire"])
def test_what_an_attached_interface_is_down_for_is_not_delivered(skein, lab, interface):
    machine = lab.container()
    if interface == "wire":
        lab.machine(f"ip link add spare up type veth peer wire netns {machine.pid}")
        lab.attach("--interface", "spare")
        machine(configure("wire"))
    else:
        lab.attach("--netns", machine.pid)
    address = machine(f"{python(CALL_FROM_7000)}; {ASK} 10.0.0.2")
    for state in "down", "up":
        machine(f"ip link set {interface} {state}")
        wait_for_port(skein, state == "down")
        send(skein, "v", (7, 7000), [address], 1)
    ends = [row["detail"] or row["fate"] for row in finish(skein, lab.run).packets if row["dst_port"] == 7000]
    assert ends == ["eth0_down", "delivered"]


def test_a_proxy_gets_what_an_attached_interface_is_down_for(skein, lab):
    lab.attach("--tap", "never-up")
    wait_for_port(skein, True)
    on(skein, "a", "ip", "route", "add", "local", "10.16.0.100", "dev", "lo")
    script = (
        "from socket import *; s = socket(type=SOCK_DGRAM); s.bind(('10.16.0.100', 7)); print(); s.recv(9)"
    )
    proxy = skein.start("exec", "a", "--", "python3", "-uSc", script)
    wait_until(lambda: proxy.stdout, "the proxy")
    send(skein, "v", (7, 7), ["10.16.0.100"], 1)
    proxy.wait(0)
    lab.rows()


def test_an_attached_machine_may_take_over_the_address_of_one_that_is_down(skein, lab):
    lab.attach("--tap", "never-up")
    wait_for_port(skein, True)
    lab.attach("--tap", "heir")
    assert lab.machine(f"{configure('heir', 100)}; {ASK} 10.0.0.2") == "10.16.0.100"
    lab.rows()


def test_a_machine_that_only_listens_is_found_on_another_cable(skein, lab):
    lab.attach("--tap", "never-up")
    wait_for_port(skein, True)
    lab.attach("--tap", "heir")
    lab.machine(configure("heir", 100))
    on(skein, "v", "ping", "-c", 1, "-W", 30, "10.16.0.100")
    lab.rows()


@pytest.mark.parametrize("has_answered", [True, False])
def test_a_leased_address_behind_a_tap_that_is_down_is_refused(skein, lab, has_answered):
    lab.attach("--tap", "leased")
    lab.machine(f"{configure('leased', 200)}; {f'{ASK} 10.0.0.2;' * has_answered} ip link set leased down")
    wait_for_port(skein, True)
    send(skein, "v", (7, 7000), ["10.16.0.200"], 1)
    assert ends_of_datagrams(skein, lab.run) == ["eth0_down"]


def test_a_machine_that_was_never_up_is_refused_beside_another_cable(skein, lab):
    lab.attach("--tap", "never-up")
    wait_for_port(skein, True)
    lab.attach("--netns", lab.container().pid)
    send(skein, "v", (7, 7000), ["10.16.0.100", "10.16.0.101"], 1)
    on(skein, "v", "ping", "-c", 1, "-W", 30, "10.16.0.101")
    assert ends_of_datagrams(skein, lab.run) == ["eth0_down", "delivered"]


@pytest.mark.parametrize("lab", [{}, {"nat": True}], indirect=True, ids=["routed", "nat"])
def test_nothing_is_delivered_to_a_machine_that_has_left(skein, lab):
    container = lab.container()
    cable = lab.attach("--netns", container.pid)
    address = container(f"{python(CALL_FROM_7000)}; {ASK} 10.0.0.2")
    detach(cable)
    wait_until(lambda: "lan.100" not in on(skein, "a", "ip", "link"), "the cable's end")
    send(skein, "v", (7, 7000), [address], 1)
    assert ends_of_datagrams(skein, lab.run) == ["no_route"]


@pytest.mark.alone
@pytest.mark.parametrize("lab", [{"nat": True}], indirect=True)
@pytest.mark.parametrize(
    "address, where, change",
    [
        ("10.16.0.200", "a", "ip route add 10.16.0.200 via 10.16.0.77"),
        ("10.16.0.200", "a", "ip route add blackhole 10.16.0.192/26"),
        ("192.168.5.2", "a", "ip route add blackhole 192.168.5.2"),
        ("10.16.0.200", "machine", "ip address flush dev leased"),
    ],
    ids=["diverted", "blackhole", "own_prefix", "given_up"],
)
def test_what_a_nat_passes_to_nobody_is_lost_while_every_cable_is_up(skein, lab, address, where, change):
    lab.attach("--tap", "leased")
    on(skein, "a", *"ip route add 192.168.5.0/24 dev lan".split())
    lab.machine(
        f"""ip link set leased up; ip address add {address}/24 dev leased
        ip route add default via 10.16.0.1 dev leased onlink; {python(CALL_FROM_7000)}; {ASK} 10.0.0.2"""
    )
    send(skein, "v", (7, 7000), ["10.0.0.1"], 1)
    if where == "a":
        on(skein, "a", *change.split())
    else:
        lab.machine(change)
        on(skein, "a", *"ip neighbour flush dev lan".split())
        time.sleep(1.1)  # skein asks the endpoint about a neighbour once a second.
    send(skein, "v", (7, 7000), ["10.0.0.1"], 1)
    assert ends_of_datagrams(skein, lab.run) == ["delivered", "no_route"]


def test_a_container_learns_its_routers_new_hardware_address(skein, lab):
    container = lab.container()
    lab.attach("--netns", container.pid)
    container(f"{ASK} 10.0.0.2; {ASK} fd00::2")
    on(skein, "a", "ip", "link", "set", "lan", "address", NEW_ADDRESS)
    routers = "ip neighbour show 10.16.0.1; ip neighbour show fd00::10:1"
    wait_until(lambda: container(routers).count(NEW_ADDRESS) == 2, "the news")
    lab.rows()


def test_the_endpoint_learns_a_containers_new_hardware_address(skein, lab):
    container = lab.container()
    lab.attach("--netns", container.pid)
    pings = "ping -c 1 -W 30 10.16.0.100; ping -c 1 -W 30 fd00::10:64"
    on(skein, "v", "sh", "-ec", pings)
    container(f"ip link set skein0 address {NEW_ADDRESS}")
    wait_until_forgotten(skein, "a", 100)
    on(skein, "v", "sh", "-ec", pings)
    lab.rows()


def test_a_sender_learns_the_mtu_of_an_attached_wire(skein, lab):
    lab.wired()("ip link set wire mtu 1400")
    lab.machine("ip link set spare mtu 1400")
    wait_until(lambda: "mtu 1400" in on(skein, "a", "ip", "link", "show", "lan"), "the LAN's MTU")
    assert "mtu = 1400" in on(skein, "v", "sh", "-c", "ping -c 1 -W 60 -M do -s 1450 10.16.0.100; true")
    on(skein, "v", "ping", "-c", 1, "-W", 60, "-s", 1450, "10.16.0.100")
    assert {row["fate"] for row in lab.rows()} == {"delivered"}


@pytest.mark.parametrize("is_known", [True, False])
def test_what_is_too_long_for_a_wire_with_less_than_ipv6_needs_is_refused(skein, lab, is_known):
    lab.wired()
    lab.machine("ip link set spare mtu 1200")
    wait_until(lambda: "mtu 1280" in on(skein, "a", "ip", "link", "show", "lan"), "the LAN's MTU")
    if not is_known:
        on(skein, "a", "ip", "neighbour", "flush", "dev", "lan")
    for size in 1230, 1172:
        send(skein, "v", (7, 7000), ["10.16.0.100"], size)
    on(skein, "v", "ping", "-c", 1, "-W", 60, "10.16.0.100")
    assert ends_of_datagrams(skein, lab.run) == ["eth0_mtu", "delivered"]


def test_a_sender_learns_the_mtu_of_an_attached_veths_other_end(skein, lab):
    lab.wired()("ip link set wire mtu 1300")
    wait_until(lambda: "mtu 1300" in on(skein, "a", "ip", "link", "show", "lan"), "the LAN's MTU")
    assert "mtu = 1300" in on(skein, "v", "sh", "-c", "ping -c 1 -W 60 -M do -s 1400 10.16.0.100; true")
    on(skein, "v", "ping", "-c", 1, "-W", 60, "-s", 1400, "10.16.0.100")
    assert {row["fate"] for row in lab.rows()} == {"delivered"}


def test_a_lan_that_a_cable_made_may_be_renamed(skein, lab):
    lab.attach("--tap", "never-up")
    on(skein, "a", "sh", "-ec", "ip link set lan down; ip link set lan name br0; ip link set br0 up")
    wait_for_port(skein, True)
    send(skein, "v", (7, 7000), ["10.16.0.200"], 1)
    assert ends_of_datagrams(skein, lab.run) == ["eth0_down"]


def test_a_sender_learns_the_mtu_of_an_attached_tap(skein, lab):
    lab.attach("--tap", "low")
    lab.machine(f"ip link set low mtu 1400; {configure('low')}; {ASK} 10.0.0.2")
    assert "mtu = 1400" in on(skein, "v", "sh", "-c", "ping -c 1 -W 60 -M do -s 1450 10.16.0.100; true")
    lab.rows()


@pytest.mark.alone
def test_what_is_sent_as_a_wire_is_unplugged_is_no_loss_of_skeins(skein, lab):
    broadcasts = """
import socket, time
own = socket.socket(type=socket.SOCK_DGRAM)
own.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
while own.sendto(b"?", ("10.16.0.255", 9)):
    time.sleep(0.0002)
"""
    phone = lab.wired()
    flood = skein.start("exec", "a", "--", "python3", "-Sc", broadcasts)
    wait_until(lambda: int(phone("awk '/wire/ { print $3 }' /proc/net/dev")) > 100, "the pings")
    phone("for _ in $(seq 30); do ip link set wire down; sleep 0.01; ip link set wire up; sleep 0.01; done")
    assert flood.status is None
    assert {row["fate"] for row in lab.rows()} == {"delivered"}


def test_a_tap_works_whatever_its_last_user_set(lab):
    as_a_virtual_machine = """
import fcntl, os, struct
tap = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tap, 0x400454CA, struct.pack("16sH22x", b"used", 0x5002))  # TUNSETIFF, with a virtio header
fcntl.ioctl(tap, 0x400454D8, struct.pack("i", 12))  # TUNSETVNETHDRSZ
fcntl.ioctl(tap, 0x400454D0, 7)  # TUNSETOFFLOAD: checksums and TCP's segments
"""
    lab.machine(f"ip tuntap add used mode tap; {python(as_a_virtual_machine)}")
    lab.attach("--tap", "used")
    lab.machine(f"{configure('used')}; {TCP} 10.0.0.2")
    assert sum(row["bytes"] for row in lab.rows()) > 1_000_000


def test_a_container_may_come_again_and_move_to_another_endpoint(skein, lab):
    container = lab.container()
    addresses = set()
    for is_last in False, True:
        first = lab.attach("--netns", container.pid)
        addresses.add(container("ip -brief link show skein0").split()[2])
        on(skein, "v", "sh", "-ec", "ping -c 1 -W 60 10.16.0.100; ping -c 1 -W 60 fd00::10:64")
        if is_last:
            lab.attach("--netns", container.pid, to="b")
        detach(first)
    assert len(addresses) == 1
    assert container(f"{ASK} 10.0.0.2; {ASK} fd00::2").split() == ["10.16.2.100", "fd00::10:264"]
    lab.rows()
