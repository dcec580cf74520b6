"""Devices on an endpoint's LAN, and notices for a server."""

import contextlib
import json
import os
import signal
import subprocess

import pytest
from support import link_probe
from support.offline import world
from support.program import BAD_INPUT, DEGRADED, FINISHED
from support.waiting import wait_until

PROBE = ("python3", "-S", link_probe.__file__)
SERVE = " ".join(PROBE) + " serve"
ASK = " ".join(PROBE) + " ask"


def start(skein, endpoints, apps=(), hosts=2, **more):
    """`a` is endpoint 0, and the server `v` is endpoint 1."""
    settings = world(duration="600 s", time={"dilation": 0}, record={}, host_timeout="60 s", apps=list(apps))
    settings |= more
    settings["endpoints"] = [
        {
            "name": name,
            **({"gateway": "g"} if name == "v" else {} if "satellite" in own else {"lat": 47, "lon": 7}),
            "host": f"h{at % hosts}",
            **own,
        }
        for at, (name, own) in enumerate({"a": {}, "v": {}, **endpoints}.items())
    ]
    run = skein.start_run(settings, "--hosts", hosts, "--sync", "exact")
    skein.wait_for_run_time(run, 0)
    return run


def on(skein, endpoint, *command):
    return skein("exec", endpoint, "--", *command).stdout.strip()


def finish(skein, run):
    skein("stop", expect=None)
    return run.result()


@pytest.mark.parametrize("port", [10_000, 40_000])
def test_devices_share_their_endpoints_link_with_or_without_nat(skein, port):
    endpoints = {
        "a": {"devices": ["phone", "tv"]},
        "b": {"devices": ["phone"], "nat": True, "links": [{"name": "x"}, {"name": "y"}]},
        "c": {"devices": ["laptop"], "nat": True},
    }
    run = start(skein, endpoints, [{"on": ["v", "tv"], "command": SERVE}])
    asked = [("a.phone", "v"), ("a.phone", "fd00::2"), ("a.phone", "tv"), ("v", "tv")]
    seen = ["10.16.0.2", "fd00::10:2", "10.16.0.2", "10.0.0.2"]
    asked += [("b.phone", "v"), ("b.phone", "fd00::2")]
    seen += ["10.0.0.3", "fd00::3"]
    assert [on(skein, source, *PROBE, "ask", to) for source, to in asked] == seen
    name, link = on(skein, "tv", "sh", "-c", "hostname; curl -sf --retry 50 $SKEIN_API/link").splitlines()
    assert (name, json.loads(link)["endpoint"]) == ("a.tv", "a")
    on(skein, "v", "bash", "-c", "echo >/dev/udp/b.phone/7")

    # The first one's packets come to the other's NAT before that has a way in for them.
    first = skein.start("exec", "b.phone", "--", *PROBE, "punch", "c", port)
    wait_until(lambda: first.stdout, "the first packet")
    on(skein, "b.phone", "sh", "-c", "until ping -c 1 c; do :; done")
    second = skein.start("exec", "laptop", "--", *PROBE, "punch", "b", port)
    wait_until(
        lambda: f"heard 10.0.0.4 {port}" in first.stdout and "heard" in second.stdout, "a punched hole"
    )

    result = finish(skein, run)
    assert [row["detail"] for row in result.packets if row["dst_port"] == 7] == ["no_route"]
    assert {"a", "b.x", "c", "v"} == {row["from"] for row in result.packets}
    assert [row["dst_port"] for row in result.packets if not row["to"]] == [
        7
    ], "the LAN's own traffic stays on it"
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]


def test_a_device_behind_nat_calls_a_fleet_from_its_dishs_second_address(skein):
    """Only then does a UDP server that binds to no address answer from the fleet's."""
    serving = skein("sky", skein.write(world()), "a", "--json").json()["satellites"][0]["satellite"]
    endpoints = {
        "a": {"devices": ["tv"], "nat": True},
        "b": {"devices": ["phone"], "nat": True, "links": [{"name": "x", "ground": True}, {"name": "y"}]},
        "cache": {"satellite": [serving]},
    }
    run = start(skein, endpoints, [{"on": ["v", "cache"], "command": SERVE}])
    for device, seen in [("tv", "10.64.0.1 fd00::40:1 10.0.0.1"), ("phone", "10.64.0.5 fd00::40:5 10.0.0.3")]:
        script = f"for to in 10.96.0.1 fd00::60:1 v; do {' '.join(PROBE)} ask $to; done"
        assert on(skein, device, "sh", "-c", script).split() == seen.split()
    said = skein("explain", finish(skein, run).folder, "--from", "b", "--to", "cache").stdout
    pairs = [line.split(",")[0] for line in said.splitlines() if "sent in the whole run" in line]
    assert pairs == [f"b.y > cache-{serving}".replace("/", "-")]


