"""What holds for an endpoint's one dish holds for each link, server, device and satellite."""

import json

import pytest
from support.offline import MS, Packet, event, send, world
from test_devices import ASK, PROBE, SERVE, finish, on, start

LINKS = [{"name": "x"}, {"name": "y"}, {"name": "z", "ground": True}]
LARGE = " ".join(PROBE) + " large"


def shell(skein, where, script):
    return on(skein, where, "sh", "-ec", script).split()


@pytest.mark.parametrize("nat", [False, True])
def test_a_socket_with_no_address_learns_the_paths_mtu(skein, nat):
    endpoints = {
        "a": {"links": LINKS, "devices": ["tv"], "nat": nat},
        "v": {"mtu": 1300},
        "board": {"satellite": "s/0/0"},
    }
    run = start(skein, endpoints, [{"on": "v", "command": SERVE}])
    both = f"{LARGE} v; {LARGE} fd00::2"
    assert shell(skein, "board", both) == ["10.0.0.3", "fd00::3"]
    assert shell(skein, "tv", both) == (["10.0.0.1", "fd00::1"] if nat else ["10.16.0.2", "fd00::10:2"])
    for change, number in ("x up", 1), ("x down", 4), ("y down", 5):
        assert shell(skein, "a", f"ip link set {change}; {both}") == [f"10.0.0.{number}", f"fd00::{number}"]
    finish(skein, run)


def test_a_call_to_a_fleet_learns_the_paths_mtu_over_each_dish(skein):
    serving = skein("sky", skein.write(world()), "a", "--json").json()["satellites"][0]["satellite"]
    endpoints = {"a": {"links": LINKS}, "cache": {"satellite": [serving], "mtu": 1300}}
    run = start(skein, endpoints, [{"on": "cache", "command": SERVE}])
    for change, number in ("x up", 1), ("x down", 4):
        seen = shell(skein, "a", f"ip link set {change}; {LARGE} 10.96.0.1; {LARGE} fd00::60:1")
        assert seen == [f"10.64.0.{number}", f"fd00::40:{number}"]
    finish(skein, run)


def test_a_programs_own_default_route_holds_for_sockets_with_no_address(skein):
    run = start(skein, {"a": {"links": LINKS}}, [{"on": "v", "command": SERVE}], hosts=1)
    asks = f"{ASK} v; {ASK} v a.x"
    by_z = "ip route replace default via 10.255.255.254 dev z onlink"
    assert shell(skein, "a", f"ip route delete default dev x; {asks}") == ["10.0.0.3", "10.0.0.1"]
    assert shell(skein, "a", f"{by_z}; {asks}") == ["10.0.0.4", "10.0.0.1"]
    finish(skein, run)


def test_a_program_may_spread_flows_over_links_or_have_no_default_route(skein):
    script = """
send() { for port in $(seq $1 $2); do echo >/dev/udp/10.0.0.2/$port || :; done; }
while ip route delete default; do :; done
send 1 10
echo 1 >/proc/sys/net/ipv4/fib_multipath_hash_policy
ip route add default nexthop via 10.255.255.254 dev x onlink nexthop via 10.255.255.254 dev z onlink
send 101 200
"""
    run = start(skein, {"a": {"links": LINKS}}, hosts=1)
    on(skein, "a", "bash", "-ec", script)
    rows = [row for row in finish(skein, run).packets if row["to"] == "v"]
    assert {row["dst_port"] for row in rows} == set(range(101, 201))
    assert {row["from"] for row in rows} == {"a.x", "a.z"}


@pytest.mark.parametrize("source", ["", "-I z", "-I a.y"])
def test_ping_learns_the_paths_mtu_however_it_picks_its_link(skein, source):
    run = start(skein, {"a": {"links": LINKS}, "v": {"mtu": 1300}}, hosts=1)
    for to, second_link in ("10.0.0.2", "10.0.0.3"), ("fd00::2", "fd00::3"):
        shell(
            skein, "a", f"until ping -c 1 -W 60 -s 1400 {source.replace('a.y', second_link)} {to}; do :; done"
        )
    assert [row["detail"] for row in finish(skein, run).packets if row["detail"]] == ["too_big"] * 2


def test_nothing_from_the_address_of_a_link_that_is_down_leaves_by_another(skein):
    program = """
import errno, os, socket
for link in "xy":
    sockets = [socket.socket(family, socket.SOCK_DGRAM) for family in (socket.AF_INET, socket.AF_INET6)]
    for own in sockets:
        own.bind((f"a.{link}", 0))
    os.system(f"ip link set {link} down")
    for own in sockets:
        try:
            own.sendto(b"?", ("v", 7))
        except OSError as error:
            print(errno.errorcode[error.errno])
"""
    run = start(skein, {"a": {"links": LINKS}}, hosts=1)
    assert on(skein, "a", "python3", "-Sc", program).split() == ["ENETUNREACH"] * 4
    assert not finish(skein, run).packets


