"""What a program does to its machine's routes holds, as on any Linux machine."""

import contextlib
import os
import signal
from pathlib import Path

import pytest
from support.program import DEGRADED
from support.waiting import wait_until
from test_devices import ASK, SERVE, ends_of_datagrams, finish, on, send, start

LINKS = [{"name": "x"}, {"name": "y"}, {"name": "z", "ground": True}]
LISTEN = """python3 -Sc 'import socket, time
listener = socket.create_server(("", 9000), family=socket.AF_INET6, dualstack_ipv6=True)
time.sleep(600)'"""
# Prints the first window of a connection to each of the server's addresses, from a name's if one is given.
WINDOWS = """
import socket, struct, sys
for family, server in (socket.AF_INET, "10.0.0.2"), (socket.AF_INET6, "fd00::2"):
    while True:
        with socket.socket(family) as own:
            own.bind((sys.argv[1], 0))
            if own.connect_ex((server, 9000)) == 0:
                info = own.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104)
                print(struct.unpack_from("I", info, 80)[0])
                break
"""


def shell(skein, where, script):
    return on(skein, where, "sh", "-ec", script).split()


def windows(skein, where, source=""):
    return [int(word) for word in on(skein, where, "python3", "-Sc", WINDOWS, source).split()]


def change_default_routes(skein, where, options, link=""):
    script = "for ip in 'ip -4' 'ip -6'; do $ip route change $($ip route show default {} | head -1) {}; done"
    by_link = f"| grep 'dev {link}'" if link else ""
    shell(skein, where, script.format(by_link, options))


def start_with_listener(skein, own):
    endpoints = {"a": {"congestion_control": "reno", **own}}
    return start(skein, endpoints, [{"on": "v", "command": LISTEN}], hosts=1)


@pytest.mark.parametrize("where, own", [("a", {}), ("a", {"links": LINKS}), ("tv", {"devices": ["tv"]})])
def test_an_option_of_the_default_route_holds(any_user, where, own):
    skein = any_user
    run = start_with_listener(skein, own)
    for options, window in ("initcwnd 60", 60), ("initcwnd 30", 30):
        change_default_routes(skein, where, options)
        assert windows(skein, where) == [window] * 2
    finish(skein, run)


def test_each_link_has_the_options_of_the_routes_by_it(skein):
    run = start_with_listener(skein, {"links": LINKS})
    change_default_routes(skein, "a", "initcwnd 20", "y")
    change_default_routes(skein, "a", "initcwnd 30", "z")
    assert [windows(skein, "a", source) for source in ("", "a.y", "a.z")] == [[10, 10], [20, 20], [30, 30]]
    shell(skein, "a", "ip link set x down")
    assert windows(skein, "a") == [20, 20]
    shell(skein, "a", "ip route add 10.0.0.2 dev z via 10.255.255.254 initcwnd 40")
    assert windows(skein, "a") == [40, 20]
    shell(skein, "a", "ip route delete 10.0.0.2; ip -6 route delete default dev z")
    assert windows(skein, "a", "a.z") == [30, 10]
    hops = "nexthop via fe80::1 dev y nexthop via fe80::1 dev z"
    shell(skein, "a", f"ip route add fd00::2 initcwnd 50 {hops}")
    assert [windows(skein, "a", source) for source in ("a.y", "a.z")] == [[20, 50], [30, 50]]
    finish(skein, run)


@pytest.mark.parametrize(
    "basis, by, end",
    [
        ("nexthop add id 1 via 10.255.255.254 dev x", "nhid 1", "nexthop delete id 1"),
        (
            "link add spare up type bridge",
            "nexthop via 10.255.255.254 dev x nexthop dev spare",
            "link del spare",
        ),
    ],
    ids=["nexthop", "interface"],
)
def test_a_route_that_ends_with_no_news_loses_its_options(skein, basis, by, end):
    run = start_with_listener(skein, {"links": LINKS})
    shell(skein, "a", f"ip {basis}; ip route add 10.0.0.2 initcwnd 40 {by}")

    def has_copy():
        return "initcwnd" in shell(skein, "a", "ip route show table all | grep -v 'scope host' | grep table")

    wait_until(has_copy, "the route's copy")
    shell(skein, "a", f"ip {end}")
    wait_until(lambda: not has_copy(), "the copy's end", timeout=20)
    assert windows(skein, "a") == [10, 10]
    finish(skein, run)


def is_init(pid):
    """Whether it is the first process of the endpoints' sandbox, which copies their routes."""
    with contextlib.suppress(OSError):
        return f"\t{pid}\t1\n" in Path(f"/proc/{pid}/status").read_text()
    return False


def is_stopped(pid):
    return all("State:\tT" in (task / "status").read_text() for task in Path(f"/proc/{pid}/task").iterdir())