def test_a_later_link_has_no_lan_so_nothing_for_one_goes_round_the_sky(skein):
    run = start(skein, {"a": {"devices": ["tv"], "links": [{"name": "x"}, {"name": "y"}]}}, hosts=1)
    on(skein, "v", "bash", "-c", "echo >/dev/udp/10.16.2.2/7; until ping -c 1 a.y; do :; done")
    rows = [row for row in finish(skein, run).packets if row["dst_port"] == 7]
    assert [(row["from"], row["detail"]) for row in rows] == [("v", "no_route")]


@pytest.mark.parametrize(
    "own, cause",
    [
        ({"devices": ["tv", "TV"]}, "is taken"),
        ({"devices": ["v"]}, "is taken"),
        ({"devices": ["my tv"]}, "host name"),
        ({"notices_of": "v"}, "is a server"),
        ({"notices_of": "a"}, "already"),
    ],
)
def test_bad_settings_are_refused(skein, own, cause):
    assert cause in skein("check", skein.write(world(own)), expect=BAD_INPUT).stderr


def test_an_address_on_a_lan_that_is_not_there_is_no_route_in_the_replay_too(skein):
    run = start(skein, {})
    on(skein, "v", "bash", "-c", "for to in 10.16.0.2 fd00::10:2; do echo >/dev/udp/$to/7; done; ping -c 1 a")
    result = finish(skein, run)
    assert [row["detail"] for row in result.packets if row["dst_port"] == 7] == ["no_route"] * 2
    assert skein("replay", result.folder, "--json", "--out", "again", expect=FINISHED).json()["identical"]
    assert (skein.folder / "again/packets.csv").read_text().count(",no_route,") == 2


@pytest.mark.parametrize("nat", [False, True])
def test_a_device_and_the_lan_work_again_after_going_down_and_up(skein, nat):
    run = start(skein, {"a": {"devices": ["tv"], "nat": nat}}, [{"on": "v", "command": SERVE}], hosts=1)
    asks = f"for to in v fd00::2; do until {ASK} $to; do :; done; done"
    seen = ["10.0.0.1", "fd00::1"] if nat else ["10.16.0.2", "fd00::10:2"]
    for where, interface in ("tv", "eth0"), ("a", "lan"):
        on(skein, where, "sh", "-c", f"ip link set {interface} down; ip link set {interface} up")
        assert on(skein, "tv", "sh", "-c", asks).split() == seen
    finish(skein, run)


@pytest.mark.parametrize(
    "changes",
    [("lan down", "lan address 02:11:22:33:44:55 name br0", "br0 up"), ("lan mtu 1200", "lan mtu 1500")],
)
def test_the_lan_gets_its_ipv6_back_after_any_change(skein, changes):
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    on(skein, "a", "sh", "-ec", ";".join(f"ip link set {change}" for change in changes))
    wait_until(lambda: "fd00::10:1/" in on(skein, "a", "ip", "address"), "the router's address")
    on(skein, "tv", "sh", "-c", "until ping -c 1 -W 5 fd00::2; do :; done")
    finish(skein, run)


def test_devices_take_no_room_in_the_machines_table_of_neighbours(skein):
    run = start(skein, {"a": {"devices": ["tv"]}}, [{"on": "v", "command": SERVE}], hosts=1)
    on(skein, "tv", "ip", "link", "set", "eth0", "down")
    wait_until(
        lambda: "NO-CARRIER" in on(skein, "a", "ip", "link", "show", "lan"), "the bridge to hear of it"
    )
    on(
        skein,
        "tv",
        "sh",
        "-c",
        f"ip link set eth0 up; for to in v fd00::2; do until {ASK} $to; do :; done; done",
    )
    for where in "a", "tv":
        entries = [line for line in on(skein, where, "ip", "neighbour").splitlines() if "02:00:0a:10" in line]
        assert len(entries) >= 2 and all("extern_learn" in entry for entry in entries)
    finish(skein, run)


def test_nat_lets_the_endpoints_own_server_be_reached_and_no_private_address_out(skein):
    run = start(
        skein, {"a": {"devices": ["tv"], "nat": True}}, [{"on": ["a", "v"], "command": SERVE}], hosts=1
    )
    assert on(skein, "v", "sh", "-c", f"{ASK} a; {ASK} fd00::1").split() == ["10.0.0.2", "fd00::2"]
    stray_fin = """
import socket, struct
fin = struct.pack("!HHIIBBHHH", 7, 7, 1, 1, 0x50, 0x11, 100, 0, 0)
socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP).sendto(fin, ("v", 0))
socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_TCP).sendto(fin, ("v", 0))
"""
    on(skein, "tv", "python3", "-Sc", stray_fin)
    on(skein, "tv", *PROBE, "ask", "v")
    result = finish(skein, run)
    rows = [(row["from"], row["detail"]) for row in result.packets if row["dst_port"] == 7]
    assert rows == [("a", "no_route")] * 2
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]


