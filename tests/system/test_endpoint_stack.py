"""An endpoint's interface, names and TCP behave as a machine's do, whatever its applications do to them."""

import os
import re
import shlex
import shutil
import signal
from pathlib import Path

import pytest
from support import program
from support.scenario import endpoint, scenario
from support.tcp import ALLOWED
from support.waiting import wait_until
from test_network import app, london_and_server

ETHTOOL = """
import array, fcntl, socket, struct
def ethtool(command, value=0):
    words = array.array("I", [command, value])
    fcntl.ioctl(socket.socket(), 0x8946, struct.pack("16sP16x", b"eth0", words.buffer_info()[0]))
    return words[1]
GET_CHECKSUMS, SET_CHECKSUMS, GET_TSO, SET_TSO = 0x16, 0x17, 0x1E, 0x1F
"""
# Prints how many datagrams have come so far, and their bytes.
COUNTER = """
import socket
receiver = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
receiver.bind(("", 9))
sizes = []
while True:
    sizes.append(len(receiver.recv(65536)))
    print(len(sizes), sum(sizes), flush=True)
"""
TCP_SINK = """
import socket
server = socket.create_server(("", 9), family=socket.AF_INET6, dualstack_ipv6=True)
while True:
    peer = server.accept()[0]
    algorithm = peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\\0").decode()
    print(algorithm, len(peer.makefile("rb").read()), flush=True)
    peer.close()
"""
TCP_SOURCE = """
import socket
for address in "10.0.0.2", "fd00::2":
    peer = socket.create_connection((address, 9))
    print(peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\\0").decode())
    peer.sendall(bytes(200_000))
    peer.shutdown(socket.SHUT_WR)
    peer.recv(1)
"""
# Says that every name has the address 10.9.8.7.
NAME_SERVER = """
import socket
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("", 53))
while True:
    query, asker = server.recvfrom(512)
    question = query[12 : query.index(0, 12) + 5]
    record = bytes.fromhex("c00c 0001 0001 00000001 0004 0a090807")
    server.sendto(query[:2] + bytes.fromhex("8580 0001 0001 0000 0000") + question + record, asker)
"""
# A program waits for this, and not for a time, since a busy machine starts programs late.
LISTENING = "until test -e listening; do sleep 0.05; done; "


def python(text):
    return f"/usr/bin/python3 -c {shlex.quote(text)}"


def server(text, name="server"):
    """An application on the server that makes the file `listening` before its loop."""
    return app(name, python(text.replace("while True", "open('listening', 'w')\nwhile True")), on="server")


def until_routed(version):
    return f"until ip -{version} route | grep -q default; do sleep 0.01; done"


def received(output):
    return [int(count) for count in re.findall(r"(\d+) received", output)]


def details(result, sender):
    return [row["detail"] or row["fate"] for row in result.packets if row["from"] == sender]


def test_one_send_of_many_datagrams_arrives_as_those_datagrams(any_user):
    sender = f"""{ETHTOOL}
assert ethtool(GET_CHECKSUMS) == 1
for family, address in (socket.AF_INET, "10.0.0.2"), (socket.AF_INET6, "fd00::2"):
    segment = socket.IPPROTO_UDP, 103, struct.pack("H", 1201)
    socket.socket(family, socket.SOCK_DGRAM).sendmsg([b"skein" * 2400], [segment], 0, (address, 9))
"""
    result = any_user.run(london_and_server(apps=[server(COUNTER), app("send", LISTENING + python(sender))]))
    assert result.app_output("server").splitlines()[-1] == "20 24000"
    assert details(result, "london") == ["delivered"] * 20


