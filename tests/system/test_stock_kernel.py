"""skein on Debian's own kernel, with its default sysctls, for a user with no privileges."""

import platform
import shlex
from pathlib import Path

import pytest
from promises.result import Result
from support import hasty, link_probe
from support.offline import world
from support.program import FINISHED
from support.scenario import endpoint, scenario, to_toml
from support.stock_kernel import USER, run_as_ordinary_user

pytestmark = [
    pytest.mark.busy,
    pytest.mark.slow,
    pytest.mark.xdist_group("stock-kernel"),
    pytest.mark.skipif(platform.machine() != "x86_64", reason="the guest runs this machine's programs"),
]

# What QUIC stacks do: one call sends ten datagrams. Before Linux 6.11 it needs checksum offload.
SEND = """
import socket, time
UDP_SEGMENT = 103
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 1200)
sender.connect(("new-york", 9000))
sender.settimeout(0.5)
while True:
    try:
        sender.send(b"?")
        sender.recv(1)
        break
    except (TimeoutError, ConnectionRefusedError):
        time.sleep(0.1)
sender.send(b"".join(bytes([number]) * 1200 for number in range(10)))
"""
RECEIVE = """
import socket
receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
receiver.bind(("", 9000))
while True:
    data, sender = receiver.recvfrom(65536)
    if data == b"?":
        receiver.sendto(b"!", sender)
    else:
        print(len(data), *set(data), flush=True)
"""


def segmented_udp_script():
    settings = scenario(
        duration="15 s",
        endpoints=[endpoint("london"), endpoint("new-york")],
        apps=[
            {"name": "send", "on": "london", "command": f"python3 -S -c {shlex.quote(SEND)}"},
            {"name": "receive", "on": "new-york", "command": f"python3 -S -c {shlex.quote(RECEIVE)}"},
            {"name": "tcp", "on": "london", "command": "cat /proc/sys/net/ipv4/tcp_congestion_control"},
            {"name": "hasty", "on": "london", "command": hasty.COMMAND},
        ],
    )
    return f"""
        python3 -S -c 'import fcntl, socket, time'  # Files come slowly the first time.
        echo {shlex.quote(to_toml(settings))} >scenario.toml
        skein run scenario.toml --out result
        echo "status $?, user $(id -u)"
    """


def tcpdump_script():
    commands = {
        "file": "tcpdump -n -U -w $SKEIN_OUT/x.pcap",
        "lines": "tcpdump -n -l",
        "hidden": "tcpdump -n -w ~/.local/x.pcap",
        "ping": "ping -i 0.2 new-york",
    }
    apps = [{"name": name, "on": "london", "command": command} for name, command in commands.items()]
    return f"""
        mkdir -p /home/user
        export HOME=/home/user
        tcpdump --version  # Files come slowly the first time.
        echo {shlex.quote(to_toml(scenario(duration="10 s", grace="20 s", apps=apps)))} >scenario.toml
        skein run scenario.toml --out result
    """


def sweep_script():
    command = "echo $SKEIN_SEED | tee -a notes >>/tmp/notes; cat notes /tmp/notes >$SKEIN_OUT/seen"
    settings = scenario(
        duration="3 s", grace="20 s", apps=[{"name": "app", "on": "london", "command": command}]
    )
    return f"""
        echo {shlex.quote(to_toml(settings))} >scenario.toml
        echo old | tee notes >/tmp/notes
        skein sweep scenario.toml --seeds 1-2 --jobs 1 --out study
        echo seen $(cat study/runs/*/apps/app/seen), left $(cat notes /tmp/notes)
    """


def mptcp_script():
    links = [{"name": "dish"}, {"name": "lte", "ground": True}]
    apps = [{"on": ["a", "v"], "command": "python3 -S probe serve mptcp"}]
    own = {"links": links, "devices": ["phone"], "nat": True}
    settings = world(own, duration="500 s", time={"dilation": 0}, record={}, apps=apps)
    return f"""
        echo {shlex.quote(Path(link_probe.__file__).read_text())} >probe
        echo {shlex.quote(to_toml(settings))} >scenario.toml
        probe="python3 -S probe"
        skein run scenario.toml --out result &
        run=$!
        unshare -Urn sleep 500 &
        box=$!
        until skein exec v -- true || ! kill -0 $run; do sleep 0.5; done
        skein attach a --netns $box >cable &
        until [ -s cable ] || ! kill -0 $!; do sleep 0.2; done
        echo seen $(
            skein exec a -- $probe mptcp v 2
            skein exec v -- $probe mptcp a 2
            skein exec phone -- $probe ask v
            [ -s cable ] && nsenter -t $box -U -n --preserve-credentials $probe ask fd00::2
        )
        skein stop
        wait $run
    """


def steering_script():
    apps = [{"name": "cores", "on": "london", "command": "cat /sys/class/net/eth0/queues/rx-0/rps_cpus"}]
    settings = scenario(duration="60 s", end_with="cores", terminal={"down_rate": "1 Gbit/s"}, apps=apps)
    return f"""
        echo {shlex.quote(to_toml(settings))} >scenario.toml
        skein run scenario.toml --cores 0-1 --out result
    """


@pytest.fixture(scope="module")
def guest(tmp_path_factory):
    """What each script left, after one boot for all of them."""
    folder = tmp_path_factory.mktemp("guest")
    scripts = {
        "segmented_udp": segmented_udp_script(),
        "tcpdump": tcpdump_script(),
        "sweep": sweep_script(),
        "mptcp": mptcp_script(),
        "root_steering": steering_script(),
    }
    run_as_ordinary_user(scripts, folder, ["/etc/apparmor.d/usr.bin.tcpdump"])
    return folder


def test_an_ordinary_user_sends_segmented_udp(guest):
    """The same run shows that the user has CUBIC, and that output is kept blocking."""
    log = (guest / "segmented_udp/log").read_text()
    assert any(f"status {status}, user {USER}" in log for status in FINISHED), log
    result = Result(guest / "segmented_udp/result")
    assert result.app_output("receive").splitlines() == [f"1200 {n}" for n in range(10)]
    assert (result.app_output("tcp"), len(result.app_output("hasty"))) == ("cubic\n", hasty.SIZE)


def test_tcpdump_writes_its_output_under_debians_apparmor_profile(guest):
    log = (guest / "tcpdump/log").read_text()
    output = guest / "tcpdump/result/apps"
    assert "Permission denied" in (output / "hidden.err").read_text(), "the profile is in force"
    assert (output / "file/x.pcap").stat().st_size > 100, log
    assert "ICMP echo request" in (output / "lines.out").read_text(), log


def test_an_ordinary_users_sweep_gives_each_run_its_own_scratch_files(guest):
    log = (guest / "sweep/log").read_text()
    assert "seen old 1 1 old 2 2, left old old" in log, log


def test_an_ordinary_user_has_mptcp_nat_and_attach(guest):
    log = (guest / "mptcp/log").read_text()
    assert "seen joined joined 10.0.0.1 fd00::1" in log, log
    by_lte = [row for row in Result(guest / "mptcp/result").packets if row["from"] == "a.lte"]
    assert {row["dst_port"] for row in by_lte} & {row["src_port"] for row in by_lte} >= {link_probe.PORT}


def test_root_has_its_endpoints_steered(guest):
    log = (guest / "root_steering/log").read_text()
    assert int(Result(guest / "root_steering/result").app_output("cores"), 16) == 1 << 2, log