def send(skein, where, ports, addresses, size):
    script = f"""
import socket
for to in {addresses}:
    with socket.socket(socket.AF_INET6 if ":" in to else socket.AF_INET, socket.SOCK_DGRAM) as own:
        own.bind(("", {ports[0]}))
        own.sendto(bytes({size}), (to, {ports[1]}))
"""
    on(skein, where, "python3", "-Sc", script)
    on(skein, where, "ping", "-c", 1, "-W", 60, "a" if where == "v" else "v")


@pytest.mark.parametrize("nat", [False, True])
@pytest.mark.parametrize("change, detail", [("mtu 1280", "eth0_mtu"), ("down", "eth0_down")])
def test_what_a_devices_interface_refuses_is_not_delivered(any_user, change, detail, nat):
    skein = any_user
    run = start(skein, {"a": {"devices": ["phone", "tv"], "nat": nat}})
    places = {"phone": 2, "tv": 3}
    for device, place in places.items():
        send(skein, device, (7000 + place, 7), ["10.0.0.2", "fd00::2"], 1)
    for state in change, "mtu 1500 up":
        on(skein, "tv", "sh", "-c", f"ip link set eth0 {state}")
        for place in places.values():
            addresses = ["10.0.0.1", "fd00::1"] if nat else [f"10.16.0.{place}", f"fd00::10:{place}"]
            send(skein, "v", (7, 7000 + place), addresses, 1400)
    result = finish(skein, run)

    def ends(port):
        return [row["detail"] or row["fate"] for row in result.packets if row["dst_port"] == port]

    assert ends(7002) == ["delivered"] * 4
    assert ends(7003) == [detail] * 2 + ["delivered"] * 2
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]


def test_an_echo_through_nat_is_refused_by_its_own_device(skein):
    """The server joins the request's fragments, and answers in one packet."""
    run = start(skein, {"a": {"devices": ["tv"], "nat": True}}, hosts=1)
    script = "ip link set eth0 mtu 1280; for to in 10.0.0.2 fd00::2; do ping -c 1 -W 0.1 -s 1400 $to;"
    on(skein, "tv", "sh", "-c", f"{script} ping -c 1 -W 60 $to; done")
    assert [row["detail"] for row in finish(skein, run).packets if row["bytes"] > 1400] == ["eth0_mtu"] * 2


REFUSE_FOUR_PACKETS_LATER = """
import socket, struct, sys
seen = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
seen.bind(("eth0", 3))
print(flush=True)
quotes = []
while len(quotes) < 4:
    packet, (_, _, kind, *_) = seen.recvfrom(999)
    quotes += [packet] * (kind != socket.PACKET_OUTGOING)
open(sys.argv[1]).read()
for quote in quotes:
    if quote[0] >> 4 == 4:
        checksum = -(0x300 + int.from_bytes(quote, "big")) % 0xFFFF
        error = struct.pack("!BBHI", 3, 0, checksum, 0) + quote
        socket.socket(socket.AF_INET, socket.SOCK_RAW, 1).sendto(error, ("10.0.0.1", 0))
    else:
        error = struct.pack("!BBHI", 1, 0, 0, 0) + quote
        socket.socket(socket.AF_INET6, socket.SOCK_RAW, 58).sendto(error, ("fd00::1", 0))
"""


@pytest.mark.parametrize("down, end", [("tv", "eth0_down"), ("phone", "delivered")])
def test_fragments_and_errors_through_nat_are_refused_by_their_own_device(skein, down, end):
    run = start(skein, {"a": {"devices": ["phone", "tv"], "nat": True}}, hosts=1)
    os.mkfifo(skein.folder / "go")
    errors = skein.start("exec", "v", "--", "python3", "-Sc", REFUSE_FOUR_PACKETS_LATER, skein.folder / "go")
    wait_until(lambda: errors.stdout, "the server")
    send(skein, "tv", (7003, 7), ["10.0.0.2", "fd00::2"], 2)  # And an echo in IPv4.
    on(skein, "tv", "ping", "-c", 1, "-W", 60, "fd00::2")
    on(skein, down, "ip", "link", "set", "eth0", "down")
    (skein.folder / "go").write_text("")
    errors.wait(0)
    send(skein, "v", (7, 7003), ["10.0.0.1", "fd00::1"], 4000)
    rows = sorted(
        (row for row in finish(skein, run).packets if row["from"] == "v"), key=lambda row: row["sent_ns"]
    )
    # After the kernel's own four answers come the four errors, and three fragments in each version.
    assert [row["detail"] or row["fate"] for row in rows[4:14]] == [end] * 10


