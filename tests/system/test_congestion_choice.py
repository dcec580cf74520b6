"""A program's own choice of congestion control holds, whichever way its endpoint got its usual one."""

import pytest
from test_endpoint_stack import LOADED_ALGORITHMS
from test_standard_streams import wait_for_files
from support.scenario import scenario

COMMON = """
import os, socket, subprocess, threading, time
def tcp(family, choice=None):
    made = socket.socket(family)
    if choice:
        try:
            made.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, choice)
        except FileNotFoundError:
            pass
    return made
def algorithm(peer):
    return peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\\0")
"""
# Tells each caller what its end of the connection runs. Its listeners have outlived their routes.
SERVER = """
def serve(listener):
    while True:
        with listener.accept()[0] as peer:
            peer.sendall(algorithm(peer))
for port, choice in (1, b"reno"), (2, None):
    listener = tcp(socket.AF_INET6, choice)
    listener.bind(("", port))
    listener.listen()
    threading.Thread(target=serve, args=[listener], daemon=True).start()
os.system("ip link set eth0 down; ip link set eth0 up")
for version in "46":
    while os.system(f"test $(ip -{version} route show table all | grep -c ^default) -ge $ROUTES"):
        time.sleep(0.05)
open("listening", "w")
time.sleep(600)
"""
CLIENT = """
def call(family, address, port, choice):
    peer = tcp(family, choice)
    peer.connect((address, port))
    print(algorithm(peer).decode(), peer.recv(16).decode(), flush=True)
while not os.path.exists("listening"):
    time.sleep(0.05)
for way in (socket.AF_INET, "10.0.0.2"), (socket.AF_INET6, "fd00::2"), (socket.AF_INET6, "::ffff:10.0.0.2"):
    for case in (2, b"reno"), (1, None), (2, b"imaginary"):
        thread = threading.Thread(target=call, args=way + case)
        thread.start()
        thread.join()
for change in "add prohibit 10.0.0.2", "del 10.0.0.2", "del default":
    subprocess.run(["ip", "route", *change.split()], check=True)
    print(os.strerror(tcp(socket.AF_INET, b"reno").connect_ex(("10.0.0.2", 2))), flush=True)
open("called", "w")
"""


@pytest.mark.parametrize("usual", sorted({"cubic", "bbr"} & set(LOADED_ALGORITHMS)))
def test_a_choice_before_connecting_or_listening_holds_for_that_socket_alone(any_user, usual):
    (any_user.folder / "server.py").write_text(COMMON + SERVER)
    (any_user.folder / "client.py").write_text(COMMON + CLIENT)
    routes = "ROUTES=$(ip route show table all | grep -q congctl && echo 2 || echo 1)"
    apps = [
        {"name": "server", "on": "new-york", "command": f"{routes} /usr/bin/python3 server.py"},
        {"name": "client", "on": "london", "command": "/usr/bin/python3 client.py"},
    ]
    run = any_user.start_run(scenario(duration="600 s", endpoint={"congestion_control": usual}, apps=apps))
    wait_for_files(any_user, "called")
    any_user("stop", expect=None)
    said = run.result().app_output("client").splitlines()
    assert said[:9] == [f"reno {usual}", f"{usual} reno", f"{usual} {usual}"] * 3
    assert said[9:] == ["Permission denied", "Success", "Network is unreachable"]


# Each change of route must reach a socket that chose before it.
FOLLOWER = """
import errno, struct
def ip(words):
    subprocess.run(["ip", *words.split()], check=True)
def wait_for(wanted, look):
    for _ in range(100):
        if (seen := look()) == wanted:
            break
        time.sleep(0.05)
    print(seen, flush=True)
def first_window():
    peer = chosen.pop()
    if error := peer.connect_ex(("10.0.0.2", 2)):
        return os.strerror(error)
    return algorithm(peer).decode(), struct.unpack_from("80xI", peer.getsockopt(6, socket.TCP_INFO, 104))[0]
def way():
    peer = chosen.pop()
    peer.setblocking(False)
    error = peer.connect_ex(("10.0.0.2", 2))
    return peer.getsockname()[0] if error == errno.EINPROGRESS else os.strerror(error)
while not os.path.exists("listening"):
    time.sleep(0.05)
chosen = [tcp(socket.AF_INET, b"reno") for _ in range(900)]
usual = subprocess.check_output("ip route show default".split(), text=True)
ip(f"route change {usual} initcwnd 77")
wait_for(("reno", 77), first_window)
ip("link add other type veth peer name unused")
ip("address add 192.0.2.1/24 dev other")
ip("link set other up")
for algorithm_named in "congctl cubic", "":
    ip(f"route replace default dev other {algorithm_named}")
    wait_for("192.0.2.1", way)
    ip(f"route replace {usual}")
    wait_for("10.0.0.1", way)
ip("route del default")
wait_for("Network is unreachable", way)
ip(f"route add {usual} table default")
wait_for("10.0.0.1", way)
"""
LISTENER = """
listener = socket.create_server(("", 2), family=socket.AF_INET6, dualstack_ipv6=True, backlog=1000)
open("listening", "w")
time.sleep(600)
"""


