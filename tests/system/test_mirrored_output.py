"""What applications write outlives their host's disk."""

import csv
import os
import shutil
import signal
import wave

import pytest
from promises.result import Result
from support.mirrors import mirrors_with
from support.program import DEGRADED
from support.scenario import endpoint, scenario
from support.waiting import wait_until

pytestmark = pytest.mark.faults

# The largest file is sent last. Its bytes are random, and so stored as they are, where the test can see them.
SCRIPT = """cd $SKEIN_OUT; echo one; echo long-and-old > rewritten; echo x > removed
mkdir deep; seq 300000 > deep/log
until [ -e {go} ]; do sleep 0.05; done
echo two; echo new > rewritten; rm removed; seq 5 >> deep/log; cp {last} last; sleep 600"""


def mirrors_of(cluster):
    return [path for name in ("h0", "h2") for path in (cluster.folder / name).glob("store/open/*.output-1-*")]


def start(skein, cluster):
    go, last = skein.folder / "go", skein.folder / "last"
    last.write_bytes(os.urandom(5_000_000))
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    app = {"name": "w", "on": "london", "command": SCRIPT.format(go=go, last=last)}
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[app])
    run = skein.start_run(settings, *cluster.options)
    wait_until(lambda: len(mirrors_of(cluster)) == 2, "the first output")
    go.touch()
    wait_until(lambda: mirrors_with(cluster, last.read_bytes()) == 2, "the last output")
    return run


def assert_is_whole(skein, folder, name="w"):
    files = folder / "apps" / name
    assert {path.name for path in files.iterdir()} == {"rewritten", "deep", "last"}
    assert (files / "rewritten").read_text() == "new\n"
    assert (files / "deep/log").read_text().split() == [str(n) for n in [*range(1, 300001), *range(1, 6)]]
    assert (files / "last").read_bytes() == (skein.folder / "last").read_bytes()
    assert (folder / "apps/w.out").read_text().startswith("one\n")


@pytest.mark.parametrize("disk", ["lost", "cut short"])
def test_the_result_has_a_dead_hosts_output(skein, local_cluster, disk):
    cluster = local_cluster(3)
    run = start(skein, cluster)
    os.kill(cluster.pid("h1"), signal.SIGKILL)
    told = run.result(DEGRADED)
    assert_is_whole(skein, told.folder)
    assert any("h1's applications" in warning for warning in told.summary["warnings"])

    if disk == "lost":
        shutil.rmtree(cluster.folder / "h1")
    else:
        # As a power cut leaves them.
        os.truncate(next((cluster.folder / "h1").rglob("apps/w/last")), 1000)
        os.truncate(next((cluster.folder / "h1").rglob("apps/w.out")), 1)
    cluster.up()
    skein("fetch", "last", "--revision", "latest", "--out", "after", *cluster.options)
    assert_is_whole(skein, skein.folder / "after", "w" if disk == "lost" else "w+mirror")
    assert (skein.folder / "after/apps/w/last").stat().st_size == (5_000_000 if disk == "lost" else 1000)
    warnings = Result(skein.folder / "after").summary["warnings"]
    assert any("h1's applications" in each and "may lack its end" in each for each in warnings)


def test_a_run_that_ends_well_keeps_no_mirror_of_its_output(skein, local_cluster):
    cluster = local_cluster(3)
    run = start(skein, cluster)
    run.signal(signal.SIGINT)
    assert_is_whole(skein, run.result().folder)
    assert not list(cluster.folder.rglob("*output-*"))


def test_a_returned_disk_is_read_while_another_host_is_off(skein, machines):
    cluster = machines(4)
    cluster.start(["h0", "h1", "h2"])
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    app = {"name": "w", "on": "london", "command": "touch $SKEIN_OUT/state; sleep 600"}
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[app])
    run = skein.start_run(settings, *cluster.options)
    state = wait_until(lambda: next(cluster.disks["h1"].folder.glob("store/unsaved/*/apps/w/state"), 0), "it")
    cluster.kill(["h1"])
    run_id = run.result(DEGRADED).summary["run"]
    state.write_text("written last")
    cluster.start(["h1"])
    skein("fetch", run_id, "--revision", "latest", "--out", "after", *cluster.options)
    assert (skein.folder / "after/apps/w/state").read_text() == "written last"


MAPPER = """import mmap, os, sys, time
with open(os.environ["SKEIN_OUT"] + "/mapped", "w+b") as file:
    file.truncate(1000)
    mapped = mmap.mmap(file.fileno(), 0)
while True:
    mapped[:] = open(sys.argv[1], "rb").read()
    time.sleep(0.02)
"""


def test_a_file_that_changes_through_mmap_is_mirrored(skein, local_cluster):
    cluster = local_cluster(3)
    source, draft, program = (skein.folder / name for name in ("source", "draft", "map.py"))
    source.write_bytes(bytes(1000))
    program.write_text(MAPPER)
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    app = {"name": "w", "on": "london", "command": f"python3 {program} {source}"}
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[app])
    run = skein.start_run(settings, *cluster.options)
    for _ in range(3):
        draft.write_bytes(os.urandom(1000))
        draft.rename(source)
        wait_until(lambda: mirrors_with(cluster, source.read_bytes()) == 2, "the change", timeout=20)
    os.kill(cluster.pid("h1"), signal.SIGKILL)
    assert (run.result(DEGRADED).folder / "apps/w/mapped").read_bytes() == source.read_bytes()


