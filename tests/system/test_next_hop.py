"""The next hop, and the routers beyond it, answer as real ones do."""

import shlex

import pytest
from support.program import DEGRADED, FINISHED
from support.scenario import scenario

NEXT_HOP = "02:00:00:00:00:02"
# Asks by hand, as Scapy and arping do: for an address that nobody has, and then for the next hop.
ASK = """
import socket
link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
link.bind(("eth0", 0x806))
own = link.getsockname()[4] + socket.inet_aton("10.0.0.1")
for target in "10.9.9.9", "10.255.255.254":
    request = bytes.fromhex("0806 0001 0800 0604 0001") + own + bytes(6) + socket.inet_aton(target)
    link.send(b"\\xff" * 6 + own[:6] + request)
answer = link.recv(100)
print(answer[21], answer[22:28].hex(":"), socket.inet_ntoa(answer[28:32]), answer[32:42] == own)
"""
# Answers come in order, so all have come once the last question has its own.
FLOOD = """
import itertools, select, socket
def ask(link, number):
    own = link.getsockname()[4] + number.to_bytes(4, "big")
    request = bytes.fromhex("0806 0001 0800 0604 0001") + own + bytes(6) + socket.inet_aton("10.255.255.254")
    link.send(b"\\xff" * 6 + own[:6] + request)
    return own
link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
link.bind(("eth0", 0x806))
for _ in range(200_000):
    ask(link, 0)
for number in itertools.count(1):
    own = ask(link, number)
    while select.select([link], [], [], 0.1)[0]:
        if link.recv(100)[32:42] == own:
            print(200_000 + number - int(open("/sys/class/net/eth0/statistics/rx_packets").read()))
            raise SystemExit
"""
# Prints the TTL in each router's quote, and whether an IPv4 quote's checksum is right.
TRACE = """
import socket, struct, sys
six = sys.argv[1] == "6"
family = socket.AF_INET6 if six else socket.AF_INET
errors = socket.socket(family, socket.SOCK_RAW, socket.IPPROTO_ICMPV6 if six else socket.IPPROTO_ICMP)
probe = socket.socket(family, socket.SOCK_DGRAM)
for ttl in 1, 2, 3:
    probe.setsockopt(*((41, socket.IPV6_UNICAST_HOPS) if six else (0, socket.IP_TTL)), ttl)
    probe.sendto(b"?", ("new-york", 9))
    quote = errors.recv(2000)[8 if six else 28 :]
    print(quote[7 if six else 8], six or sum(struct.unpack("!10H", quote[:20])) % 0xFFFF == 0)
"""


def run_on_london(skein, command, **settings):
    return skein.run(scenario(apps=[{"name": "app", "on": "london", "command": command}], **settings))


def test_a_program_that_asks_for_the_next_hop_is_answered_and_loses_nothing(any_user):
    result = run_on_london(any_user, f"python3 -S -c {shlex.quote(ASK)}")
    assert result.app_output("app") == f"2 {NEXT_HOP} 10.255.255.254 True\n"
    assert [row["detail"] for row in result.packets] == ["no_route"]


@pytest.mark.alone  # Questions outrun their answers only on four cores or more.
def test_each_question_of_a_flood_has_an_answer_or_a_row(skein):
    app = {"name": "app", "on": "london", "command": f"python3 -S -c {shlex.quote(FLOOD)}"}
    result = skein.run(scenario(duration="4 s", apps=[app]), expect=(*FINISHED, DEGRADED))
    assert len(result.packets) == int(result.app_output("app"))


@pytest.mark.parametrize("version, next_hop", [(4, "10.255.255.254"), (6, "fe80::1")])
def test_the_kernel_finds_the_next_hop_by_itself(skein, version, next_hop):
    result = run_on_london(
        skein,
        "ip link set eth0 arp on; until ip -6 neighbour | grep -q PERMANENT; do sleep 0.01; done; "
        f"ip neighbour del {next_hop} dev eth0; ping -{version} -c 1 new-york >&2; "
        f"ip neighbour show {next_hop}",
    )
    assert NEXT_HOP in result.app_output("app") and "REACHABLE" in result.app_output("app")
    # With ARP on, the kernel also reports its IPv6 multicast groups. A solicitation would have 72 bytes.
    assert [row["fate"] for row in result.packets if row["bytes"] != 76] == ["delivered"] * 2


@pytest.mark.parametrize("version", [4, 6])
def test_a_router_quotes_a_probe_with_the_ttl_that_reached_it(skein, version):
    result = run_on_london(skein, f"python3 -S -c {shlex.quote(TRACE)} {version}")
    assert result.app_output("app") == "1 True\n" * 3


def test_a_server_that_is_down_gets_no_answer_to_a_packet_that_is_too_big(skein):
    ping = "ping -n -c 1 -W 0.1 -M do"
    settings = scenario(
        duration="2 s",
        gateways=[{"name": "g", "lat": 40, "lon": -3}],
        pops=[{"name": "p", "lat": 40.5, "lon": -3.5}],
        endpoints=[{"name": "a", "pop": "p"}, {"name": "b", "pop": "p", "mtu": 1300}],
        events=[{"at": "0 s", "node": "a", "down": True}],
        apps=[{"on": "a", "command": f"{ping} b; {ping} -s 1400 b; true"}],
    )
    result = skein.run(settings)
    small, large = [(row["to"], row["fate"], row["detail"]) for row in result.packets]
    assert small == large and large[:2] == ("b", "no_link")
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]