@pytest.mark.skipif("cubic" not in LOADED_ALGORITHMS, reason="the kernel lacks cubic")
def test_a_socket_that_has_chosen_follows_later_changes_of_the_default_route(any_user):
    (any_user.folder / "listener.py").write_text(COMMON + LISTENER)
    (any_user.folder / "follower.py").write_text(COMMON + FOLLOWER)
    apps = [
        {"name": "listener", "on": "new-york", "command": "/usr/bin/python3 listener.py"},
        {"name": "follower", "on": "london", "command": "/usr/bin/python3 follower.py; touch followed"},
    ]
    run = any_user.start_run(scenario(duration="600 s", apps=apps))
    wait_for_files(any_user, "followed")
    any_user("stop", expect=None)
    assert run.result().app_output("follower").splitlines() == [
        "('reno', 77)",
        *["192.0.2.1", "10.0.0.1"] * 2,
        "Network is unreachable",
        "10.0.0.1",
    ]


# None of its sockets chooses.
TUNER = """
import errno, struct
def ip(words):
    subprocess.run(["ip", *words.split()], check=True)
def call(address):
    peer = tcp(socket.AF_INET6 if ":" in address else socket.AF_INET)
    if error := peer.connect_ex((address, 2)):
        return os.strerror(error)
    return algorithm(peer).decode(), struct.unpack_from("80xI", peer.getsockopt(6, socket.TCP_INFO, 104))[0]
def tunnel(address):
    peer = tcp(socket.AF_INET)
    peer.setblocking(False)
    if (error := peer.connect_ex((address, 2))) != errno.EINPROGRESS:
        return os.strerror(error)
    return peer.getsockname()[0], algorithm(peer).decode()
def wait_for(wanted, look, address):
    end = time.time() + 20
    while (seen := look(address)) != wanted and time.time() < end:
        time.sleep(0.01)
    assert seen == wanted, (seen, wanted)
while not os.path.exists("listening"):
    time.sleep(0.05)
usual = os.environ["USUAL"]
for server, hop in ("10.0.0.2", "10.255.255.254"), ("fd00::2", "fe80::1"):
    way = f"via {hop} dev eth0 onlink"
    for window, change in enumerate(["change default", f"add {server}"], 31):
        ip(f"route {change} {way} initcwnd {window}")
        assert call(server)[0] == usual
        wait_for((usual, window), call, server)
    ip(f"route change {server} {way} congctl reno")
    wait_for(("reno", 10), call, server)
    ip(f"route replace prohibit {server}")
    assert call(server) == "Permission denied"
    ip(f"route del prohibit {server}")
    wait_for((usual, 31), call, server)
ip("link add other type veth peer name unused")
ip("address add 192.0.2.1/24 dev other")
ip("link set other up")
ip("link set unused up")
ip("nexthop add id 5 via 192.0.2.2 dev other")
ip("route add 10.0.0.2 nhid 5")
wait_for(("192.0.2.1", usual), tunnel, "10.0.0.2")
ip("nexthop del id 5")
wait_for(("10.0.0.1", usual), tunnel, "10.0.0.2")
ip("route add fd00::2 via fe80::1 dev eth0 onlink initcwnd 50 expires 3")
time.sleep(3)
wait_for((usual, 31), call, "fd00::2")
assert tunnel("192.0.2.2")[0] == "192.0.2.1"
wait_for(("192.0.2.1", usual), tunnel, "192.0.2.2")
ip("route replace default dev other")
assert tunnel("10.0.0.2")[0] == "192.0.2.1"
wait_for(("192.0.2.1", usual), tunnel, "10.0.0.2")
ip("route del default")
wait_for("Network is unreachable", tunnel, "10.0.0.2")
print("held")
"""


@pytest.mark.parametrize("usual", sorted({"cubic", "bbr"} & set(LOADED_ALGORITHMS)))
def test_an_endpoint_keeps_its_algorithm_on_routes_of_its_own(any_user, usual):
    (any_user.folder / "listener.py").write_text(COMMON + LISTENER)
    (any_user.folder / "tuner.py").write_text(COMMON + TUNER)
    apps = [
        {"name": "listener", "on": "new-york", "command": "/usr/bin/python3 listener.py"},
        {
            "name": "tuner",
            "on": "london",
            "command": f"USUAL={usual} /usr/bin/python3 tuner.py 2>&1; touch tuned",
        },
    ]
    run = any_user.start_run(scenario(duration="600 s", endpoint={"congestion_control": usual}, apps=apps))
    wait_for_files(any_user, "tuned")
    any_user("stop", expect=None)
    assert run.result().app_output("tuner") == "held\n"


