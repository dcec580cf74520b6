"""Open bugs of real packets' way in and out."""

import shlex
import statistics

import pytest
from marks import open_bug
from support.offline import MS, world
from test_devices import datagrams_taken, ends_of_datagrams, on, send, start
from test_neighbours import BUSY, IDLE, check_flows, downloads


def python(program):
    return f"python3 -Sc {shlex.quote(program)}"


@open_bug("lan-row-wrong-when-tracking-shows-nothing")
def test_what_stateless_nat_leads_to_a_device_that_is_down_is_lost(skein):
    run = start(skein, {"a": {"devices": ["tv", "phone"]}}, hosts=1)
    rules = """add table ip own; add chain ip own raw { type filter hook prerouting priority -300; };
        add rule ip own raw udp dport 7000 ip daddr set 10.16.0.2"""
    on(skein, "a", "nft", rules)
    on(skein, "tv", "ip", "link", "set", "eth0", "down")
    send(skein, "v", (7, 7000), ["10.0.0.1"], 1)
    assert ends_of_datagrams(skein, run) == ["eth0_down"]


STREAM = """
import socket, time
own = socket.socket(type=socket.SOCK_DGRAM)
for _ in range(10_000):
    own.sendto(b"x", ("10.0.0.1", 7000))
    time.sleep(0.0001)
"""


@open_bug("frames-for-an-old-hardware-address", is_steady=False)
def test_a_new_hardware_address_loses_nothing(skein):
    run = start(skein, {}, hosts=1)
    sender = skein.start("exec", "v", "--", "sh", "-c", python(STREAM))
    changes = "for n in $(seq 10 99); do ip link set eth0 address 02:00:00:00:00:$n; sleep 0.02; done"
    on(skein, "a", "sh", "-c", changes)
    sender.wait(0)
    on(skein, "v", "ping", "-c", 1, "-W", 60, "a")
    taken = datagrams_taken(skein, "a")
    assert ends_of_datagrams(skein, run).count("delivered") == taken


TAGGED = """
import contextlib, socket, struct
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
wire.setsockopt(263, 15, 1)  # PACKET_VNET_HDR
wire.bind(("eth0", 0))
addresses = bytes([255] * 6) + wire.getsockname()[4]
wire.send(bytes(10) + addresses + bytes.fromhex("8100000588b5") + bytes(48))
udp = struct.pack(">BBHHHBBH", 0x45, 0, 48, 1, 0, 64, 17, 0) + bytes([10, 0, 0, 1, 10, 0, 0, 2]) + bytes(3028)
with contextlib.suppress(OSError):  # It says that it is TCP, so its own kernel refuses it.
    wire.send(struct.pack("<BBHHHH", 1, 1, 54, 1000, 34, 16) + addresses + bytes([8, 0]) + udp)
"""


@open_bug("tagged-frames-get-a-second-row", is_steady=False)
def test_a_tagged_frame_has_one_row(skein):
    result = skein.run(world(apps=[{"on": "a", "command": python(TAGGED)}]), expect=None)
    assert [row["detail"] for row in result.packets] == ["no_route"]


@open_bug("tcp-is-reordered-on-its-way-in", is_steady=False)
@pytest.mark.busy
def test_small_writes_arrive_in_order(skein):
    users = [f"user{number}" for number in range(4)]
    endpoints = [{"name": name, "lat": 47, "lon": 7, "queue": "5 s"} for name in users]
    endpoints += [{"name": f"for-{name}", "gateway": "g"} for name in users]
    server = "echo 4096 >/proc/sys/net/ipv4/tcp_notsent_lowat; iperf3 -s"
    client = "iperf3 -c for-{} -R -t 8 -C bbr -l 4000 >/dev/null; nstat -asz TcpExtTCPOFOQueue"
    apps = [{"on": f"for-{name}", "command": server} for name in users]
    apps += [{"on": name, "name": name, "start": "1 s", "command": client.format(name)} for name in users]
    result = skein.run(world(duration="11 s", record={}, endpoints=endpoints, apps=apps), expect=None)
    assert [result.app_output(name).split()[2:3] for name in users] == [["0"]] * 4


READER = """
import socket
own = socket.socket(type=socket.SOCK_DGRAM)
own.bind(("", 7000))
while True:
    own.recv(2000)
"""
PAIRS = """
import socket, time
own = socket.socket(type=socket.SOCK_DGRAM)
for _ in range(100):
    for _ in range(2):
        own.sendto(bytes(1400), ("10.0.0.1", 7000))
    time.sleep(0.0073)
"""


@open_bug("packet-pairs-arrive-too-close", is_steady=False)
def test_a_pair_keeps_its_spacing(skein):
    apps = [
        {"on": "a", "command": python(READER)},
        {"on": "v", "start": "0.5 s", "command": python(PAIRS)},
    ]
    result = skein.run(world({"down_rate": "100 Mbit/s"}, duration="3 s", apps=apps), expect=None)
    rows = [row for row in result.packets if row["dst_port"] == 7000]
    gaps = [two["released_ns"] - one["released_ns"] for one, two in zip(rows[::2], rows[1::2])]
    assert statistics.median(gaps) == pytest.approx(114_240, rel=0.1)


@open_bug("other-downloads-fill-bbrs-queue", is_steady=False)
@pytest.mark.busy
def test_bbrs_queue_does_not_depend_on_its_neighbours(skein):
    def wait(others):
        result = skein.run(downloads({"bbr": ({"down_rate": "40 Mbit/s"}, "-C bbr"), **others}), expect=None)
        rows = [row for row in result.packets if row["to"] == "bbr" and row["sent_ns"] > 2500 * MS]
        assert rows
        return statistics.mean(row["wait_ns"] for row in rows)

    assert wait(BUSY) < wait(IDLE) + 2 * MS


@open_bug("other-downloads-fill-bbrs-queue", is_steady=False)
@pytest.mark.busy
def test_acknowledgements_do_not_depend_on_neighbours_on_four_cores(skein):
    check_flows(skein, BUSY)