WITHOUT_CONNTRACK_NETLINK = """
#include <sys/socket.h>
#include <linux/netlink.h>
ssize_t send(int socket, const void *bytes, size_t size, int flags) {
  int protocol = 0;
  socklen_t length = sizeof protocol;
  struct nlmsghdr *header = (struct nlmsghdr *)bytes;
  getsockopt(socket, SOL_SOCKET, SO_PROTOCOL, &protocol, &length);
  if (protocol == NETLINK_NETFILTER && header->nlmsg_type >> 8 == 1) header->nlmsg_type |= 0xff;
  return sendto(socket, bytes, size, flags, 0, 0);
}
"""


def test_nat_is_refused_where_the_kernel_will_not_say_whose_a_packet_is(skein):
    """A request of no known type gets the same answer as one for a module that is missing."""
    library = skein.folder / "shim.so"
    build = ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"]
    subprocess.run(build, input=WITHOUT_CONNTRACK_NETLINK, text=True, check=True)
    skein.prefix = ["env", f"LD_PRELOAD={library}", "ASAN_OPTIONS=verify_asan_link_order=0"]
    endpoints = [{"name": "a", "lat": 47, "lon": 7, "devices": ["tv"], "nat": True}]
    refusal = skein("run", skein.write(world(duration="0.1 s") | {"endpoints": endpoints}), expect=None)
    assert refusal.status not in FINISHED and "nf_conntrack_netlink" in refusal.stderr


def test_an_endpoint_still_answers_what_is_too_long_for_its_whole_lan(skein):
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    for where, interface in ("tv", "eth0"), ("a", "lan"):
        on(skein, where, "ip", "link", "set", interface, "mtu", 1300)
    assert "1300" in on(skein, "v", "sh", "-c", "ping -4 -c 1 -W 60 -M do -s 1400 tv; true")
    finish(skein, run)


@pytest.mark.parametrize("kind", ["SOCK_STREAM", "SOCK_DGRAM"])
def test_a_proxy_at_a_devices_address_gets_what_the_device_would_refuse(skein, kind):
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    on(skein, "tv", "ip", "link", "set", "eth0", "down")
    on(skein, "a", "ip", "route", "add", "local", "10.16.0.2", "dev", "lo")
    opening = f"import socket; own = socket.socket(type=socket.{kind}); at = '10.16.0.2', 7;"
    waiting = "print(flush=True)"
    if kind == "SOCK_STREAM":
        waiting = f"own.listen(); {waiting}; own = own.accept()[0]"
    script = f"{opening} own.bind(at); {waiting}; print(own.recv(9))"
    proxy = skein.start("exec", "a", "--", "python3", "-Sc", script)
    wait_until(lambda: proxy.stdout, "the proxy")
    on(skein, "v", "python3", "-Sc", f"{opening} own.connect(at); own.send(b'hello')")
    assert "hello" in proxy.wait(0).stdout
    finish(skein, run)


def test_what_a_devices_veth_drops_has_rows(skein):
    """Frames that tc forces on it, though too long, stand in for a full backlog. A veth counts both alike."""
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    script = """
tc qdisc add dev lo clsact
tc filter add dev lo egress u32 match u32 0 0 action mirred egress redirect dev eth0
for _ in {1..5}; do printf %2000s >/dev/udp/127.0.0.1/7; done
"""
    on(skein, "tv", "bash", "-ec", script)
    skein("stop", expect=None)
    assert [(row["from"], row["detail"]) for row in run.result(DEGRADED).packets] == [("a", "emulator")] * 5


def test_a_port_whose_mtu_a_program_has_lowered_drops_nothing_of_skeins(skein):
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    on(skein, "a", "ip", "link", "set", "lan.2", "mtu", 1280)
    on(skein, "tv", "bash", "-c", "printf %1400s >/dev/udp/v/7")
    assert not finish(skein, run).packets


@pytest.mark.parametrize("where, interface", [("tv", "eth0"), ("a", "lan")])
def test_a_new_hardware_address_on_the_lan_loses_nothing(skein, where, interface):
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    on(skein, where, "ip", "link", "set", interface, "address", "02:11:22:33:44:55")
    on(skein, "v", "sh", "-ec", "ping -4 -c 1 -W 30 tv; ping -6 -c 1 -W 30 tv")
    finish(skein, run)


NEW_ADDRESS = "02:11:22:33:44:55"


def wait_until_forgotten(skein, where, place):
    """With no traffic, the kernel would keep that place's first hardware address for good."""
    wait_until(lambda: f"02:00:0a:10:00:{place:02x}" not in on(skein, where, "ip", "neighbour"), "the news")