# With one hop dead, the route cannot be added to another table as it is.
SPREADER = """
import errno
def ip(*commands):
    subprocess.run("ip -batch -".split(), input="\\n".join(commands), text=True, check=True)
def ways():
    seen = set()
    for host in range(1, 60):
        with tcp(socket.AF_INET) as peer:
            peer.setblocking(False)
            if peer.connect_ex((f"198.51.100.{host}", 2)) == errno.EINPROGRESS:
                seen.add((peer.getsockname()[0], algorithm(peer).decode()))
    return seen
def wait_for(*sources):
    wanted, end = {(source, os.environ["USUAL"]) for source in sources}, time.time() + 20
    while (seen := ways()) != wanted and time.time() < end:
        time.sleep(0.01)
    assert seen == wanted, (seen, wanted)
ip("link add one type veth peer name two", "link set two up",
   "link add three type veth peer name four", "link set four up", "link set three up",
   "address add 192.0.2.1/25 dev one", "address add 192.0.2.129/25 dev three")
for metric in range(9, 0, -1):
    hops = "nexthop via 192.0.2.2 dev one nexthop via 192.0.2.130 dev three"
    ip("link set one up", f"route add 198.51.100.0/24 metric {metric} {hops}", "link set one down")
    time.sleep(0.1)
    wait_for("192.0.2.129")
ip("link set one up")
wait_for("192.0.2.1", "192.0.2.129")
print("held")
"""


@pytest.mark.parametrize("usual", sorted({"cubic", "bbr"} & set(LOADED_ALGORITHMS)))
def test_an_endpoint_keeps_its_algorithm_on_a_route_with_a_dead_hop(skein, usual):
    (skein.folder / "spreader.py").write_text(COMMON + SPREADER)
    command = f"USUAL={usual} /usr/bin/python3 spreader.py 2>&1; touch spread"
    app = {"name": "spreader", "on": "london", "command": command}
    run = skein.start_run(scenario(duration="600 s", endpoint={"congestion_control": usual}, apps=[app]))
    wait_for_files(skein, "spread")
    skein("stop", expect=None)
    assert run.result().app_output("spreader") == "held\n"


# Runs a program as Linux 5.18 would, whose seccomp() refuses SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV.
OLDER_KERNEL = """
import ctypes, errno, os, platform, struct, sys
SECCOMP = {"x86_64": 317, "aarch64": 277}[platform.machine()]
LOAD, IF_EQUAL, IF_SET, RETURN, FAIL, ALLOW = 0x20, 0x15, 0x45, 0x06, 0x50000, 0x7FFF0000
steps = [(LOAD, 0, 0, 0), (IF_EQUAL, 0, 3, SECCOMP), (LOAD, 0, 0, 24), (IF_SET, 0, 1, 1 << 5),
         (RETURN, 0, 0, FAIL | errno.EINVAL), (RETURN, 0, 0, ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl = lambda *words: ctypes.CDLL(None).prctl(*words, *[ctypes.c_long(0)] * 3)
assert prctl(38, ctypes.c_long(1)) == 0
assert prctl(22, ctypes.c_long(2), struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
os.execv(sys.argv[1], sys.argv[1:])
"""
CHOOSER = """
peer = tcp(socket.AF_INET, b"reno")
peer.setblocking(False)
peer.connect_ex(("10.0.0.2", 2))
print(algorithm(peer).decode(), flush=True)
open("chosen", "w")
"""


@pytest.mark.parametrize("usual", sorted({"cubic", "bbr"} & set(LOADED_ALGORITHMS)))
def test_a_choice_holds_before_linux_5_19(skein, usual):
    (skein.folder / "chooser.py").write_text(COMMON + CHOOSER)
    app = {"name": "chooser", "on": "london", "command": "/usr/bin/python3 chooser.py"}
    skein.prefix = ["/usr/bin/python3", "-c", OLDER_KERNEL]
    run = skein.start_run(scenario(duration="600 s", endpoint={"congestion_control": usual}, apps=[app]))
    wait_for_files(skein, "chosen")
    skein("stop", expect=None)
    assert run.result().app_output("chooser") == "reno\n"


# Prints the prefix lengths of the routes that are added or replaced in any table, while it adds two.
WATCHER = """
import socket, subprocess, time
news = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE)
news.bind((0, 0x400))  # RTMGRP_IPV6_ROUTE
def listed():
    return subprocess.check_output("ip -6 route show table all".split(), text=True)
tables = 2 if "congctl" in listed() else 1
for address in "fd01::1", "fd01::2":
    subprocess.run(f"ip route add {address} dev eth0".split(), check=True)
    while listed().count(address) < tables:
        time.sleep(0.01)
news.setblocking(False)
lengths = []
try:
    while True:
        lengths.append(news.recv(65536)[17])  # rtm_dst_len
except BlockingIOError:
    print(set(lengths))
"""


def test_a_new_route_replaces_no_default_one_so_paths_keep_their_mtu(skein):
    (skein.folder / "watcher.py").write_text(WATCHER)
    app = {"name": "watcher", "on": "london", "command": "/usr/bin/python3 watcher.py 2>&1; touch watched"}
    run = skein.start_run(scenario(duration="600 s", apps=[app]))
    wait_for_files(skein, "watched")
    skein("stop", expect=None)
    assert run.result().app_output("watcher") == "{128}\n"
