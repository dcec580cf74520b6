"""A program gets one SIGINT at a run's end, though a wrapper above it passes its own on."""

import shlex
import sys

from test_standard_streams import run_until_ready

COUNTER = """
import os, signal, sys, time
seen, bell = os.pipe2(os.O_NONBLOCK)
signal.signal(signal.SIGINT, lambda *_: None)
signal.set_wakeup_fd(bell)
open(sys.argv[1], 'w')
os.set_blocking(seen, True)
first = os.read(seen, 1)
time.sleep(0.3)
os.write(bell, b'.')
print(len(first + os.read(seen, 100)) - 1)
"""
# As tini, but it works for a moment first, so that the two signals never merge by chance.
INIT = """
import os, signal, sys, time
signals = [signal.SIGINT, signal.SIGCHLD]
signal.pthread_sigmask(signal.SIG_BLOCK, signals)
child = os.posix_spawnp(sys.argv[1], sys.argv[1:], os.environ, setpgroup=0, setsigmask=[])
while signal.sigwait(signals) == signal.SIGINT:
    while_busy = time.process_time() + 0.01
    while time.process_time() < while_busy: pass
    os.kill(child, signal.SIGINT)
"""
SLEEPLESS = """
import os, signal, sys
signal.signal(signal.SIGINT, lambda *_: None)
child = os.posix_spawnp(sys.argv[1], sys.argv[1:], os.environ)
while os.waitpid(child, os.WNOHANG | os.WUNTRACED) == (0, 0): pass
"""


def python(code):
    return shlex.join([sys.executable, "-Sc", code])


def counts_under(skein, wrappers):
    commands = {name: f"{wrapper} {python(COUNTER)} {name}" for name, wrapper in wrappers.items()}
    result = run_until_ready(skein, commands, grace="8 s")
    return {name: result.app_output(name) for name in commands}


def test_a_wrapper_adds_no_second_signal(any_user):
    wrappers = {
        "none": "",
        "init": python(INIT),
        "timeout": "timeout 600",
        "nested": f"exec {python(INIT)} timeout 600 {python(INIT)}",
        "reader": f"sleep 600 | {python(INIT)}",
    }
    assert counts_under(any_user, wrappers) == dict.fromkeys(wrappers, "1\n")


def test_a_parent_that_never_sleeps_keeps_the_signal_from_nobody(skein):
    assert counts_under(skein, {"busy": python(SLEEPLESS)}) == {"busy": "1\n"}
