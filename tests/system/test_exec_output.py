"""All that a command of `skein exec` writes reaches its reader, however slow that is."""

import os
import pty
import subprocess

import pytest
from support import hasty
from support.program import PROGRAM
from support.scenario import scenario
from support.waiting import wait_until


@pytest.fixture
def run(skein):
    run = skein.start_run(scenario(duration="600 s"))
    skein.wait_for_run_time(run, 0.1)
    return run


def start(skein, script, **streams):
    argv = [PROGRAM, "exec", "london", "--", "sh", "-c", script]
    return subprocess.Popen(argv, cwd=skein.folder, env=skein.environment, **streams)


def test_output_and_status_wait_for_a_reader_that_comes_after_the_run(skein, run):
    script = "head -c 1500000 /dev/zero; touch written; exit 7"
    client = start(skein, script, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    wait_until((skein.folder / "written").exists, "the command")
    skein("stop")
    run.result()
    output, _ = client.communicate(b"a key", timeout=60)
    assert (len(output), client.returncode) == (1_500_000, 7)


def test_a_command_that_writes_without_blocking_and_exits_loses_nothing(skein, run):
    client = start(
        skein, hasty.COMMAND, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    assert [len(each) for each in client.communicate(timeout=60)] == [hasty.SIZE] * 2


def test_output_waits_for_room_in_a_stream_that_does_not_block(skein, run):
    reading, writing = os.pipe()
    os.set_blocking(writing, False)
    client = start(
        skein, "head -c 1000000 /dev/zero; touch written", stdin=subprocess.DEVNULL, stdout=writing
    )
    os.close(writing)
    wait_until(lambda: (skein.folder / "written").exists() or client.poll() is not None, "the command")
    with open(reading, "rb") as output:
        assert (len(output.read()), client.wait(60)) == (1_000_000, 0)


def test_a_command_waits_for_its_reader(skein, run):
    script = "head -c 1000000 /dev/zero; touch begun; head -c 29000000 /dev/zero; touch written"
    client = start(skein, script, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    wait_until((skein.folder / "begun").exists, "the command")
    assert len(client.stdout.read(20_000_000)) == 20_000_000
    assert not (skein.folder / "written").exists()
    assert (len(client.stdout.read()), client.wait(60)) == (10_000_000, 0)


@pytest.mark.parametrize("child", ["yes", "while :; do echo more; sleep 0.002; done"])
def test_exec_ends_with_its_command_though_a_child_goes_on_printing(skein, run, child):
    script = f"({child}) >&2 & sleep 0.1; echo last; exit 7"
    client = start(skein, script, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    assert (client.communicate(timeout=5)[0], client.returncode) == (b"last\n", 7)


def test_errors_follow_their_redirection_at_a_terminal(skein, run):
    outer, inner = pty.openpty()
    client = start(skein, "test -t 1 && echo oops >&2", stdin=inner, stdout=inner, stderr=subprocess.PIPE)
    assert (client.communicate(timeout=60)[1], client.returncode) == (b"oops\n", 0)
    os.close(outer)
    os.close(inner)