RECORDER = """import os, time, wave
out = wave.open(os.environ["SKEIN_OUT"] + "/sound.wav", "wb")
out.setparams((1, 1, 8000, 0, "NONE", ""))
last = open({last!r}, "rb").read()
for at in range(0, len(last), 100_000):
    out.writeframes(last[at : at + 100_000])
    time.sleep(0.02)
while True:
    out.writeframes(bytes(10_000))
    time.sleep(0.02)
"""


def test_a_long_file_whose_header_is_rewritten_at_each_write_is_mirrored(skein, local_cluster):
    cluster = local_cluster(3)
    last, program = skein.folder / "last", skein.folder / "record.py"
    sound = os.urandom(4_000_000)
    last.write_bytes(sound)
    program.write_text(RECORDER.format(last=str(last)))
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    app = {"name": "w", "on": "london", "command": f"python3 {program}"}
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[app])
    run = skein.start_run(settings, *cluster.options)
    wait_until(lambda: mirrors_with(cluster, sound[:2_500_032]) == 2, "the sound to be mirrored")
    os.kill(cluster.pid("h1"), signal.SIGKILL)
    with wave.open(str(run.result(DEGRADED).folder / "apps/w/sound.wav")) as mirrored:
        assert mirrored.readframes(2_500_000) == sound[:2_500_000]


ROTATOR = """cd $SKEIN_OUT; echo old > log.1; echo x > logs; cp {log} log
until [ -e {go} ]; do sleep 0.05; done
rm logs; mkdir logs; mv log.1 logs/log.2; mv log log.1; echo new > log; echo more >> log.1; cp {last} last
sleep 600"""


def test_a_renamed_file_keeps_its_mirror(skein, local_cluster):
    cluster = local_cluster(3)
    log, last, go = (skein.folder / name for name in ("log", "last", "go"))
    log.write_bytes(os.urandom(8_000_000))
    last.write_bytes(os.urandom(1000))
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    app = {"name": "w", "on": "london", "command": ROTATOR.format(log=log, last=last, go=go)}
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[app])
    run = skein.start_run(settings, *cluster.options)
    wait_until(lambda: mirrors_with(cluster, log.read_bytes()) == 2, "the log")
    go.touch()
    wait_until(lambda: mirrors_with(cluster, last.read_bytes()) == 2, "the last output")
    os.kill(cluster.pid("h1"), signal.SIGKILL)
    files = run.result(DEGRADED).folder / "apps/w"
    assert (files / "log.1").stat().st_size == 8_000_005
    assert (files / "log.1").read_bytes() == log.read_bytes() + b"more\n"
    assert [(files / name).read_text() for name in ("log", "logs/log.2")] == ["new\n", "old\n"]


def test_a_recording_that_never_rests_is_mirrored_as_it_grows(skein, local_cluster):
    cluster = local_cluster(3)
    last, program, sound = skein.folder / "last", skein.folder / "record.py", os.urandom(9_000_000)
    last.write_bytes(sound)
    recorder = RECORDER.replace("100_000", "500").replace("10_000", "1").replace("0.02", "0.0001")
    program.write_text(recorder.format(last=str(last)))
    app = {"name": "w", "on": "london", "command": f"python3 {program}"}
    settings = scenario(
        duration="600 s", on_host_loss="stop", endpoints=[endpoint("london", host="h1")], apps=[app]
    )
    run = skein.start_run(settings, *cluster.options)
    wait_until(lambda: mirrors_with(cluster, sound) == 2, "the sound to be mirrored")
    os.kill(cluster.pid("h1"), signal.SIGKILL)
    with wave.open(str(run.result(DEGRADED).folder / "apps/w/sound.wav")) as mirrored:
        assert mirrored.readframes(8_900_000) == sound[:8_900_000]


# At any instant the pages have two counts at most. The mark at the end shows how far a mirror is.
COUNTER = """import itertools, mmap, os, sys
os.chdir(os.environ["SKEIN_OUT"])
with open("pages", "w+b") as file:
    file.write(bytes(8 << 20) + open(sys.argv[1], "rb").read())
    file.flush()
    words = memoryview(mmap.mmap(file.fileno(), 8 << 20)).cast("q")
for count in itertools.count():
    for at in range(0, len(words), 512):
        words[at] = count
"""


def test_a_file_that_never_rests_keeps_its_name_only_if_it_is_of_one_instant(skein, local_cluster):
    cluster, program, mark = local_cluster(3), skein.folder / "count.py", skein.folder / "mark"
    program.write_text(COUNTER)
    mark.write_bytes(os.urandom(4096))
    app = {"name": "w", "on": "london", "command": f"python3 {program} {mark}"}
    settings = scenario(
        duration="600 s", on_host_loss="stop", endpoints=[endpoint("london", host="h1")], apps=[app]
    )
    run = skein.start_run(settings, *cluster.options)
    wait_until(lambda: mirrors_with(cluster, mark.read_bytes()) == 2, "the file's end")
    os.kill(cluster.pid("h1"), signal.SIGKILL)
    folder = run.result(DEGRADED).folder
    rows = csv.DictReader((folder / "mirrored.csv").read_text().splitlines())
    (path,) = (row["path"] for row in rows if row["path"].endswith("/pages"))
    pages = (folder / path).read_bytes()[: 8 << 20]
    assert len(pages) == 8 << 20
    assert path == "apps/w+mirror-mixed/pages" or len(set(memoryview(pages).cast("q")[::512])) <= 2