@pytest.mark.parametrize("nat", [False, True])
def test_a_device_reaches_each_address_of_its_endpoint_over_the_lan(skein, nat):
    run = start(skein, {"a": {"links": LINKS, "devices": ["tv"], "nat": nat}}, hosts=1)
    shell(skein, "tv", "for to in a a.y a.z; do ping -4 -c 1 -W 60 $to; ping -6 -c 1 -W 60 $to; done")
    assert not finish(skein, run).packets


def test_routers_are_named_once_whichever_link_hears_them(skein):
    run = start(skein, {"a": {"links": LINKS}}, hosts=1)
    for link in "yx":
        on(skein, "a", "sh", "-c", f"ping -n -c 1 -W 60 -t 1 -I {link} v; true")
        assert shell(skein, "a", "grep -c '^10.128.* s/' /etc/hosts") == ["1"]
    finish(skein, run)


def test_a_server_whose_gateway_is_down_is_told_the_mtu_of_a_ground_link(skein):
    link = {"name": "z", "ground": True, "mtu": 1300}
    run = start(skein, {"a": {"links": [link]}}, [{"on": "a", "command": SERVE}])
    skein.wait_for_run_time(run, skein("event", "--json", "node=g", "down=true").json()["at_ns"] / 1e9)
    assert shell(skein, "v", f"{LARGE} a; {LARGE} fd00::1") == ["10.0.0.2", "fd00::2"]
    assert {row["fate"] for row in finish(skein, run).packets if row["from"] == row["to"]} == {"delivered"}


@pytest.mark.parametrize("where", [{"gateway": "g"}, {"satellite": "s/0/0"}])
def test_the_api_tells_of_a_down_that_ends_within_an_epoch(skein, where):
    settings = world(
        duration="600 s",
        time={"dilation": 0, "epoch": "1 s"},
        endpoints=[{"name": "v", **where}],
        events=[
            event(second * 1000 * MS, (second * 1000 + 900) * MS, node="v", down=True)
            for second in range(600)
        ],
        apps=[
            {
                "on": "v",
                "name": "asks",
                "command": "for _ in 1 2 3; do curl -s $SKEIN_API/link; sleep 0.2; done",
            }
        ],
        end_with="asks",
    )
    result = skein.run(settings)
    answers = [json.loads(line) for line in result.app_output("asks").splitlines()]
    expected = ["outage" if answer["time_ns"] % (1000 * MS) < 900 * MS else "up" for answer in answers]
    assert len(answers) == 3 and [answer["state"] for answer in answers] == expected
    assert not result.table("notices")


def test_the_api_gives_a_server_the_delay_that_an_event_adds(skein):
    apps = [{"on": "v", "name": "asks", "command": "curl -s $SKEIN_API/link"}]
    endpoints = [{"name": "v", "gateway": "g", "ground_delay": "5 ms"}]
    events = [{"at": "0 s", "node": "v", "delay": "30 ms"}]
    result = skein.run(
        world(duration="600 s", endpoints=endpoints, events=events, apps=apps, end_with="asks")
    )
    assert json.loads(result.app_output("asks"))["delay_ns"] == 35 * MS


def test_an_exported_host_name_is_the_endpoints_or_the_devices(skein):
    skein.environment["HOSTNAME"] = "machine"
    apps = [{"on": name, "name": name, "command": "printenv HOSTNAME"} for name in ("a", "tv")]
    result = skein.run(world({"devices": ["tv"]}, duration="600 s", end_with=["a", "tv"], apps=apps))
    assert [result.app_output(name) for name in ("a", "tv")] == ["a\n", "a.tv\n"]


@pytest.mark.parametrize("ends", [("a.z", "v"), ("v", "a.z")])
def test_a_ground_path_has_no_router_to_look_at_the_ttl_before_the_size(skein, ends):
    settings = world({"links": [{"name": "z", "ground": True, "mtu": 1300}]})
    result = send(skein, settings, [Packet(MS, *ends, size, ttl=1) for size in (1301, 1300)])
    assert [row["detail"] or row["fate"] for row in result.packets] == ["too_big", "delivered"]


def test_what_follows_a_packet_in_its_frame_is_no_part_of_it(skein):
    program = """
import socket
own = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
own.bind(("eth0", 0))
udp = "03e807d0000c000064617461"
ipv4 = "0800" "4500002000010000401166ca0a0000010a000002"
ipv6 = "86dd" "60000000000c1140" + "".join("fd" + "0" * 29 + last for last in "12")
for header in ipv4, ipv6:
    for padding in 14, 1400:
        own.send(bytes.fromhex("020000000002" * 2 + header + udp) + bytes(padding))
"""
    run = start(skein, {"v": {"mtu": 1300}}, hosts=1)
    on(skein, "a", "python3", "-Sc", program)
    rows = [(row["bytes"], row["fate"]) for row in finish(skein, run).packets if row["from"] == "a"]
    assert rows == [(size, "delivered") for size in (32, 32, 52, 52)]
