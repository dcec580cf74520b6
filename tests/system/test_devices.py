"""Devices on an endpoint's LAN, `skein attach`, and notices for a server."""

import json
import os

import pytest
from support import link_probe
from support.offline import world
from support.program import BAD_INPUT, FINISHED
from support.waiting import wait_until

PROBE = ("python3", "-S", link_probe.__file__)
SERVE = " ".join(PROBE) + " serve"
needs_taps = pytest.mark.skipif(not os.access("/dev/net/tun", os.W_OK), reason="needs /dev/net/tun")


def start(skein, endpoints, apps=(), hosts=2):
    """`a` is endpoint 0, and the server `v` is endpoint 1."""
    settings = world(duration="600 s", time={"dilation": 0}, record={}, host_timeout="60 s", apps=list(apps))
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


def test_devices_share_their_endpoints_link_with_or_without_nat(skein):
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
    first = skein.start("exec", "b.phone", "--", *PROBE, "punch", "c", 40_000)
    wait_until(lambda: first.stdout, "the first packet")
    on(skein, "b.phone", "sh", "-c", "until ping -c 1 c; do :; done")
    second = skein.start("exec", "laptop", "--", *PROBE, "punch", "b", 40_000)
    wait_until(lambda: "heard 10.0.0.4 40000" in first.stdout and "heard" in second.stdout, "a punched hole")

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


@needs_taps
def test_attach_joins_a_namespace_a_tap_and_an_interface(skein):
    """The run and all that is attached to it are in namespaces of the test's own."""
    holder = skein.spawn(["unshare", "-Urn", "sh", "-c", "ip link set lo up; echo; exec sleep 600"], "holder")
    wait_until(lambda: holder.stdout, "a namespace")
    skein.prefix = outside = ["nsenter", "-t", holder.process.pid, "-U", "-n", "--preserve-credentials"]

    def shell(prefix, script):
        return skein.spawn([*prefix, "sh", "-ec", script], "shell").wait(0).stdout.strip()

    def namespace():
        inner = skein.spawn([*outside, "unshare", "-n", "sh", "-c", "echo; exec sleep 600"], "inner")
        wait_until(lambda: inner.stdout, "a namespace")
        holders.append(inner)
        return inner.process.pid, ["nsenter", "-t", inner.process.pid, "-U", "-n", "--preserve-credentials"]

    def attach(*options):
        cable = skein.start("attach", "a", *options)
        wait_until(lambda: cable.stdout or cable.status is not None, "the cable")
        assert cable.status is None, str(cable)
        return cable

    holders = [holder]
    run = start(skein, {}, [{"on": "v", "command": SERVE}])
    ask = " ".join(PROBE) + " ask"

    pid, container = namespace()
    first = attach("--netns", pid)
    assert shell(container, f"{ask} 10.0.0.2; {ask} fd00::2").split() == ["10.16.0.100", "fd00::10:64"]

    # A veth leaves checksums out and sends segments joined, as a card may receive them.
    pid, phone = namespace()
    shell(outside, f"ip link add spare up type veth peer wire netns {pid}")
    second = attach("--interface", "spare")
    assert "use 10.16.0.101/24" in second.stdout
    shell(
        phone,
        "ip link set wire up; ip address add 10.16.0.101/24 dev wire; ip route add default via 10.16.0.1",
    )
    assert shell(phone, f"{ask} 10.0.0.2; {' '.join(PROBE)} tcp 10.0.0.2") == "10.16.0.101"

    first.signal(2)
    first.wait(0)
    assert "skein0" not in shell(container, "ip link")
    third = attach("--tap", "tap7")
    shell(
        outside,
        "ip link set tap7 up; ip address add 10.16.0.100/24 dev tap7; ip route add default via 10.16.0.1",
    )
    assert shell(outside, f"{ask} 10.0.0.2") == "10.16.0.100"

    for options, cause in [
        (("--interface", "tap7"), "name a spare interface"),
        (("--interface", "none"), "there is no interface"),
        (("--tap", "tap7"), "--interface"),
        (("--netns", skein.folder / "none"), "cannot enter"),
        ((), "say what to attach"),
    ]:
        assert cause in skein("attach", "a", *options, expect=BAD_INPUT).stderr
    assert "no endpoint" in skein("attach", "z", "--tap", "tap8", expect=BAD_INPUT).stderr

    result = finish(skein, run)
    for cable in (second, third):
        cable.wait(0)
    for each in holders:
        each.signal(9)
        each.wait()
    assert sum(row["bytes"] for row in result.packets if row["from"] == "a") > 1_000_000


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