@pytest.mark.alone
@pytest.mark.parametrize("version, server", [(4, "10.0.0.2"), (6, "fd00::2")])
def test_a_connection_that_begins_before_a_links_table_has_new_options_degrades_the_run(
    skein, version, server
):
    run = start_with_listener(skein, {"links": LINKS})
    assert windows(skein, "a") == [10, 10]
    script = f"""cd {skein.folder}; touch ready; until test -e go; do sleep 0.01; done
        ip -{version} route change $(ip -{version} route show default | head -1) advmss 1000
        true >/dev/tcp/{server}/9000; touch connected"""
    guest = skein.start("exec", "a", "--", "bash", "-ec", script)
    wait_until((skein.folder / "ready").exists, "the script")
    [keeper] = [pid for pid in skein.processes() if is_init(pid)]
    os.kill(keeper, signal.SIGSTOP)
    wait_until(lambda: is_stopped(keeper), "every thread to stop")
    (skein.folder / "go").touch()
    wait_until((skein.folder / "connected").exists, "the connection")
    os.kill(keeper, signal.SIGCONT)
    guest.wait(0)
    wait_until(lambda: "advmss" in shell(skein, "a", f"ip -{version} route show table 1000"), "the copy")
    assert any(reason.startswith("a TCP connection on a.x") for reason in reasons_for_degraded(skein, run))


@pytest.mark.parametrize("queue", ["tbf rate 8bit burst 1500 limit 1mb", "pfifo limit 0"])
@pytest.mark.parametrize(
    "version, server, connects", [(4, "10.0.0.2", True), (6, "fd00::2", True), (4, "10.0.0.2", False)]
)
def test_so_does_one_whose_syn_the_endpoints_own_queue_holds_back(skein, queue, version, server, connects):
    run = start_with_listener(skein, {"links": LINKS})
    family = "socket.AF_INET6" if version == 6 else "socket.AF_INET"
    program = f"""
import os, socket
for _ in range(3):
    socket.socket({family}, socket.SOCK_DGRAM).sendto(bytes(1400), ("{server}", 9))
own = socket.socket({family}, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
if {connects}:
    own.connect_ex(("{server}", 9000))
os.system('''ip -{version} route change $(ip -{version} route show default | head -1) advmss 1000
    until ip -{version} route show table 1000 | grep -q advmss; do sleep 0.01; done
    ip route add 172.16.0.0/24 dev x; until ip route show table 1000 | grep -q ^172; do sleep 0.01; done''')
"""
    shell(skein, "a", f"tc qdisc add dev x root {queue}")
    on(skein, "a", "python3", "-Sc", program)
    if connects:
        assert any(each.startswith("a TCP connection on a.x") for each in reasons_for_degraded(skein, run))
    else:
        finish(skein, run)


def test_a_links_table_follows_more_changes_than_skein_hears_of(skein):
    run = start(skein, {"a": {"links": LINKS}}, hosts=1)
    routes = [f"172.16.{n >> 8}.{n & 255} dev y via 10.255.255.254 rto_min 50ms" for n in range(3000)]
    for verb, count in ("add", 3000), ("delete", 0):
        (skein.folder / "changes").write_text("".join(f"route {verb} {route}\n" for route in routes))
        on(skein, "a", "ip", "-batch", skein.folder / "changes")
        wait_until(
            lambda: on(skein, "a", *"ip route show table 1001".split()).count("rto_min") == count, verb
        )
    finish(skein, run)


@pytest.mark.parametrize(
    "where, own, address",
    [("a", {}, "10.0.0.1"), ("a", {"links": LINKS}, "10.0.0.1"), ("tv", {"devices": ["tv"]}, "10.16.0.2")],
)
def test_a_tunnel_takes_all_but_a_route_by_the_next_hop(any_user, where, own, address):
    skein = any_user
    run = start(skein, {"a": own}, [{"on": "v", "command": SERVE}], hosts=1)
    script = f"""next=$(ip route show default | awk '{{ print $3; exit }}')
        ip link add tunnel up type veth peer name far; ip link set far up
        ip address add 192.168.77.2/24 dev tunnel
        ip route add 10.0.0.2 via $next
        for half in 0.0.0.0/1 128.0.0.0/1; do ip route add $half via 192.168.77.1; done
        {ASK} 10.0.0.2; ip route get 10.0.0.77 | grep -o 'dev [a-z]*'"""
    assert shell(skein, where, script) == [address, "dev", "tunnel"]
    finish(skein, run)


def test_each_member_of_a_lan_has_its_broadcast_address(skein):
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    for where, interface in ("a", "lan"), ("tv", "eth0"):
        assert "brd 10.16.0.255 " in on(skein, where, "ip", "-4", "address", "show", interface)
    finish(skein, run)


