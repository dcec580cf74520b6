"""A file that is mostly holes costs neither room nor time, however long it is."""

import os
import signal

import pytest
from support.processes import kill
from support.scenario import scenario
from support.waiting import wait_until

LENGTH = 8 << 40
SCRIPT = f"""cd $SKEIN_OUT; echo 42 > answer; echo head > image; truncate -s {LENGTH // 2} image
echo middle >> image; truncate -s {LENGTH} image; touch {{done}}; sleep 600"""


@pytest.mark.parametrize("crashes", [False, True], ids=["stopped", "crashed"])
def test_a_file_longer_than_the_disk_is_saved_and_fetched_with_the_rest(skein, local_cluster, crashes):
    cluster, done = local_cluster(1), skein.folder / "done"
    app = {"name": "w", "on": "london", "command": SCRIPT.format(done=done)}
    run = skein.start_run(scenario(duration="600 s", apps=[app]), *cluster.options)
    wait_until(done.exists, "the files")
    kill(cluster.pid("h0")) if crashes else run.signal(signal.SIGINT)
    run.wait(timeout=60)
    cluster.up()
    skein("fetch", "last", "--out", "fetched", *cluster.options)
    assert (skein.folder / "fetched/apps/w/answer").read_text() == "42\n"
    with (skein.folder / "fetched/apps/w/image").open("rb") as image:
        facts = os.fstat(image.fileno())
        assert facts.st_size == LENGTH and facts.st_blocks < 1000
        assert os.pread(image.fileno(), 6, 0) == b"head\n\0"
        assert os.pread(image.fileno(), 9, LENGTH // 2 - 1) == b"\0middle\n\0"


def test_a_file_of_zeros_that_takes_most_of_the_disk_is_saved_after_a_crash(skein, machines):
    cluster, done = machines(1), skein.folder / "done"
    cluster.use_small_disk("h0")
    cluster.start()
    app = {
        "name": "w",
        "on": "london",
        "command": f"fallocate -l 20M $SKEIN_OUT/image; touch {done}; sleep 600",
    }
    run = skein.start_run(scenario(duration="600 s", apps=[app]), *cluster.options)
    wait_until(done.exists, "the file")
    cluster.kill(["h0"])
    run.wait()
    cluster.start()
    skein("fetch", "last", "--out", "fetched", *cluster.options)
    assert (skein.folder / "fetched/apps/w/image").stat().st_size == 20 << 20
