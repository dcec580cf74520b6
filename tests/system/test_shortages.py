"""A host that runs short of descriptors, threads or memory says so, and takes the next run."""

import os
import re
import resource
import shutil
import tempfile
from pathlib import Path

import pytest
from support import program
from support.cluster import LocalCluster
from support.program import FINISHED, Skein
from support.scenario import background_load, endpoint, scenario
from support.waiting import wait_until

# Takes as many of the API's connections as it may, and says when the first has been answered.
HOLD = """
import os, socket, time
port = int(os.environ["SKEIN_API"].rsplit(":", 1)[1])
held = [socket.create_connection(("127.0.0.1", port)) for _ in range(64)]
for connection in held:
    connection.sendall(b"GET /notices HTTP/1.1\\r\\n\\r\\n")
held[0].recv(1)
open(os.environ["SKEIN_ENDPOINT"] + ".holds", "w").close()
time.sleep(600)
"""


def on_two_cores():
    """The number of a host's threads grows with its cores."""
    return ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))]


def set_soft_limit(pid, kind, value):
    resource.prlimit(pid, kind, (value, resource.prlimit(pid, kind)[1]))


def test_applications_leave_their_host_descriptors_of_its_own(skein):
    skein.prefix = ["prlimit", "--nofile=256:256", *on_two_cores()]
    cluster = LocalCluster(skein, 1)
    (skein.folder / "hold.py").write_text(HOLD)
    names = ["london", "madrid", "rome", "tokyo"]
    apps = [{"on": names, "command": "exec /usr/bin/python3 hold.py"}]
    settings = scenario(duration="600 s", endpoints=[endpoint(name) for name in names], apps=apps)
    run = skein.start_run(settings, *cluster.options)
    wait_until(lambda: len(list(skein.folder.glob("*.holds"))) == len(names), "the connections")
    assert skein("exec", *cluster.options, "rome", "--", "echo", "there").stdout == "there\n"
    skein("stop", *cluster.options)
    assert run.result().summary["stopped"]["reason"] == "asked"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root goes on under so low a limit")
def test_a_host_with_no_descriptor_for_an_application_leaves_the_run(skein):
    skein.prefix = ["prlimit", "--nproc=8"]  # So most applications are prepared during the run.
    cluster = LocalCluster(skein, 1)
    host = cluster.pid("h0")
    apps = [{"on": "london", "command": "true", "start": f"{second} s"} for second in range(100)]
    run = skein.start_run(scenario(duration="600 s", apps=apps), *cluster.options)
    skein.wait_for_run_time(run, 0.1, *cluster.options)
    set_soft_limit(host, resource.RLIMIT_NOFILE, 16)
    log = cluster.folder / "h0.log"
    wait_until(lambda: re.search("leaving it: .*Too many open files", log.read_text()), "the host's reason")
    set_soft_limit(host, resource.RLIMIT_NOFILE, resource.prlimit(host, resource.RLIMIT_NOFILE)[1])
    assert run.wait().status not in FINISHED
    wait_until(
        lambda: "busy"
        not in skein("run", skein.write(scenario(duration="0.1 s")), *cluster.options, expect=None).stderr,
        "an idle host",
    )
    skein.run(scenario(duration="0.1 s"), *cluster.options)


def refusals_while_raising(skein, cluster, settings, limits, set_limit, *options):
    """What the runs said, up to the first that went through. The host outlives them all."""
    file, said = skein.write(settings), ""
    for limit in limits:
        set_limit(limit)
        run = skein("run", file, *cluster.options, *options, expect=None)
        assert Path(f"/proc/{cluster.pid('h0')}/fd/0").exists(), f"it died at {limit}: {run}"
        if run.status in FINISHED:
            return said
        said += run.output
    pytest.fail(f"no run went through: {said}")


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a user who has no other process")
def test_a_host_outlives_any_limit_on_threads(monkeypatch):
    user = 40_000 + os.getpid() % 20_000
    with tempfile.TemporaryDirectory() as name:
        os.chown(name, user, user)
        monkeypatch.setattr(program, "PROGRAM", Path(shutil.copy(program.PROGRAM, name)))
        skein = Skein(Path(name))
        as_user = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
        try:
            skein.prefix = [*as_user, *on_two_cores()]
            cluster = LocalCluster(skein, 1)
            skein.prefix = []

            def set_limit(threads):
                command = [*as_user, "prlimit", "--pid", cluster.pid("h0"), f"--nproc={threads}:"]
                skein.spawn(command, "prlimit").wait(0)

            settings = scenario(duration="0.2 s", **background_load(1000, 100))
            said = refusals_while_raising(skein, cluster, settings, range(4, 100), set_limit)
            assert "cannot start a thread" in said
        finally:
            skein.kill_leftovers()


def test_a_host_outlives_a_limit_on_memory(skein):
    skein.prefix = on_two_cores()
    cluster = LocalCluster(skein, 1)
    fast_sky = {"dilation": 1500, "epoch": "10 ms"}
    settings = scenario(duration="20 ms", time=fast_sky, endpoints=[], **background_load(1000, 500_000))

    def set_limit(mebibytes):
        set_soft_limit(cluster.pid("h0"), resource.RLIMIT_AS, mebibytes << 20)

    limits = range(2000, 20_000, 300)
    assert "memory" in refusals_while_raising(skein, cluster, settings, limits, set_limit, "--offline")