@pytest.mark.parametrize(
    "selector, way",
    [
        ("ipproto udp sport 8", "via {tv}"),
        ("from {v} iif eth0 sport 8", "via {tv}"),
        ("sport 8", "dev eth0.5"),
    ],
)
@pytest.mark.parametrize(
    "version, nobody, tv, v",
    [(4, "10.16.0.77", "10.16.0.2", "10.0.0.2"), (6, "fd00::10:77", "fd00::10:2", "fd00::2")],
)
def test_a_packet_that_a_rule_routes_elsewhere_is_delivered(skein, selector, way, version, nobody, tv, v):
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    script = f"""echo 600 >/proc/sys/net/ipv{version}/neigh/lan/mcast_solicit
        ip link add eth0.5 up type veth peer name far; ip link set far up
        ip -{version} route add default {way} table 8; ip -{version} rule add {selector} table 8"""
    shell(skein, "a", script.format(tv=tv, v=v))
    for port in 7, 8, 7:
        send(skein, "v", (port, 7000), [nobody], 1)
    assert ends_of_datagrams(skein, run) == ["no_route", "delivered", "no_route"]


def test_a_rule_can_lead_past_a_device_that_is_down_or_to_nobody(skein):
    run = start(skein, {"a": {"devices": ["tv", "phone"]}}, hosts=1)
    shell(skein, "tv", "ip link set eth0 down")
    script = """ip route add default via 10.16.0.3 table 8; ip rule add sport 8 table 8
        ip route add default via 10.16.0.77 table 9; ip rule add sport 9 table 9"""
    shell(skein, "a", script)
    for port, to in (7, "10.16.0.2"), (8, "10.16.0.2"), (7, "10.16.0.3"), (9, "10.16.0.3"):
        send(skein, "v", (port, 7000), [to], 1)
    assert ends_of_datagrams(skein, run) == ["eth0_down", "delivered", "delivered", "no_route"]


@pytest.mark.parametrize("nat", [False, True])
@pytest.mark.parametrize(
    "to, change",
    [
        ("10.16.0.2", "ip route add default via 10.16.0.77 table 9; ip rule add dport 7000 table 9"),
        ("10.16.0.2", "ip route add 10.16.0.2 via 192.168.9.9 dev lan onlink"),
        ("10.16.0.2", "ip rule add dport 7000 prohibit"),
        ("fd00::10:2", "ip route add fd00::10:2 via fe80::9 dev lan"),
        ("fd00::10:2", "ip route add blackhole fd00::10:2"),
    ],
    ids=["rule", "foreign_hop", "prohibit", "local_hop", "blackhole"],
)
def test_a_packet_that_is_routed_to_nobody_is_lost_while_every_device_is_up(skein, to, change, nat):
    run = start(skein, {"a": {"devices": ["tv"], "nat": nat}}, hosts=1)
    server, router = ("fd00::2", "fd00::1") if ":" in to else ("10.0.0.2", "10.0.0.1")
    send(skein, "tv", (7000, 7), [server], 1)
    for script in "true", change:
        shell(skein, "a", script)
        send(skein, "v", (7, 7000), [router if nat else to], 1)
    assert ends_of_datagrams(skein, run) == ["delivered", "no_route"]


def reasons_for_degraded(skein, run):
    skein("stop", expect=None)
    return run.result(DEGRADED).summary["reasons"]


def start_with_marks(skein, next_hop):
    """Packets from port 8 for the tv go to that next hop."""
    run = start(skein, {"a": {"devices": ["tv", "phone"]}}, hosts=1)
    marks = """add table inet own; add chain inet own marks { type filter hook prerouting priority -150; };
        add rule inet own marks udp sport 8 meta mark set 5"""
    on(skein, "a", "nft", marks)
    shell(skein, "a", f"ip route add 10.16.0.2 via {next_hop} table 8; ip rule add fwmark 5 table 8")
    return run


@pytest.mark.parametrize("next_hop, tv, port", [("10.16.0.77", "up", 8), ("10.16.0.3", "down", 7)])
def test_a_run_is_degraded_if_a_firewalls_mark_decides_whether_a_packet_is_lost(skein, next_hop, tv, port):
    run = start_with_marks(skein, next_hop)
    shell(skein, "tv", f"ip link set eth0 {tv}")
    send(skein, "v", (port, 7000), ["10.16.0.2"], 1)
    assert any(reason.startswith("a's LAN may have lost") for reason in reasons_for_degraded(skein, run))


@pytest.mark.parametrize("tv", ["up", "down"])
def test_a_packet_that_a_firewalls_mark_routes_elsewhere_arrives(skein, tv):
    run = start_with_marks(skein, "10.16.0.3")
    shell(skein, "tv", f"ip link set eth0 {tv}")
    send(skein, "v", (8, 7000), ["10.16.0.2", "10.16.0.77"], 1)
    for_others = "awk '/^Ip: [0-9]/ { print $6 }' /proc/net/snmp"
    wait_until(lambda: shell(skein, "phone", for_others) == ["1"], "the marked packet")
    skein("stop", expect=None)
    rows = sorted(
        (run.result() if tv == "up" else run.result(DEGRADED)).packets, key=lambda row: row["sent_ns"]
    )
    assert [row["detail"] or row["fate"] for row in rows if row["dst_port"] == 7000] == [
        "delivered",
        "no_route",
    ]