@pytest.mark.parametrize("change", ["SET_TSO, 1", "SET_TSO, 0", "SET_CHECKSUMS, 0"])
def test_tcp_works_with_any_offloads(skein, change):
    client = LISTENING + python(f"{ETHTOOL}ethtool({change})\nwhile ethtool(GET_TSO): pass{TCP_SOURCE}")
    result = skein.run(london_and_server(duration="4 s", apps=[server(TCP_SINK), app("client", client)]))
    assert result.app_output("server").split()[1::2] == ["200000"] * 2
    assert max(row["bytes"] for row in result.packets) == 1500
    assert result.summary["real"]["no_link"] == 0


@pytest.mark.parametrize(
    "change",
    [
        "ip link set eth0 down; ip link set eth0 up",
        "ip link set eth0 mtu 576; ip link set eth0 mtu 1500",
        "ip link set eth0 down; ip link set eth0 name wan address 02:11:22:33:44:55; ip link set wan up",
        "ip link set eth0 arp on; until ip -6 neighbour | grep -q PERMANENT; do sleep 0.01; done",
    ],
)
def test_an_interface_works_again_after_a_change(any_user, change):
    command = f"{change}; {until_routed(4)}; {until_routed(6)}; ping -4 -c 1 server; ping -6 -c 1 server"
    result = any_user.run(london_and_server(apps=[app("ping", command)]))
    assert received(result.app_output("ping")) == [1, 1]


def test_a_route_that_an_application_deletes_stays_deleted(skein):
    command = "ip route del default; ip link set eth0 promisc on mtu 1400; sleep 0.5; ip route show default"
    command += "; echo end"
    assert skein.run(scenario(duration="2 s", apps=[app("routes", command)])).app_output("routes") == "end\n"


@pytest.mark.parametrize("change, detail", [("mtu 1280", "eth0_mtu"), ("down", "eth0_down")])
def test_what_an_interface_cannot_take_is_dropped_at_once(skein, change, detail):
    pings = "ping -c 8 -i 0.01 -W 0.1 -s 1472 server; ping -c 1 -W 1 server; true"
    apps = [
        app("change", f"ip link set eth0 {change}; touch listening", on="server"),
        app("ping", LISTENING + pings),
    ]
    result = skein.run(london_and_server(apps=apps))
    assert details(result, "london") == [detail] * 8 + ["delivered" if detail == "eth0_mtu" else detail]
    assert received(result.app_output("ping")) == [0, detail == "eth0_mtu"]
    assert {row["node"] for row in result.packets if row["from"] == "london"} == {"server"}
    skein("replay", result.folder, "--out", "again", expect=program.FINISHED)
    refused = details(result, "london").count(detail)
    assert (skein.folder / "again/packets.csv").read_text().count(f",{detail},") == refused


def test_a_frame_past_1500_bytes_is_the_senders_fault(skein):
    command = "ip link set eth0 mtu 9000; ping -c 1 -W 0.2 -s 8000 server; ping -c 1 server"
    result = skein.run(london_and_server(apps=[app("ping", command)]))
    sent = [(row["bytes"], row["detail"], row["node"]) for row in result.packets if row["from"] == "london"]
    assert sent[0] == (8028, "too_big", "london") and len(sent) == 2
    assert received(result.app_output("ping")) == [0, 1]


@pytest.mark.parametrize("hosts", [1, 2])
@pytest.mark.parametrize("version", [4, 6])
def test_a_sender_learns_its_receivers_mtu(skein, version, hosts):
    ping = f"ping -{version} -c 1 -W 1 -s 1400 london"
    apps = [
        app("own", "cat /sys/class/net/eth0/mtu"),
        app(
            "ping",
            f"{ping} -M do; {ping}; ip route get {'10.0.0.1' if version == 4 else 'fd00::1'}",
            on="server",
        ),
    ]
    result = skein.run(london_and_server(hosts, london={"mtu": 1300}, apps=apps), "--hosts", hosts)
    assert result.app_output("own") == "1300\n"
    output = result.app_output("ping")
    assert re.search(
        r"From Madrid-Spain .*(Frag needed and DF set \(mtu = |Packet too big: mtu=)1300", output
    )
    assert received(output) == [0, 1] and " mtu 1300" in output
    assert details(result, "server") == ["too_big", "delivered", "delivered"]