@pytest.mark.parametrize("where, interface, other", [("tv", "eth0", "a"), ("a", "lan", "tv")])
def test_the_lan_learns_a_new_hardware_address_of_one_that_it_knows(skein, where, interface, other):
    run = start(skein, {"a": {"devices": ["tv", "phone"]}}, hosts=1)
    pings = "for to in tv v; do ping -4 -c 1 -W 30 $to; ping -6 -c 1 -W 30 $to; done"
    for sender in "v", "phone":
        on(skein, sender, "sh", "-ec", pings)
    on(skein, where, "ip", "link", "set", interface, "address", NEW_ADDRESS)
    for member in other, "phone":
        wait_until_forgotten(skein, member, 2 if where == "tv" else 1)
    on(skein, "v", "sh", "-ec", pings)
    assert on(skein, other, "ip", "-4", "neighbour").count(f"{NEW_ADDRESS} extern_learn") == 1
    finish(skein, run)


def test_a_borrowed_hardware_address_may_be_given_back(skein):
    run = start(skein, {"a": {"devices": ["tv", "phone"]}}, hosts=1)
    on(skein, "v", "ping", "-c", 1, "-W", 30, "tv")
    on(skein, "phone", "sh", "-ec", "for end in 02 03; do ip link set eth0 address 02:00:0a:10:00:$end; done")
    on(skein, "v", "ping", "-c", 1, "-W", 30, "tv")
    finish(skein, run)


@pytest.mark.parametrize("heir, interface", [("phone", "eth0"), ("a", "lan")])
def test_an_address_may_be_taken_over_from_a_device_that_is_down(skein, heir, interface):
    run = start(skein, {"a": {"devices": ["tv", "phone"]}}, hosts=1)
    on(skein, "v", "sh", "-ec", "ping -4 -c 1 -W 30 tv; ping -6 -c 1 -W 30 tv")
    on(skein, "tv", "ip", "link", "set", "eth0", "down")
    for address, options in ("10.16.0.2", []), ("fd00::10:2", ["nodad"]):
        on(skein, heir, "ip", "address", "add", address, "dev", interface, *options)
        on(skein, "v", "ping", "-c", 1, "-W", 30, address)
    finish(skein, run)


def ends_of_datagrams(skein, run):
    rows = sorted(finish(skein, run).packets, key=lambda row: row["sent_ns"])
    return [row["detail"] or row["fate"] for row in rows if row["dst_port"] == 7000]


@pytest.mark.parametrize("is_known", [False, True])
@pytest.mark.parametrize(
    "address, owner, heir",
    [
        ("10.16.0.2", "address del 10.16.0.2/24 dev eth0", "dev eth0; ip link set eth0 down"),
        ("fd00::10:2", "link set eth0 down", "dev lo"),
    ],
    ids=["heir_is_down", "only_on_lo"],
)
def test_an_address_whose_heir_cannot_be_reached_is_refused(skein, address, owner, heir, is_known):
    run = start(skein, {"a": {"devices": ["tv", "phone"]}}, hosts=1)
    if is_known:
        on(skein, "v", "ping", "-c", 1, "-W", 30, address)
    on(skein, "tv", "ip", *owner.split())
    on(skein, "phone", "sh", "-ec", f"ip address add {address} {heir}")
    send(skein, "v", (7, 7000), [address], 1)
    assert ends_of_datagrams(skein, run) == ["eth0_down"]


@pytest.mark.parametrize("own", [{}, {"nat": True}, {"links": [{"name": "x"}, {"name": "y"}]}], ids=str)
def test_nothing_for_a_lan_that_is_down_goes_round_the_sky(any_user, own):
    skein = any_user
    run = start(skein, {"a": {"devices": ["tv"], **own}}, hosts=1)
    send(skein, "tv", (7000, 7), ["10.0.0.2", "fd00::2"], 1)
    on(skein, "a", "ip", "link", "set", "lan", "down")
    addresses = ["10.0.0.1", "fd00::1"] if "nat" in own else ["10.16.0.2", "fd00::10:2"]
    send(skein, "v", (7, 7000), addresses, 1)
    on(skein, "a", "bash", "-c", "for to in 10.16.0.2 fd00::10:2; do echo >/dev/udp/$to/7000; done; true")
    assert ends_of_datagrams(skein, run) == ["eth0_down"] * 2


