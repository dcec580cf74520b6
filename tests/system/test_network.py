"""An endpoint has an ordinary network, whoever runs the emulator."""

import contextlib
import json
import os
import pty
import re
import shlex
import statistics
import subprocess
import sys
from pathlib import Path

import pytest
from support import program, tcp_trace
from support.cores import MACHINE
from support.scenario import PLACES, endpoint, scenario
from support.waiting import wait_until

FROZEN = {"dilation": 0}
GATEWAY = {"name": "Madrid, Spain", "lat": PLACES["madrid"][0], "lon": PLACES["madrid"][1]}
SERVER = {"name": "server", "gateway": GATEWAY["name"], "ground_delay": "2 ms"}

# Its gaps are random: ping keeps step with iperf3's tick, and tail drop can then shut it out altogether.
SPARSE_SENDER = """
import random, socket, sys, time
random.seed(1)
with socket.socket(type=socket.SOCK_DGRAM) as sender:
    while True:
        time.sleep(random.uniform(0.005, 0.02))
        sender.sendto(b"%d" % time.monotonic_ns(), (sys.argv[1], 9))
"""
SPARSE_RECEIVER = """
import socket, time
with socket.socket(type=socket.SOCK_DGRAM) as receiver:
    receiver.bind(("", 9))
    while True:
        sent = int(receiver.recv(99))
        print(time.monotonic_ns() - sent, flush=True)
"""
# As text, since an ordinary user may not be able to read the checkout.
TCP_TRACE = f"/usr/bin/python3 -c {shlex.quote(Path(tcp_trace.__file__).read_text())}"


def app(name, command, on="london", **settings):
    return {"on": on, "name": name, "command": command, **settings}


def london_and_server(hosts=1, london=None, **settings):
    endpoints = [endpoint("london", host="h0", **(london or {})), {**SERVER, "host": f"h{hosts - 1}"}]
    return scenario(time=FROZEN, gateways=[GATEWAY], endpoints=endpoints, **settings)


@pytest.mark.parametrize("hosts", [1, 3])
def test_stock_programs_work_over_both_ip_versions(any_user, hosts):
    fetch = (
        "curl -sS --retry 5 --retry-connrefused --retry-delay 1 -o /dev/null -w '%{remote_ip} %{http_code}\n'"
    )
    # After its last request, a ping that has had replies waits only one interval, which a stall can outlast.
    pings = "for v in 4 4 6 6 6 6 6 6 6 6 6 6; do ping -$v -c 1 server; sleep 0.15; done"
    settings = london_and_server(
        hosts,
        duration="6 s",
        apps=[
            app("web", "/usr/bin/python3 -m http.server --bind :: 80", on="server"),
            app("irtt-server", "irtt server -i 0", on="server"),
            app("tcpdump", "tcpdump -nl icmp6", on="server"),
            app("ping", pings, start="1 s"),
            app("curl", f"{fetch} http://server && {fetch} -6 http://server", start="1 s"),
            app("irtt", "irtt client -Q -i 10ms -d 500ms --wait=3s -o - server", start="1 s"),
            app("self", "uname -n; ls /sys/class/net/eth0/mtu; curl -sS $SKEIN_API/link"),
        ],
    )
    result = any_user.run(settings, "--hosts", hosts)
    assert re.findall(r"(\d+) received", result.app_output("ping")) == ["1"] * 12
    assert "from server (10.0.0.2)" in result.app_output("ping")
    assert "fd00::1 > fd00::2: ICMP6, echo request" in result.app_output("tcpdump")
    assert result.app_output("curl") == "10.0.0.2 200\nfd00::2 200\n"
    stats = json.loads(result.app_output("irtt"))["stats"]
    assert stats["packets_received"] == stats["packets_sent"] > 10
    assert result.app_output("self").startswith("london\n/sys/class/net/eth0/mtu\n{")
    assert {row["fate"] for row in result.packets} == {"delivered"}