def test_the_network_cuts_a_packet_that_may_be_cut(skein):
    apps = [app("ping", "ping -c 1 -M dont -s 1472 london; ping -c 1 -M dont -s 2000 london", on="server")]
    result = skein.run(london_and_server(london={"mtu": 1300}, apps=apps))
    assert received(result.app_output("ping")) == [1, 1]
    assert [row["bytes"] for row in result.packets if row["from"] == "server"] == [1300, 220, 1300, 220, 548]


@pytest.mark.parametrize("family, address", [("AF_INET", "10.0.0.2"), ("AF_INET6", "fd00::2")])
def test_fq_codel_keeps_a_datagrams_fragments_together(skein, family, address):
    sender = f"""
import socket
sender = socket.socket(socket.{family}, socket.SOCK_DGRAM)
for _ in range(100):
    sender.sendto(bytes(4000), ("{address}", 9))
"""
    link = {"up_rate": "30 Mbit/s", "queue": "1000 packets", "discipline": "fq_codel"}
    result = skein.run(london_and_server(london=link, apps=[app("send", python(sender))]))
    rows = [row for row in result.packets if row["from"] == "london" and row["fate"] == "delivered"]
    assert len(rows) > 290 and all(row["fragment"] for row in rows)
    assert rows == sorted(rows, key=lambda row: row["due_ns"])


@pytest.mark.parametrize("algorithm", ALLOWED)
def test_tcp_uses_the_congestion_control_that_the_scenario_names(any_user, algorithm):
    flap = f"ip link set eth0 down; ip link set eth0 up; {until_routed(4)}; {until_routed(6)}; "
    apps = [server(TCP_SINK), app("client", flap + LISTENING + python(TCP_SOURCE))]
    settings = london_and_server(duration="4 s", endpoint={"congestion_control": algorithm}, apps=apps)
    result = any_user.run(settings)
    assert result.app_output("client").split() == result.app_output("server").split()[::2] == [algorithm] * 2
    assert result.summary["hosts"][0]["congestion_control"] == [algorithm]


def test_a_congestion_control_that_the_kernel_lacks_is_refused(skein):
    run = skein.start_run(scenario(endpoint={"congestion_control": "imaginary"})).wait()
    assert run.status not in program.FINISHED
    assert 'london asks for congestion_control "imaginary"' in run.stderr


def test_each_endpoint_has_its_own_names_and_name_server(any_user):
    look_up = "getent ahostsv4 {} | head -n 1 | cut -d ' ' -f 1"
    edit = "echo nameserver 10.0.0.2 > /etc/resolv.conf; echo 10.1.1.1 mine >> /etc/hosts; touch edited"
    edited = "until test -e edited; do sleep 0.05; done; "
    both = f"{LISTENING}{edited}{look_up.format('far.test')}; {look_up.format('mine')}; echo end"
    settings = london_and_server(
        apps=[
            server(NAME_SERVER),
            app("edit", edit),
            {"on": ["london", "rome", "tokyo"], "name": "ask", "command": both},
        ]
    )
    settings["endpoints"] += [endpoint("rome"), endpoint("tokyo", name_servers="server")]
    result = any_user.run(settings)
    assert result.app_output("ask-london").split() == ["10.9.8.7", "10.1.1.1", "end"]
    assert result.app_output("ask-rome").split() == ["end"]
    assert result.app_output("ask-tokyo").split() == ["10.9.8.7", "10.9.8.7", "end"]