@pytest.mark.parametrize("nat", [False, True])
def test_nothing_is_delivered_to_the_address_that_a_device_has_given_up(skein, nat):
    run = start(skein, {"a": {"devices": ["tv"], "nat": nat}}, hosts=1)
    send(skein, "tv", (7000, 7), ["10.0.0.2", "fd00::2"], 1)
    addresses = ["10.0.0.1", "fd00::1"] if nat else ["10.16.0.2", "fd00::10:2"]
    for version in "", "-6", "-4":
        if version:
            on(skein, "tv", "ip", version, "address", "flush", "eth0")
        send(skein, "v", (7, 7000), addresses, 1)
    assert ends_of_datagrams(skein, run) == ["delivered"] * 3 + ["no_route"] * 3


def test_a_packet_that_the_endpoint_routes_by_a_member_is_judged_by_that_one(skein):
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    on(
        skein,
        "a",
        "sh",
        "-ec",
        "ip route add 10.16.0.70 via 10.16.0.2; ip route add 10.16.0.71 via 10.16.0.72",
    )
    send(skein, "v", (7, 7000), ["10.16.0.70", "10.16.0.71"], 1)
    assert ends_of_datagrams(skein, run) == ["delivered", "no_route"]


def test_a_device_whose_port_is_down_gets_nothing(skein):
    run = start(skein, {"a": {"devices": ["tv", "phone"]}}, hosts=1)
    on(skein, "a", "ip", "link", "set", "lan.2", "down")
    send(skein, "v", (7, 7000), ["10.16.0.2", "10.16.0.3"], 1)
    assert ends_of_datagrams(skein, run) == ["eth0_down", "delivered"]


@pytest.mark.slow
@pytest.mark.parametrize("address", ["10.16.0.77", "fd00::10:77"])
def test_a_packet_is_delivered_only_if_somebody_answers_for_its_address(any_user, address):
    skein = any_user
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    send(skein, "v", (7, 7000), [address], 1)
    wait_until(lambda: "INCOMPLETE" not in on(skein, "a", "ip", "neighbour", "show", address), "a failure")
    on(skein, "a", "sh", "-c", "echo 600 | tee /proc/sys/net/ipv?/neigh/lan/mcast_solicit")
    send(skein, "v", (7, 7000), [address], 1)
    on(skein, "tv", "ip", "address", "add", address, "dev", "eth0", *["nodad"] * (":" in address))
    on(skein, "v", "ping", "-c", 1, "-W", 60, address)
    assert ends_of_datagrams(skein, run) == ["no_route", "delivered"]
    assert skein("replay", "last", "--json", expect=FINISHED).json()["identical"]


def test_what_a_failed_search_discards_is_not_delivered_though_the_next_succeeds(skein):
    """The endpoint asks once in each round. `phone` seems to have the address, so that it does ask."""
    run = start(skein, {"a": {"devices": ["tv", "phone"]}}, hosts=1)
    on(skein, "a", "sh", "-c", "echo 1 >/proc/sys/net/ipv6/neigh/lan/mcast_solicit")
    on(skein, "tv", "ip", "link", "set", "eth0", "down")
    on(skein, "phone", "ip", "address", "add", "fd00::10:2", "dev", "lo")
    script = f"until [ -e {skein.folder}/enough ]; do echo >/dev/udp/fd00::10:2/7000; sleep 0.001; done"
    stream = skein.start("exec", "v", "--", "bash", "-c", script)

    def count(where, name):
        return int(on(skein, where, "grep", name, "/proc/net/snmp6").split()[1])

    wait_until(lambda: count("a", "Icmp6OutNeighborSolicits") > 0, "the search")
    on(skein, "tv", "ip", "link", "set", "eth0", "up")
    wait_until(lambda: count("tv", "Udp6NoPorts") > 0, "an answer")
    (skein.folder / "enough").touch()
    stream.wait(0)
    ends = ends_of_datagrams(skein, run)
    assert (ends[0], ends[-1]) == ("eth0_down", "delivered")


def test_a_forwarded_port_is_delivered_while_the_endpoint_asks_for_its_address(any_user):
    skein = any_user
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    rules = """add table ip own; add chain ip own ports { type nat hook prerouting priority -100; };
        add rule ip own ports ip daddr 10.16.0.77 udp sport 8 dnat to 10.16.0.2"""
    on(skein, "a", "nft", rules)
    for port in 7, 8, 8:
        send(skein, "v", (port, 7000), ["10.16.0.77"], 1)
    assert ends_of_datagrams(skein, run) == ["no_route", "delivered", "delivered"]


def add_nat_rules(skein, *rules):
    chain = "add table inet own; add chain inet own ports { type nat hook prerouting priority -100; }"
    on(skein, "a", "nft", "; ".join([chain, *(f"add rule inet own ports {rule}" for rule in rules)]))


def datagrams_taken(skein, where):
    counts = on(skein, where, "nstat", "-asz", "UdpNoPorts", "Udp6NoPorts").splitlines()[1:]
    return sum(int(line.split()[1]) for line in counts)