def test_idle_endpoints_and_unknown_names_send_nothing(skein):
    look_up = "getent hosts example.org || getent hosts 192.0.2.1 || echo unknown"
    result = skein.run(scenario(duration="2 s", apps=[app("look-up", look_up)]))
    assert result.app_output("look-up") == "unknown\n"
    assert result.packets == []


def test_names_resolve_whatever_the_machine_looks_them_up_in(skein):
    switch = skein.folder / "nsswitch.conf"
    switch.write_text("passwd: files\nhosts: dns [!UNAVAIL=return]\nprotocols: files\n")
    cover = 'mount --bind "$0" /etc/nsswitch.conf && exec "$@"'
    skein.prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", cover, switch]
    look_up = "getent ahostsv4 new-york | head -n 1; grep -v ^hosts /etc/nsswitch.conf"
    result = skein.run(scenario(duration="2 s", apps=[app("look-up", look_up)]))
    expected = ["10.0.0.2", "STREAM", "new-york", "passwd:", "files", "protocols:", "files"]
    assert result.app_output("look-up").split() == expected


def test_applications_keep_the_users_limit_on_open_files(skein):
    skein.prefix = ["prlimit", "--nofile=1000:"]
    result = skein.run(scenario(duration="2 s", apps=[app("limit", "ulimit -Sn")]))
    assert result.app_output("limit") == "1000\n"


def test_a_folder_that_its_application_shut_is_kept(any_user):
    command = "cd $SKEIN_OUT && mkdir shut && echo 1 > shut/data && echo 2 > kept && chmod 0 shut/data shut"
    result = any_user.run(scenario(duration="2 s", apps=[app("writer", command)]))
    assert (result.folder / "apps/writer/shut/data").read_text() == "1\n"
    assert (result.folder / "apps/writer/kept").read_text() == "2\n"
    assert not list((any_user.folder / "data/skein/live").iterdir())
    assert not list((any_user.folder / "data").rglob("apps"))


def test_a_packet_for_nobody_has_its_row(skein):
    result = skein.run(scenario(duration="1 s", apps=[app("ping", "ping -c 1 -W 0.2 10.0.7.7; true")]))
    assert [(row["from"], row["fate"], row["detail"]) for row in result.packets] == [
        ("london", "no_link", "no_route")
    ]


@pytest.mark.parametrize("hosts", [1, 3])
def test_traceroute_and_mtr_name_the_path_in_both_directions(any_user, hosts):
    # Every mtr numbers its probes alike, so two at once would take each other's answers.
    mtr = "flock $SKEIN_ENDPOINT.lock mtr --report-wide -c 1 -G 1"
    tools = {
        "udp": "traceroute -q 1 -m 64",
        "tcp": TCP_TRACE,
        "ip6": "traceroute -6 -q 1 -m 64",
        "icmp6": f"{mtr} -6",
        "mtr": mtr,
    }
    directions = [("tokyo", "server"), ("server", "tokyo")]
    settings = scenario(
        duration="12 s",
        time=FROZEN,
        gateways=[GATEWAY],
        endpoints=[endpoint("tokyo", host="h0"), {**SERVER, "host": f"h{hosts - 1}"}],
        apps=[
            app(f"{tool}-{a}", f"{command} {b}", on=a)
            for tool, command in tools.items()
            for a, b in directions
        ],
        record={"hops": True},
    )
    result = any_user.run(settings, "--hosts", hosts)
    for a, b in directions:
        sample = next(
            row for row in result.packets if (row["from"], row["to"], row["fate"]) == (a, b, "delivered")
        )
        hops = sorted(
            (row for row in result.table("hops") if row["id"] == sample["id"]), key=lambda row: row["hop"]
        )
        path = [row["to"].replace(", ", "-") for row in hops]
        assert len(path) > 5 and "Madrid-Spain" in path
        for tool in tools:
            assert (
                re.findall(r"^ *\d+(?:\.\|--)? +(\S+)", result.app_output(f"{tool}-{a}"), re.M) == path
            ), tool


def test_ttl_counts_the_routers_passed(skein):
    result = skein.run(scenario(duration="2 s", time=FROZEN, apps=[app("ping", "ping -c 1 new-york")]))
    assert f"ttl={255 - (result.packets[1]['hops'] - 1)} " in result.app_output("ping")