def test_replacing_the_machines_files_does_not_uncover_an_endpoints(skein):
    # This is "the machine's" /etc, seen only by this run.
    etc = skein.folder / "etc"
    etc.mkdir()
    for name in "passwd", "hosts", "nsswitch.conf":
        shutil.copy(Path("/etc", name), etc)
    (etc / "resolv.conf").symlink_to("/run/absent/resolv.conf")
    cover = 'mount --bind "$0" /etc && exec "$@"'
    skein.prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", cover, etc]
    command = f"touch started; {LISTENING}getent ahostsv4 new-york | head -n 1; cat /etc/resolv.conf"
    run = skein.start_run(scenario(duration="60 s", apps=[app("look-up", f"{command}; touch ended")]))
    wait_until((skein.folder / "started").exists, "the application")
    for name in "hosts", "nsswitch.conf", "resolv.conf":
        (etc / "new").write_text("# Nothing.\n")
        (etc / "new").rename(etc / name)
    (skein.folder / "listening").touch()
    wait_until((skein.folder / "ended").exists, "the look-up")
    run.signal(signal.SIGINT)
    assert (
        run.result().app_output("look-up").split() == "10.0.0.2 STREAM new-york nameserver 127.0.0.1".split()
    )


@pytest.mark.parametrize("options", ["noatime", "strictatime,nodiratime"])
def test_endpoints_start_however_the_machine_keeps_access_times(any_user, options):
    if os.geteuid() != 0:
        pytest.skip("only root can change how /proc is mounted")
    remount = f'mount -o remount,bind,{options} /proc && mount -o remount,bind,{options} /sys && exec "$@"'
    any_user.prefix = ["unshare", "--mount", "sh", "-c", remount, "sh", *any_user.prefix]
    result = any_user.run(scenario(duration="2 s", apps=[app("ping", "ping -c 1 new-york")]))
    assert received(result.app_output("ping")) == [1]


@pytest.mark.parametrize("family, address", [("AF_INET", "10.0.0.2"), ("AF_INET6", "fd00::2")])
def test_every_datagram_to_a_closed_port_is_answered(skein, family, address):
    sender = f"""
import socket
sender = socket.socket(socket.{family}, socket.SOCK_DGRAM)
for _ in range(300):
    sender.sendto(b"", ("{address}", 9))
"""
    # Older kernels have these limits for the whole machine, and newer ones have higher defaults.
    limits = (
        "(cd /proc/sys/net/ipv4; echo 50 > icmp_msgs_burst; echo 1000 > icmp_msgs_per_sec); touch listening"
    )
    apps = [app("limit", limits, on="server"), app("send", LISTENING + python(sender))]
    result = skein.run(london_and_server(apps=apps))
    assert details(result, "server") == ["delivered"] * 300


def test_expired_probes_are_loss_with_a_column_of_their_own(skein):
    run = skein.start_run(london_and_server(apps=[app("trace", "traceroute -n -N 1 server")]))
    result = run.result()
    expired = details(result, "london").count("ttl")
    assert result.summary["real"]["expired"] == expired >= 6
    share = 100 * result.summary["real"]["delivered"] / len(result.packets)
    assert f"{share:.2f}% delivered, {expired} no_link ({expired} whose TTL ran out)" in run.stdout
    flows = result.table("flows")
    assert all(row["packets"] - row["delivered"] == row["no_link"] == row["expired"] for row in flows)
    assert sum(row["expired"] for row in flows) == expired
    assert "its TTL ran out" in skein("explain", result.folder, "--from", "london").stdout


def test_a_run_says_what_was_sent_to_addresses_that_nobody_has(skein):
    command = "for _ in 1 2 3; do echo > /dev/udp/224.0.0.251/5353; done; ping -c 1 -W 0.1 10.0.7.7; true"
    run = skein.start_run(scenario(duration="2 s", apps=[app("stray", f"bash -c '{command}'")]))
    assert run.result().summary["real"]["unaddressed"] == {
        "packets": 4,
        "most": [
            {"from": "london", "protocol": 17, "dst_port": 5353, "packets": 3},
            {"from": "london", "protocol": 1, "dst_port": 0, "packets": 1},
        ],
    }
    assert "4 packets were for addresses that no endpoint has: 3 from london to UDP port 5353" in run.stdout