@pytest.mark.parametrize("down", ["tv ip link set eth0 down", "a ip link set lan.2 down"])
def test_what_a_rule_leads_past_a_device_that_is_down_arrives(any_user, down):
    skein = any_user
    run = start(skein, {"a": {"devices": ["tv", "spare"]}}, hosts=1)
    spare = ("udp sport 8 dnat ip to 10.16.0.3", "udp sport 8 dnat ip6 to fd00::10:3")
    add_nat_rules(skein, *spare, "udp sport 9 redirect")
    on(skein, *down.split())
    for port in 7, 8, 8, 9, 7:
        send(skein, "v", (port, 7000), ["10.16.0.2", "fd00::10:2"], 1)
    assert [datagrams_taken(skein, where) for where in ("tv", "spare", "a")] == [0, 4, 2]
    assert ends_of_datagrams(skein, run) == ["eth0_down"] * 2 + ["delivered"] * 6 + ["eth0_down"] * 2
    assert skein("replay", "last", "--json", expect=FINISHED).json()["identical"]


@pytest.mark.parametrize("nat", [False, True])
@pytest.mark.parametrize(
    "change, end",
    [
        ("link set eth0 up", "delivered"),
        ("link set eth0 down", "eth0_down"),
        ("link set eth0 mtu 1280", "eth0_mtu"),
        ("address flush eth0", "no_route"),
    ],
)
def test_the_first_packet_for_a_forwarded_port_is_judged_by_its_device(skein, change, end, nat):
    run = start(skein, {"a": {"devices": ["tv", "phone"], "nat": nat}}, hosts=1)
    add_nat_rules(skein, "udp dport 7000 dnat ip to 10.16.0.2", "udp dport 7000 dnat ip6 to fd00::10:2")
    addresses = ["10.0.0.1", "fd00::1", *["10.16.0.3"] * (not nat)]
    send(skein, "v", (7, 7000), addresses, 1400)
    on(skein, "tv", "ip", *change.split())
    for port in 8, 9, 9:
        send(skein, "v", (port, 7000), addresses, 1400)
    assert datagrams_taken(skein, "tv") == len(addresses) * (4 if end == "delivered" else 1)
    assert ends_of_datagrams(skein, run) == ["delivered"] * len(addresses) + [end] * 3 * len(addresses)


def test_a_connection_that_a_rule_leads_to_a_closed_port_has_arrived(skein):
    run = start(skein, {"a": {"devices": ["tv", "spare"]}}, hosts=1)
    add_nat_rules(skein, "tcp dport 7000 dnat ip to 10.16.0.3")
    on(skein, "tv", "ip", "link", "set", "eth0", "down")
    assert "refused" in on(skein, "v", "bash", "-c", "exec 2>&1; echo >/dev/tcp/10.16.0.2/7000; true")
    assert ends_of_datagrams(skein, run) == ["delivered"]


def test_a_firewall_keeps_nothing_for_a_device_that_is_down(skein):
    run = start(skein, {"a": {"devices": ["tv", "phone"]}}, hosts=1)
    on(skein, "a", "nft", "add table inet own")
    addresses = ["10.16.0.2", "fd00::10:2"]
    for state in "down", "up":
        on(skein, "tv", "ip", "link", "set", "eth0", state)
        send(skein, "v", (7, 7000), addresses * 2, 1)
    for address in addresses:
        on(skein, "v", "ping", "-c", 1, "-W", 60, address)
    assert datagrams_taken(skein, "tv") == 4
    assert ends_of_datagrams(skein, run) == ["eth0_down"] * 4 + ["delivered"] * 4


def test_every_fragment_for_a_forwarded_port_is_judged_by_its_device(skein):
    run = start(skein, {"a": {"devices": ["tv", "phone"]}}, hosts=1)
    add_nat_rules(skein, "udp dport 7000 dnat ip to 10.16.0.2")
    on(skein, "tv", "ip", "link", "set", "eth0", "down")
    send(skein, "v", (7, 7000), ["10.0.0.1"], 4000)
    assert [row["detail"] for row in finish(skein, run).packets if row["fragment"]] == ["eth0_down"] * 3


def test_what_the_endpoint_deals_with_itself_is_delivered(skein):
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    on(skein, "tv", "ip", "link", "set", "eth0", "down")
    on(skein, "a", "ip", "route", "add", "local", "10.16.0.77", "dev", "lo")
    send(skein, "v", (7, 7000), ["10.16.0.1", "10.16.0.77", "fd00::10:1"], 1)
    assert ends_of_datagrams(skein, run) == ["delivered"] * 3


def is_init(pid):
    """The sandbox's first process keeps its interfaces."""
    with contextlib.suppress(OSError), open(f"/proc/{pid}/status") as status:
        return any(line.startswith("NSpid") and line.split()[2:][-1:] == ["1"] for line in status)