@pytest.mark.parametrize("version, largest", [(4, 1472), (6, 1452)])
def test_the_mtu_is_1500_and_larger_packets_go_as_fragments(skein, version, largest):
    ping = f"ping -{version} -c 1 -W 2 new-york"
    command = f"{ping} -M do -s {largest}; {ping} -M do -s {largest + 1} 2>&1; {ping} -s 4000"
    result = skein.run(scenario(duration="4 s", apps=[app("ping", command)]))
    output = result.app_output("ping")
    assert re.findall(r"^(\d+) bytes from", output, re.M) == [str(largest + 8), "4008"]
    assert "message too long" in output.lower()
    sizes = [row["bytes"] for row in result.packets if row["from"] == "london"]
    assert len(sizes) == 4 and max(sizes) == 1500


def test_a_capture_opens_in_tshark(skein):
    command = "ping -c 3 -i 0.1 new-york && ping -6 -c 2 -i 0.1 new-york"
    result = skein.run(scenario(apps=[app("ping", command)], record={"pcap": True}))
    (capture,) = (path for path in result.folder.rglob("*.pcap*") if "new-york" in path.name)
    listing = subprocess.run(["tshark", "-r", capture], capture_output=True, text=True, check=True).stdout
    assert listing.count("Echo (ping) request") == listing.count("Echo (ping) reply") == 5


def test_applications_are_interrupted_even_under_a_shell(any_user):
    waiter = "sh -c 'trap \"echo interrupted; exit 1\" INT; while :; do sleep 0.05; done'"
    apps = [
        app("piped", f"{waiter} | (trap '' INT; cat); true"),
        app("ping", "ping -q -i 0.2 new-york; true"),
    ]
    result = any_user.run(scenario(duration="2 s", apps=apps))
    assert result.app_output("piped") == "interrupted\n"
    assert "packets transmitted" in result.app_output("ping")


@pytest.mark.parametrize("hosts", [1, 3])
def test_a_guest_runs_on_its_endpoint(skein, hosts):
    endpoints = [endpoint("london", host=f"h{hosts - 1}"), endpoint("new-york", host="h0")]
    run = skein.start_run(scenario(duration="60 s", endpoints=endpoints), "--hosts", hosts)
    skein.wait_for_run_time(run, 0.1)
    script = "cat; echo $SKEIN_ENDPOINT; ping -c 1 new-york; exit 9"
    guest = skein("exec", "london", "--", "sh", "-c", script, stdin="hello\n", expect=9)
    assert guest.stdout.startswith("hello\nlondon\n") and " 1 received" in guest.stdout
    assert "no-such-program" in skein("exec", "london", "--", "no-such-program", expect=127).stderr
    skein("stop")
    assert [row["from"] for row in run.result().packets] == ["london", "new-york"]


def test_a_shell_on_a_terminal_has_job_control_and_ends_with_the_run(skein):
    run = skein.start_run(scenario(duration="60 s"))
    skein.wait_for_run_time(run, 0.1)
    keyboard, terminal = pty.openpty()
    os.set_blocking(keyboard, False)
    argv = ["setsid", "--ctty", "--wait", program.PROGRAM, "exec", "london", "--", "bash", "--norc"]
    shell = subprocess.Popen(argv, stdin=terminal, stdout=terminal, stderr=terminal, env=skein.environment)
    screen = bytearray()

    def type_and_expect(keys, text):
        def is_shown():
            with contextlib.suppress(BlockingIOError):
                screen.extend(os.read(keyboard, 4096))
            return text in screen

        os.write(keyboard, keys)
        wait_until(is_shown, text.decode())

    type_and_expect(b"", b"bash-")
    type_and_expect(b"ping -i 0.1 new-york\n", b"bytes from")
    type_and_expect(b"\x03", b"packets transmitted")
    type_and_expect(b"echo still on $SKEIN_ENDPOINT\n", b"still on london")
    skein("stop")
    run.result()
    shell.wait(30)
    assert b"no job control" not in screen


