"""A connection runs its endpoint's algorithm or its program's own choice, or the run says why not."""

import platform
import subprocess
import tomllib

import pytest
from support.program import BAD_INPUT, FINISHED
from support.scenario import scenario
from support.tcp import ALLOWED, BARRED, DEFAULT, LOADED
from test_standard_streams import wait_for_files

SYSCTL = "net.ipv4.tcp_allowed_congestion_control"
COMMON = """
import contextlib, os, signal, socket, subprocess, sys, threading, time
def tcp(family, choice):
    made = socket.socket(family)
    if choice:
        with contextlib.suppress(FileNotFoundError):
            made.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, choice.encode())
    return made
def algorithm(peer):
    return peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\\0").decode()
"""
# Tells each caller what its end of the connection runs.
SERVER = """
def serve(listener):
    while True:
        with listener.accept()[0] as peer:
            peer.sendall(algorithm(peer).encode())
for port, choice in (1, sys.argv[1]), (2, None):
    listener = tcp(socket.AF_INET6, choice)
    listener.bind(("", port))
    listener.listen()
    threading.Thread(target=serve, args=[listener]).start()
open("listening", "w")
"""
CLIENT = """
while not os.path.exists("listening"):
    time.sleep(0.05)
for address in "10.0.0.2", "fd00::2", "::ffff:10.0.0.2":
    for port, choice in (2, sys.argv[1]), (1, None), (2, "imaginary"):
        peer = tcp(socket.AF_INET6 if ":" in address else socket.AF_INET, choice)
        peer.connect((address, port))
        print(algorithm(peer), peer.recv(16).decode())
"""
# Prints what a socket runs that has not chosen, and one that has, wherever the two might be overruled.
AWKWARD = """
import ctypes
def show(address):
    for choice in None, sys.argv[1]:
        peer = tcp(socket.AF_INET, choice)
        peer.setblocking(False)
        peer.connect_ex((address, 80))
        print(algorithm(peer), flush=True)
def after_the_main_thread():
    while "zombie" not in open("/proc/self/status").read():
        time.sleep(0.01)
    show("10.0.0.2")
    os._exit(0)
show("127.0.0.1")
way = "via 10.255.255.254 dev eth0 onlink"
for words in f"route change default {way} initcwnd 9", f"route add default {way} table 7", "rule add table 7":
    subprocess.run(["ip", *words.split()], check=True)
    show("10.0.0.2")
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
for _ in range(20_000):
    tcp(socket.AF_INET, sys.argv[1]).close()
signal.setitimer(signal.ITIMER_REAL, 0)
threading.Thread(target=after_the_main_thread).start()
ctypes.CDLL(None).pthread_exit(None)
"""
needs_a_barred_one = pytest.mark.skipif(not BARRED, reason=f"{SYSCTL} has every loaded algorithm")


def other_than(usual):
    """A program may choose one that its endpoint could not have."""
    return next(name for name in BARRED + LOADED if name != usual)


def run_programs(skein, choice, client, **settings):
    (skein.folder / "server.py").write_text(COMMON + SERVER)
    (skein.folder / "client.py").write_text(COMMON + client)
    apps = [
        {"name": "server", "on": "new-york", "command": f"/usr/bin/python3 server.py {choice}"},
        {
            "name": "client",
            "on": "london",
            "command": f"/usr/bin/python3 client.py {choice} 2>&1; touch called",
        },
    ]
    run = skein.start_run(scenario(duration="600 s", apps=apps, **settings))
    wait_for_files(skein, "called")
    skein("stop", expect=None)
    return run.result()


def warnings_of_tcp(result):
    return [warning for warning in result.summary["warnings"] if SYSCTL in warning]


@pytest.mark.parametrize("usual", ALLOWED)
def test_a_choice_before_connecting_or_listening_holds_for_that_socket_alone(any_user, usual):
    choice = other_than(usual)
    result = run_programs(any_user, choice, CLIENT, endpoint={"congestion_control": usual})
    each_way = [f"{choice} {usual}", f"{usual} {choice}", f"{usual} {usual}"]
    assert result.app_output("client").splitlines() == each_way * 3
    assert warnings_of_tcp(result) == []


def test_neither_routes_nor_signals_nor_threads_change_the_algorithm(any_user):
    choice = other_than(DEFAULT)
    assert run_programs(any_user, choice, AWKWARD).app_output("client").split() == [DEFAULT, choice] * 5


def test_the_default_is_cubic_or_the_result_says_why_not(any_user):
    result = run_programs(any_user, DEFAULT, CLIENT)
    assert result.app_output("client").split() == [DEFAULT] * 18
    (host,) = result.summary["hosts"]
    assert (host["kernel"], host["congestion_control"]) == (platform.release(), [DEFAULT])
    assert [f"TCP was {DEFAULT}" in each for each in warnings_of_tcp(result)] == [True] * (DEFAULT != "cubic")


def test_a_results_scenario_names_the_default_that_its_hosts_were_given(skein):
    file = skein.write(scenario(duration="200 ms"))
    skein("run", file, "--hosts", 2, "--out", "one", expect=FINISHED)
    skein("sweep", file, "--out", "many", expect=FINISHED)
    results = [skein.folder / "one/scenario.toml", *skein.folder.glob("many/runs/*/scenario.toml")]
    named = [tomllib.loads(path.read_text())["endpoint"]["congestion_control"] for path in results]
    assert named == [DEFAULT] * 2


@needs_a_barred_one
def test_an_algorithm_that_the_machine_does_not_allow_is_refused_with_the_remedy(any_user):
    run = any_user.start_run(scenario(endpoint={"congestion_control": BARRED[0]})).wait()
    assert run.status not in FINISHED
    assert f'sysctl {SYSCTL}="{" ".join([*ALLOWED, BARRED[0]])}"' in run.stderr
    assert f"iperf3 -C {BARRED[0]}" in run.stderr


@needs_a_barred_one
def test_check_refuses_it_too_unless_the_run_is_offline(skein):
    file = skein.write(scenario())
    setting = "endpoint.congestion_control="
    refusal = skein("check", file, "--set", setting + BARRED[0], expect=BAD_INPUT).stderr
    assert f'sysctl {SYSCTL}="{" ".join([*ALLOWED, BARRED[0]])}"' in refusal
    skein("check", file, "--set", setting + BARRED[0], "--offline")
    skein("check", file, "--set", setting + ALLOWED[0])


# Gives the answer that an ordinary user gets where the sysctl lacks reno.
NO_RENO = """
#include <errno.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <unistd.h>
int setsockopt(int socket, int level, int option, const void* value, socklen_t size) {
  if (level != IPPROTO_TCP || option != TCP_CONGESTION)
    return syscall(SYS_setsockopt, socket, level, option, value, size);
  errno = EPERM;
  return -1;
}
"""


def test_hosts_reach_each_other_where_reno_is_not_allowed(skein):
    library = skein.folder / "no_reno.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=NO_RENO, text=True, check=True
    )
    skein.environment["LD_PRELOAD"] = str(library)
    assert skein.run(scenario(duration="1 s"), "--offline", "--hosts", 2).summary["verdict"] == "valid"
