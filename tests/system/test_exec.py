"""`skein exec` behaves as the command itself would, from another host too."""

import contextlib
import fcntl
import os
import pty
import select
import signal
import struct
import subprocess
import sys
import termios

import pytest
from support.program import PROGRAM
from support.scenario import endpoint, scenario
from support.waiting import wait_until


@pytest.fixture
def run(skein):
    endpoints = [endpoint("london", host="h0"), endpoint("new-york", host="h1")]
    run = skein.start_run(scenario(duration="600 s", endpoints=endpoints), "--hosts", 2)
    skein.wait_for_run_time(run, 0.1)
    return run


def test_streams_and_arguments_pass_untouched(skein, run):
    text = "".join(f"{number}\n" for number in range(1_000_000))
    assert skein("exec", "new-york", "--", "cat", stdin=text).stdout == text
    words = ["a b", "", "--cluster", "[x,y]", "--", "{}", "++", "run"]
    assert skein("exec", "new-york", "--", "printf", "<%s>", *words).stdout == "".join(
        f"<{w}>" for w in words
    )
    assert skein("exec", "new-york", "--", "head", "-n1", stdin=text).stdout == "0\n"
    assert skein("exec", "new-york", "--", "pwd").stdout == f"{skein.folder}\n"
    assert "no-such-program" in skein("exec", "new-york", "--", "no-such-program", expect=127).stderr


def test_signals_reach_the_command_and_it_dies_with_its_client(skein, run):
    before = set(skein.processes())
    script = "trap 'exit 42' TERM; echo started; while :; do sleep 0.05; done"
    for number, status in [(signal.SIGTERM, 42), (signal.SIGKILL, -signal.SIGKILL)]:
        guest = skein.start("exec", "new-york", "--", "sh", "-c", script)
        wait_until(lambda: guest.stdout, "the command")
        guest.signal(number)
        guest.wait(status)
    wait_until(lambda: set(skein.processes()) <= before, "the command to end")


def test_a_command_does_not_outlast_the_run(skein, run):
    guest = skein.start("exec", "new-york", "--", "sh", "-c", "trap '' INT; echo started; sleep 1000")
    wait_until(lambda: guest.stdout, "the command")
    skein("stop")
    assert guest.wait(timeout=30).status != 0
    run.result()
    assert "no scenario is running" in skein("exec", "new-york", "--", "true", expect=1).stderr


# Leads a session on its terminal, and runs a command in a group that is not the foreground, as `&` does.
BACKGROUND = """
import os, signal, subprocess, sys, time
os.close(os.open(os.ttyname(0), os.O_RDWR))
job = subprocess.Popen(sys.argv[1:], preexec_fn=os.setpgrp)
def wait_for(name):
    while not os.path.exists(name):
        time.sleep(0.02)
wait_for("began")
os.tcsetpgrp(0, job.pid)
wait_for("heard")
job.terminate()
sys.exit(job.wait())
"""


def test_in_the_background_it_goes_on_and_leaves_the_terminal_alone(skein, run):
    outer, inner = pty.openpty()
    os.write(outer, b"typed\n")
    command = "trap 'exit 7' TERM; sleep 0.5; touch began; read -r line; "
    command += "echo $line >new; mv new heard; while :; do sleep 0.1; done"
    leader = subprocess.Popen(
        [sys.executable, "-c", BACKGROUND, PROGRAM, "exec", "new-york", "--", "sh", "-c", command],
        stdin=inner,
        stdout=inner,
        stderr=inner,
        cwd=skein.folder,
        env=skein.environment,
        start_new_session=True,
    )
    assert leader.wait(60) == 7
    assert (skein.folder / "heard").read_text() == "typed\n"
    os.close(outer)
    os.close(inner)


def test_in_the_background_it_prints_and_can_be_ended_under_tostop(skein, run):
    outer, inner = pty.openpty()
    settings = termios.tcgetattr(inner)
    settings[3] |= termios.TOSTOP
    termios.tcsetattr(inner, termios.TCSANOW, settings)
    stays_behind = BACKGROUND.replace("os.tcsetpgrp(0, job.pid)", "")
    command = "trap 'exit 7' TERM; touch began; echo printed; while :; do sleep 0.1; done"
    argv = [sys.executable, "-c", stays_behind, PROGRAM, "exec", "new-york", "--", "sh", "-c", command]
    streams = dict.fromkeys(["stdin", "stdout", "stderr"], inner)
    leader = subprocess.Popen(
        argv, cwd=skein.folder, env=skein.environment, start_new_session=True, **streams
    )
    try:
        assert select.select([outer], [], [], 30)[0] and os.read(outer, 7) == b"printed"
        (skein.folder / "heard").touch()
        assert leader.wait(60) == 7
    finally:
        leader.kill()
        os.close(outer)
        os.close(inner)


def test_a_shell_gets_a_terminal(skein, run):
    outer, inner = pty.openpty()
    fcntl.ioctl(inner, termios.TIOCSWINSZ, struct.pack("HHHH", 33, 77, 0, 0))
    settings = termios.tcgetattr(inner)
    client = subprocess.Popen(
        [PROGRAM, "exec", "new-york"], stdin=inner, stdout=inner, stderr=inner, env=skein.environment
    )
    screen = bytearray()

    def enter(keys, answer):
        def shown():
            with contextlib.suppress(OSError):
                if select.select([outer], [], [], 0)[0]:
                    screen.extend(os.read(outer, 4096))
            return answer in screen

        os.write(outer, keys)
        wait_until(shown, f"{answer} on the screen")

    enter(b"stty size\n", b"33 77")
    enter(b"sh -c 'echo $((6 * 7))!; exec sleep 1000'\n", b"42!")
    enter(b"\x03", b"^C")
    enter(b"echo $SKEIN_ENDPOINT.\n", b"new-york.")
    os.write(outer, b"exit 7\n")
    assert client.wait(30) == 7
    assert termios.tcgetattr(inner) == settings
