"""An application that takes every thread that it may have does not harm its run."""

import os
import shutil
import signal
import tempfile
from pathlib import Path

import pytest
from support import program
from support.cluster import LocalCluster
from support.program import Skein
from support.scenario import scenario
from support.waiting import wait_until
from test_shortages import on_two_cores
from test_standard_streams import wait_for_files

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it needs a user who has no other process")

GREEDY = """
import os, signal, threading, time
signal.signal(signal.SIGINT, lambda *_: (print("interrupted", flush=True), os._exit(0)))
while True:
    try:
        threading.Thread(target=time.sleep, args=[600], daemon=True).start()
    except RuntimeError:
        open("full", "w").close()
        time.sleep(0.001)
"""


@pytest.fixture
def limited(monkeypatch):
    """A user with 300 threads."""
    user = 20_000 + os.getpid() % 20_000
    with tempfile.TemporaryDirectory() as name:
        os.chown(name, user, user)
        monkeypatch.setattr(program, "PROGRAM", Path(shutil.copy(program.PROGRAM, name)))
        skein = Skein(Path(name))
        skein.as_user = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
        skein.prefix = ["prlimit", "--nproc=300", *skein.as_user, *on_two_cores()]
        yield skein
        skein.kill_leftovers()


def test_a_run_can_be_watched_and_stopped_while_an_application_is_at_the_limit(limited):
    (limited.folder / "greedy.py").write_text(GREEDY)
    app = {"name": "greedy", "on": "london", "command": "exec /usr/bin/python3 greedy.py"}
    run = limited.start_run(scenario(duration="600 s", grace="60 s", apps=[app]))
    wait_for_files(limited, "full")
    limited("status")
    limited("stop", expect=None)
    result = run.result()
    assert result.summary["stopped"]["reason"] == "asked"
    assert result.app_output("greedy") == "interrupted\n"


def test_a_host_that_can_start_no_thread_still_ends_its_applications(limited):
    """As root's does when applications have filled its container."""
    cluster = LocalCluster(limited, 1)
    as_user, limited.prefix = limited.as_user, []

    def limit_host(threads):
        limited.spawn([*as_user, "prlimit", "--pid", cluster.pid("h0"), f"--nproc={threads}:"], "limit").wait(
            0
        )

    command = "trap 'touch ending; until [ -e freed ]; do sleep 0.1; done; exit' INT; touch ready; sleep 600"
    app = {"on": "london", "command": command}
    run = limited.start_run(scenario(duration="8 s", grace="60 s", apps=[app]), *cluster.options)
    wait_for_files(limited, "ready")
    limit_host(1)
    wait_for_files(limited, "ending")
    limit_host(300)
    (limited.folder / "freed").touch()
    assert run.result().summary["stopped"] is None


def test_ctrl_c_stops_a_run_whose_client_and_host_can_start_no_thread(limited):
    """As root's cannot when applications have filled their container."""
    as_user = limited.as_user
    command = "trap 'touch ending; until [ -e freed ]; do sleep 0.1; done; exit' INT; touch ready; sleep 600"
    run = limited.start_run(
        scenario(duration="600 s", grace="60 s", apps=[{"on": "london", "command": command}])
    )
    wait_for_files(limited, "ready")
    wait_until(lambda: " of 600 s" in run.stderr, "a line of progress")
    own = [pid for pid in limited.processes() if Path(f"/proc/{pid}/exe").resolve() == program.PROGRAM]

    def limit(threads):
        for pid in own:
            limited.spawn([*as_user, "prlimit", "--pid", pid, f"--nproc={threads}:"], "limit").wait()

    limit(1)
    run.signal(signal.SIGINT)
    wait_until(lambda: (limited.folder / "ending").exists() or run.status is not None, "the stop")
    limit(300)
    (limited.folder / "freed").touch()
    assert run.result().summary["stopped"]["reason"] == "asked"
