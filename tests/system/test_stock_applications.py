"""Unmodified programs see the network that the model describes."""

import collections
import hashlib
import json
import random
import re
import statistics
import struct
import sys

import pytest
from support.geometry import light_time_s
from support.scenario import PLACES, background_load, endpoint, scenario

pytestmark = pytest.mark.alone

FROZEN = {"dilation": 0}
FAST = "100 Gbit/s"


def on_hosts(hosts, *names):
    return [endpoint(name, host=f"h{index % hosts}") for index, name in enumerate(names)]


@pytest.mark.parametrize("hosts", [1, 3])
def test_ping_sees_lights_time(skein, hosts):
    settings = scenario(
        duration="4 s",
        time=FROZEN,
        endpoints=on_hosts(hosts, "london", "new-york"),
        terminal={"up_rate": FAST, "down_rate": FAST},
        satellite={"rate": FAST},
        isl={"rate": FAST},
        apps=[{"on": "london", "name": "ping", "command": "exec ping -n -c 150 -i 0.02 new-york"}],
    )
    result = skein.run(settings, "--hosts", hosts)
    output = result.app_output("ping")
    light_ms = 2e3 * light_time_s("london", "new-york")
    assert float(re.search(r"mdev = ([\d.]+)/", output)[1]) >= light_ms - 0.001

    replies = {int(seq): float(ms) for seq, ms in re.findall(r"icmp_seq=(\d+) .*time=([\d.]+) ms", output)}
    assert len(replies) > 50 and list(replies) == list(range(1, len(replies) + 1))
    for row in result.packets:
        assert row["propagation_ns"] / 1e6 == pytest.approx(light_ms / 2, abs=0.02)
    # Where the machine stalled, the rows must own up to it, and ping must see no more than they say.
    excused_ms = 0
    if result.summary["verdict"] != "valid":
        lateness = [(row["released_ns"] - row["due_ns"]) / 1e6 for row in result.packets]
        excused_ms = 2 * statistics.quantiles(lateness, n=4)[2]
    assert statistics.median(replies.values()) <= light_ms + 0.3 + excused_ms


def test_iperf3_fills_a_link_and_never_exceeds_it(skein):
    lat, lon = PLACES["madrid"]
    client = "exec iperf3 --client server --time 6 --interval 0.5 --json --get-server-output"
    settings = scenario(
        duration="9 s",
        time=FROZEN,
        gateways=[{"name": "g", "lat": lat, "lon": lon}],
        endpoints=[
            endpoint("madrid", up_rate="100 Mbit/s", queue="100 ms", rate_at_min_elevation="100 %"),
            {"name": "server", "gateway": "g", "ground_delay": "2 ms"},
        ],
        apps=[
            {"on": "server", "command": "exec iperf3 --server --one-off --interval 0.5 --json"},
            {"on": "madrid", "name": "client", "start": "1 s", "command": client},
        ],
    )
    result = skein.run(settings)
    received = json.loads(result.app_output("client"))["server_output_json"]
    goodput = 100e6 * 1448 / 1500
    assert received["end"]["sum_received"]["bits_per_second"] <= goodput * 1.001
    assert (
        statistics.median(each["sum"]["bits_per_second"] for each in received["intervals"]) > 0.95 * goodput
    )

    rows = [row for row in result.packets if row["from"] == "madrid" and row["fate"] == "delivered"]
    sent_ns, lead_ns = 0, None
    for row in sorted(rows, key=lambda row: row["due_ns"]):
        # Over no stretch of time do more bytes arrive than the link can carry, but for one packet.
        sent_ns += row["bytes"] * 80
        lead_ns = min(sent_ns - row["due_ns"], lead_ns if lead_ns is not None else sent_ns)
        assert sent_ns - row["due_ns"] - lead_ns <= 1500 * 80


