"""A mirror that is behind a host's disk brings back no file that the application removed."""

import os
import signal

import pytest
from support.mirrors import mirrors_with
from support.power_cut import as_fetched, cut_power, put_in_place, start_with_a_file
from support.program import DEGRADED
from support.scenario import endpoint, scenario
from support.waiting import wait_until

pytestmark = pytest.mark.faults


def test_a_file_that_was_removed_after_its_last_mirroring_stays_removed(skein, local_cluster):
    cluster = local_cluster(3)
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    source = skein.folder / "source"
    source.write_bytes(os.urandom(1000))
    command = f"cd $SKEIN_OUT; echo ok > kept; cp {source} removed; sleep 600"
    app = {"name": "w", "on": "london", "command": command}
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[app])
    run = skein.start_run(settings, *cluster.options)
    wait_until(lambda: mirrors_with(cluster, source.read_bytes()) == 2, "the output")
    os.kill(cluster.pid("h1"), signal.SIGKILL)
    run.result(DEGRADED)
    # The disk is now as if the application had removed the file just before its host died.
    next((cluster.folder / "h1").rglob("apps/w/removed")).unlink()
    cluster.up()
    skein("fetch", "last", "--revision", "latest", "--out", "after", *cluster.options)
    assert [path.name for path in (skein.folder / "after/apps/w").iterdir()] == ["kept"]


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_mirrors_that_ran_out_of_room_undo_no_later_change(skein, machines, is_rebooted):
    cluster = machines(3)
    for name in ("h0", "h2"):
        cluster.use_small_disk(name)
    cluster.start()
    go, done = skein.folder / "go", skein.folder / "done"
    command = f"""cd $SKEIN_OUT; echo a > kept; echo b > removed; echo c > emptied
        head -c 3000000 /dev/urandom > bulk
        until [ -e {go} ]; do sleep 0.05; done; rm removed; : > emptied; touch {done}; sleep 600"""
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    app = {"name": "w", "on": "london", "command": command}
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[app])
    run = skein.start_run(settings, *cluster.options, "--hosts", 3)
    wait_until(lambda: all("its share" in cluster.hosts[name].stderr for name in ("h0", "h2")), "no room")
    go.touch()
    wait_until(done.exists, "the changes")
    (holder,) = cluster.disks["h1"].folder.glob("store/unsaved/*.1")
    if is_rebooted:
        noted = wait_until(lambda: next(holder.glob("shrunk"), None), "a note").read_bytes
        wait_until(lambda: b"removed" in noted() and b"emptied" in noted(), "both to be noted")
    cluster.kill(["h1"])
    assert (run.result(DEGRADED).folder / "apps/w/removed").exists()
    if is_rebooted:
        (holder / "last-look").write_text("another-boot\n1000")
        os.truncate(holder / "apps/w/kept", 0)  # It had not reached the disk.
    cluster.start()
    skein("fetch", "last", "--revision", "latest", "--out", "after", *cluster.options)
    files = {path.name: path.stat().st_size for path in (skein.folder / "after/apps/w").iterdir()}
    assert files == {"kept": 2, "emptied": 0, "bulk": 3000000}