@pytest.mark.alone
def test_the_lan_learns_the_last_of_more_hardware_addresses_than_skein_hears_of(skein):
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    on(skein, "a", "sh", "-c", "echo 600 >/proc/sys/net/ipv4/neigh/lan/delay_first_probe_time")
    changes = (f"link set eth0 address 02:11:22:33:{n >> 8:02x}:{n & 255:02x}\n" for n in range(3000))
    (skein.folder / "changes").write_text("".join(changes))
    os.mkfifo(skein.folder / "go")
    script = f"""cd {skein.folder}; echo; cat go; ip -batch changes; ping -c 1 -W 30 10.16.0.1
        ip link set eth0 address {NEW_ADDRESS}; touch done"""
    changer = skein.start("exec", "tv", "--", "sh", "-ec", script)
    wait_until(lambda: changer.stdout, "the program")
    (init,) = (pid for pid in skein.processes() if is_init(pid))
    os.kill(init, signal.SIGSTOP)
    (skein.folder / "go").write_text("")
    wait_until((skein.folder / "done").exists, "the changes")
    os.kill(init, signal.SIGCONT)
    wait_until(lambda: "02:11:22:33:0b:b7" not in on(skein, "a", "ip", "neighbour"), "the news")
    on(skein, "v", "ping", "-c", 1, "-W", 30, "10.16.0.2")
    finish(skein, run)


def test_what_a_lan_drops_while_a_device_is_not_up_is_no_loss_of_skeins(skein):
    """A bridge floods multicast to a port as soon as it is made, and until it has heard of a down."""
    run = start(skein, {"a": {"devices": [f"d{number}" for number in range(40)]}}, hosts=1)
    flood = skein.start("exec", "a", "--", "ping", "-i", 0.002, "d0")
    wait_until(lambda: flood.stdout, "the pings")
    on(skein, "d0", "sh", "-c", "for _ in $(seq 30); do ip link set eth0 down; ip link set eth0 up; done")
    assert not finish(skein, run).packets


def test_idle_devices_lose_nothing_as_their_ports_start(skein):
    """The kernel starts a port some time after it is made, and later if many hosts are making theirs."""
    endpoints = [{"name": f"e{number}", "lat": 47, "lon": 7, "devices": ["d"]} for number in range(60)]
    for attempt in range(8):
        settings = world(duration="0.1 s", record={}, host_timeout="60 s") | {"endpoints": endpoints}
        assert not skein.run(settings, "--hosts", 4).packets, attempt


def test_a_lan_does_not_share_the_queue_of_the_core_that_its_endpoint_is_steered_to(skein):
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 4:
        pytest.skip("needs four cores")
    command = "cd /sys/class/net; for name in eth0 lan lan.2; do cat $name/queues/rx-0/rps_cpus; done"
    apps = [{"on": "a", "name": "masks", "command": command}]
    settings = world(
        {"devices": ["tv"], "down_rate": "1 Gbit/s"}, duration="600 s", end_with="masks", apps=apps
    )
    masks = skein.run(settings, "--cores", f"{cores[0]},{cores[1]}").app_output("masks").split()
    link, *lan = (int(mask.replace(",", ""), 16) for mask in masks)
    if not link:
        pytest.skip("this kernel steers no endpoint")
    assert lan == [0, 0]


def test_a_server_reads_its_terminals_notices_and_the_result_names_those_that_nobody_read(skein):
    run = start(skein, {"v": {"notices_of": ["a", "b"]}, "b": {}, "c": {}})
    assert "notices_of" in on(skein, "v", "sh", "-c", "curl -s $SKEIN_API/notices?endpoint=c")
    reader = skein.start("exec", "v", "--", "sh", "-c", "curl -sND- $SKEIN_API/notices?endpoint=a")
    wait_until(lambda: reader.stdout, "the stream")
    for name in "cba":
        at_ns = skein("event", "--json", f"node={name}", "down=true").json()["at_ns"]
    wait_until(lambda: '"done"' in reader.stdout and reader.stdout.endswith("\n"), "the notices")
    notices = [json.loads(line) for line in reader.stdout.splitlines() if line.startswith("{")]
    assert [(one["kind"], one["endpoint"], one["at_ns"]) for one in notices] == [
        ("planned", "a", at_ns),
        ("done", "a", at_ns),
    ]

    result = finish(skein, run)
    assert [row["kind"] for row in result.table("notices") if row["endpoint"] == "a"] == ["planned", "done"]
    assert result.summary["notices_read"] == ["a"]
    assert [warning.split(";")[0] for warning in result.summary["warnings"]] == [
        "no program read the notices of b"
    ]