def test_a_download_lives_through_many_handovers(skein):
    content = random.Random(1).randbytes(6_000_000)
    (skein.folder / "file").write_bytes(content)
    server = f"exec {sys.executable} -m http.server --directory {skein.folder} 8000"
    client = "curl -sS --retry 20 --retry-connrefused --retry-delay 1 madrid:8000/file | sha256sum"
    settings = scenario(
        duration="12 s",
        time={"dilation": 100},
        handover={"slot": "30 s"},
        terminal={"up_rate": "12 Mbit/s"},
        endpoints=on_hosts(3, "london", "madrid"),
        apps=[
            {"on": "madrid", "command": server},
            {"on": "london", "name": "curl", "start": "1 s", "command": client},
        ],
        **background_load(),
    )
    result = skein.run(settings, "--hosts", 3)
    assert result.app_output("curl").split()[:1] == [hashlib.sha256(content).hexdigest()]
    data = [row for row in result.packets if row["from"] == "madrid" and row["bytes"] > 1000]
    assert len({row["dst_port"] for row in data}) == 1, "the connection broke"
    first, last = min(row["sent_ns"] for row in data), max(row["sent_ns"] for row in data)
    assert sum(first < row["time_ns"] < last for row in result.table("handovers")) >= 10


def read_capture(path):
    """Counts IPv4 packets by (protocol, source port, destination port, bytes)."""
    content, offset, packets = path.read_bytes(), 24, collections.Counter()
    link_header = {1: 14, 101: 0}[struct.unpack_from("I", content, 20)[0]]
    while offset < len(content):
        size, protocol = struct.unpack_from("!2xH5xB", content, offset + 16 + link_header)
        ports = struct.unpack_from("!HH", content, offset + 36 + link_header) if protocol != 1 else (0, 0)
        packets[protocol, *ports, size] += 1
        offset += 16 + struct.unpack_from("I", content, offset + 8)[0]
    return packets


@pytest.mark.parametrize("hosts", [1, 3])
def test_rows_agree_with_tcpdump_at_both_ends(skein, hosts):
    names = ("london", "madrid")
    capture = "exec tcpdump -n -U --immediate-mode -B 16384 -s 100 -w - 'ip and {} host '$SKEIN_ENDPOINT"
    after_captures = (
        f'until [ "$(ls {skein.folder}/capturing-* | wc -l)" = 4 ]; do sleep 0.1; done 2> /dev/null; '
    )
    load = "ping -q -c 50 -i 0.01 madrid & iperf3 -c madrid -t 1; iperf3 -c madrid -t 1 -u -b 8M; wait"
    # tcpdump says on stderr when it has begun.
    ready = " 2> >(read -r line; touch {}/capturing-$SKEIN_ENDPOINT-{}; cat >&2)"
    apps = [
        {
            "on": name,
            "name": f"{name}-{end}",
            "command": f'exec bash -c "{capture.format(end)}{ready.format(skein.folder, end)}"',
        }
        for name in names
        for end in ("src", "dst")
    ]
    apps += [
        {"on": "madrid", "command": "exec iperf3 --server"},
        {"on": "london", "start": "1 s", "command": f"{after_captures}{load}; true"},
    ]
    settings = scenario(
        duration="9 s",
        endpoints=on_hosts(hosts, *names),
        terminal={"up_rate": "5 Mbit/s", "queue": "20 ms"},
        apps=apps,
    )
    result = skein.run(settings, "--hosts", hosts)
    assert result.summary["real"]["queue_full"] > 50
    assert {row["protocol"] for row in result.packets} == {1, 6, 17}

    def count(rows):
        return collections.Counter(
            (row["protocol"], row["src_port"] or 0, row["dst_port"] or 0, row["bytes"]) for row in rows
        )

    for name in names:
        sent = (row for row in result.packets if row["from"] == name)
        delivered = (row for row in result.packets if row["to"] == name and row["fate"] == "delivered")
        assert read_capture(result.folder / f"apps/{name}-src.out") == count(sent)
        assert read_capture(result.folder / f"apps/{name}-dst.out") == count(delivered)