@pytest.mark.alone
def test_tcp_fills_a_long_fat_path(skein):
    link = {"up_rate": "200 Mbit/s", "down_rate": "200 Mbit/s", "access_delay": "40 ms", "queue": "1 s"}
    await_server = "until grep -qs listening server.log; do sleep 0.05; done"
    settings = scenario(
        duration="60 s",
        end_with="client",  # On a crowded machine, either program can take seconds to open its socket.
        time=FROZEN,
        terminal={**link, "rate_at_min_elevation": "100 %"},
        apps=[
            app("server", "iperf3 --server --forceflush > server.log", on="new-york"),
            app("client", f"{await_server}; iperf3 --client new-york --congestion bbr --time 6"),
        ],
    )
    result = skein.run(settings)
    assert result.summary["real"]["delivered"] == result.summary["real"]["offered"]
    # The kernel's own buffers allow 3 MB in flight, which is 110 Mbit/s here.
    seconds = [0] * 64
    for row in result.packets:
        seconds[row["due_ns"] // 10**9] += row["bytes"] * 8 * (row["from"] == "london")
    assert max(seconds) > 160e6


@pytest.mark.alone
@pytest.mark.parametrize("discipline", ["tail_drop", "head_drop", "fq_codel"])
@pytest.mark.parametrize("sender, receiver", [("london", "server"), ("server", "london")])
def test_only_fq_codel_keeps_a_sparse_flow_quick_beside_a_flood(skein, discipline, sender, receiver):
    link = {"up_rate": "6 Mbit/s", "down_rate": "6 Mbit/s", "queue": "100 packets", "discipline": discipline}
    (skein.folder / "sparse.py").write_text(SPARSE_SENDER)
    (skein.folder / "timer.py").write_text(SPARSE_RECEIVER)
    settings = london_and_server(
        london={**link, "rate_at_min_elevation": "100 %"},
        duration="4 s",
        apps=[
            app("server", "iperf3 --server", on=receiver),
            app("flood", f"iperf3 --client {receiver} -u -b 12M -l 1472 -t 9", on=sender, start="500 ms"),
            app("timer", f"{sys.executable} {skein.folder}/timer.py", on=receiver),
            app("sparse", f"{sys.executable} {skein.folder}/sparse.py {receiver}", on=sender, start="2 s"),
        ],
    )
    result = skein.run(settings)
    sent = [row for row in result.packets if row["dst_port"] == 9]
    rows = [row for row in sent if row["fate"] == "delivered"]
    assert (rows == sent) == (discipline == "fq_codel")
    # The receiver itself saw each packet take as long as its row says. The last few come after it has gone.
    taken = [int(line) for line in result.app_output("timer").split()]
    assert len(rows) >= len(taken) > 5
    assert all(seen >= row["wait_ns"] + row["propagation_ns"] for seen, row in zip(taken, rows))
    # A full queue holds 200 ms. Under head drop it moves at the rate of arrivals, which is twice the link's.
    expected_ms = {"tail_drop": 200, "head_drop": 100, "fq_codel": 1}[discipline]
    assert statistics.median(row["wait_ns"] / 1e6 for row in rows) == pytest.approx(
        expected_ms, rel=0.25, abs=2
    )


@pytest.mark.alone(cores=len(MACHINE))
def test_four_hundred_endpoints_reach_each_other(any_user):
    """While the kernel removes so many namespaces, other tests' programs cannot look up a name."""
    names = [f"e{number}" for number in range(400)]
    settings = scenario(
        duration="10 min",
        endpoints=[
            {"name": name, "lat": 30 + number / 20, "lon": number % 40} for number, name in enumerate(names)
        ],
        apps=[{"on": names, "command": "ping -q -c 1 e$(( (${SKEIN_ENDPOINT#e} + 1) % 400 ))"}],
    )
    run = any_user.start_run(settings)
    wait_until(lambda: any_user.wait_for_run_time(run, 8)["real"]["delivered"] >= 800, "every answer")
    any_user("stop", expect=None)
    result = run.result()
    assert result.summary["real"]["delivered"] == result.summary["real"]["offered"] == 800
