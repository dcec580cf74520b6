"""Output whose path is longer than a system call takes is kept like any other."""

import os
import shlex
import signal
import sys

import pytest
from support.mirrors import mirrors_with
from support.program import DEGRADED, FINISHED
from support.scenario import endpoint, scenario
from support.waiting import wait_until

FOLDER, DEPTH = "d" * 250, 30
WRITER = f"""import os, sys
os.chdir(os.environ["SKEIN_OUT"])
for _ in range({DEPTH}):
    os.mkdir({FOLDER!r})
    os.chdir({FOLDER!r})
open("file", "wb").write(open(sys.argv[1], "rb").read())
"""


def writer(skein, then="true"):
    source = skein.folder / "source"
    source.write_bytes(os.urandom(1000))
    command = f"{sys.executable} -c {shlex.quote(WRITER)} {source}; {then}"
    return {"name": "w", "on": "london", "command": command}, source.read_bytes()


def deep_file(result):
    for _, _, files, folder in os.fwalk(result / "apps/w"):
        if files:
            with open(os.open("file", os.O_RDONLY, dir_fd=folder), "rb") as file:
                return file.read()


def test_it_is_saved_fetched_and_replaced(skein):
    app, content = writer(skein, then=f"touch {skein.folder}/done")
    run = skein.start_run(scenario(duration="600 s", apps=[app]))
    wait_until((skein.folder / "done").exists, "the file")
    run.signal(signal.SIGINT)
    assert deep_file(run.result().folder) == content
    for _ in range(2):
        skein("fetch", "last", "--out", "again")
        assert deep_file(skein.folder / "again") == content
    assert not list(skein.folder.glob("data/skein/store/unsaved/*.0"))


def test_more_levels_than_descriptors_are_replaced(skein):
    levels = "d/" * 300
    command = f"mkdir -p $SKEIN_OUT/{levels} && echo deep >$SKEIN_OUT/{levels}file; touch done"
    run = skein.start_run(
        scenario(duration="600 s", apps=[{"name": "w", "on": "london", "command": command}])
    )
    wait_until((skein.folder / "done").exists, "the file")
    run.signal(signal.SIGINT)
    run.result()
    skein.prefix = ["prlimit", "--nofile=256:256"]
    for _ in range(2):
        skein("fetch", "last", "--out", "again")
        assert (skein.folder / f"again/apps/w/{levels}file").read_text() == "deep\n"


@pytest.mark.faults
def test_it_is_mirrored_and_rescued(skein, local_cluster):
    cluster = local_cluster(2)
    app, content = writer(skein, then="sleep 600")
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[app])
    run = skein.start_run(settings, *cluster.options)
    wait_until(lambda: mirrors_with(cluster, content), "the mirror")
    os.kill(cluster.pid("h1"), signal.SIGKILL)
    assert deep_file(run.result((DEGRADED, 5)).folder) == content
    cluster.up()
    skein("fetch", "last", "--revision", "latest", "--out", "after", *cluster.options)
    assert deep_file(skein.folder / "after") == content
    assert list(cluster.folder.glob("h1/store/runs/*/files-1-*"))


def test_a_sweep_measures_it(skein):
    app, _ = writer(skein)
    (skein.folder / "source").write_text("score 7\n")
    skein("sweep", skein.write(scenario(duration="3 s", apps=[app])), "--out", "study", expect=FINISHED)
    assert "/file,score,,7\n" in (skein.folder / "study/sweep-values.csv").read_text()