def test_after_a_power_cut_the_better_of_disk_and_mirror_is_taken(skein, local_cluster):
    cluster = local_cluster(3)
    written = b"header, and then lines"
    # What the disk is left with, and how much later than the mirror's version it was last changed.
    torn = {
        "zeros at the end": (written[:10] + bytes(5), 0),
        "zeros after the end": (written + bytes(5), 1),
        "a hole": (written[:5] + bytes(5) + written[10:], 60),
        "old header": (b"HEADER, and", 1),
    }
    newer = {"longer": (b"HEADER, and then lines and more", 1), "rewritten": (written.upper(), 60)}
    # A write through mmap leaves the time as it is, and fdatasync does not save it.
    newer |= {f"synced {later}": (written.upper(), later) for later in (-1, 0, 1)}
    source, last = skein.folder / "source", skein.folder / "last"
    source.write_bytes(written)
    last.write_bytes(os.urandom(1000))
    copies = "; ".join(f"cp {source} '{name}'" for name in torn | newer)
    app = {
        "name": "w",
        "on": "london",
        "command": f"cd $SKEIN_OUT; {copies}; sleep 0.3; cp {last} .; sleep 600",
    }
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[app])
    run = skein.start_run(settings, *cluster.options)
    wait_until(lambda: mirrors_with(cluster, last.read_bytes()) == 2, "the output")
    os.kill(cluster.pid("h1"), signal.SIGKILL)
    run.result(DEGRADED)
    (holder,) = cluster.folder.glob("h1/store/unsaved/*.1")
    (holder / "last-look").write_text("another-boot\n1")
    for name, (content, later) in (torn | newer).items():
        path = holder / "apps/w" / name
        modified = path.stat().st_mtime + later
        path.write_bytes(content)
        os.utime(path, (modified, modified))
    cluster.up()
    skein("fetch", "last", "--revision", "latest", "--out", "after", *cluster.options)
    expected = dict.fromkeys(torn, written) | {name: content for name, (content, _) in newer.items()}
    assert {name: (skein.folder / "after/apps/w" / name).read_bytes() for name in expected} == expected


@pytest.mark.parametrize("kind", ["recording", "database"])
def test_after_a_power_cut_a_longer_mirror_that_was_patched_wins_only_if_it_agrees(
    skein, local_cluster, kind
):
    """A mirror finds a changed header at once, and changes in the middle only in time."""
    cluster = local_cluster(3)
    body, header, end = os.urandom(2_000_000), os.urandom(100), os.urandom(1000)
    run, path = start_with_a_file(skein, cluster)
    with path.open("r+b", buffering=0) as file:
        for offset, content in (0, body), (0, header), (len(body), end):
            os.pwrite(file.fileno(), content, offset)
            wait_until(lambda: mirrors_with(cluster, content) == 2, "the output")
    mirrored = path.read_bytes()
    cut_power(cluster, run, path)
    on_disk = body if kind == "recording" else body[:1_000_000] + b"a commit" + body[1_000_008:]
    path.write_bytes(on_disk)
    assert as_fetched(skein, cluster) == (mirrored if kind == "recording" else on_disk)


@pytest.mark.parametrize("sent", [1000, 3000])
def test_after_a_power_cut_the_start_of_a_new_file_does_not_replace_the_whole_old_one(
    skein, local_cluster, sent
):
    cluster = local_cluster(3)
    old, start = os.urandom(2000), os.urandom(sent)
    run, path = start_with_a_file(skein, cluster)
    for content, time in (old, 1000), (start, 1001):
        put_in_place(skein, cluster, path, content, time)
    cut_power(cluster, run, path)
    (path.parents[2] / "shrunk").unlink(missing_ok=True)
    path.write_bytes(old)
    os.utime(path, (1000, 1000))
    assert as_fetched(skein, cluster) == old


def test_after_a_power_cut_that_undoes_a_rotation_no_log_is_lost(skein, local_cluster):
    cluster = local_cluster(3)
    first, second, third = os.urandom(3000), os.urandom(1000), os.urandom(2000)
    run, log = start_with_a_file(skein, cluster)
    older, oldest = log.with_suffix(".1"), log.with_suffix(".2")
    put_in_place(skein, cluster, older, first, 1000)
    put_in_place(skein, cluster, log, second, 1001)
    with cluster.paused("h1"):
        older.rename(oldest)
        log.rename(older)
        log.write_bytes(third)
    wait_until(lambda: mirrors_with(cluster, third) == 2, "the output")
    cut_power(cluster, run, log)
    (log.parents[2] / "shrunk").unlink(missing_ok=True)
    older.rename(log)
    oldest.rename(older)
    as_fetched(skein, cluster)
    assert {first, second} <= {path.read_bytes() for path in (skein.folder / "after/apps/w").iterdir()}
