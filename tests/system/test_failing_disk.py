"""Disks that fill or fail during a run."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest
from promises.result import file_digests
from support.processes import kill
from support.program import BAD_INPUT, DEGRADED, FINISHED, INCOMPLETE
from support.scenario import endpoint, scenario
from support.trial import Trial
from support.waiting import wait_until

pytestmark = [
    pytest.mark.faults,
    pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="it needs a loop device"),
]


@contextlib.contextmanager
def mounted(source, folder, *options):
    folder.mkdir(exist_ok=True)
    subprocess.run(["mount", *options, source, folder], check=True)
    try:
        yield folder
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def small_disk(folder, size):
    return mounted("small", folder, "-t", "tmpfs", "-o", f"size={size}")


def fill(file):
    subprocess.run(["cp", "/dev/zero", file], stderr=subprocess.DEVNULL, check=False)


def drop_cache(folder):
    for path in folder.rglob("*"):
        if path.is_file():
            with path.open() as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def test_what_a_disk_failed_to_write_is_not_taken_for_stored(skein):
    """Linux keeps a page in its cache, marked clean, after it has failed to write it."""
    chatter = {"on": "london", "command": "ping -q -i 0.01 new-york"}
    settings = scenario(duration="6 s", apps=[chatter], record={"hops": True})
    with mounted("backing", skein.folder / "backing", "-t", "tmpfs", "-o", "size=64m") as backing:
        # The disk is a sparse file, so it can take new data only while the folder that holds it has room.
        disk = backing / "disk"
        subprocess.run(["mkfs.ext4", "-qb4096", "-E", "lazy_journal_init=0", disk, "32m"], check=True)
        # Otherwise ext4 clears its inode table at a random moment, which punches a hole and so makes room.
        with mounted(disk, skein.folder / "data", "-o", "loop,noinit_itable") as data:
            # The journal and the tables, which come first, always have room. No free block has any.
            room = os.statvfs(data)
            tables = disk.stat().st_size - room.f_bfree * room.f_frsize
            os.posix_fallocate(image := os.open(disk, os.O_WRONLY), 0, tables)
            os.close(image)
            run = skein.start_run(settings)
            skein.wait_for_run_time(run, 1.5)
            subprocess.run(["sync", "--file-system", data], check=True)
            fill(backing / "ballast")
            skein.wait_for_run_time(run, 4.5)
            (backing / "ballast").unlink()
            first = run.result(INCOMPLETE)
            drop_cache(data)
            skein("fetch", "last", "--out", skein.folder / "again")
    assert file_digests(skein.folder / "again") == file_digests(first.folder)
    assert "never reached its end" not in first.summary["reasons"][0]
    assert any("could not store all of its records" in reason for reason in first.summary["reasons"])


def test_a_disk_that_is_full_for_a_moment_loses_no_record(skein):
    chatter = {"on": "london", "command": "ping -q -i 0.01 new-york"}
    with small_disk(skein.folder / "data", "32m") as data:
        run = skein.start_run(scenario(duration="5 s", apps=[chatter], record={"hops": True}))
        skein.wait_for_run_time(run, 1)
        fill(data / "ballast")
        skein.wait_for_run_time(run, 3)
        (data / "ballast").unlink()
        result = run.result()
    packets = result.table("packets")
    assert len(packets) == result.summary["real"]["offered"]
    assert {row["sent_ns"] // 10**9 for row in packets} >= set(range(5))


@pytest.mark.parametrize(
    "hosts, full, is_taken",
    [(3, ["h0"], True), (3, ["h1", "h2"], False), (2, ["h1"], True), (2, ["h0"], False), (1, ["h0"], False)],
)
def test_an_event_is_taken_only_if_most_disks_can_store_it(machines, hosts, full, is_taken):
    cluster = machines(hosts)
    for name in full:
        cluster.use_small_disk(name)
    trial = Trial(cluster, 60)
    trial.summary = trial.skein.wait_for_run_time(trial.run, 0.5, *cluster.options)
    answers = {}

    def ask():
        span = f"{len(answers) + 1}s"
        answers[span] = trial.ask("event", "node=s/0/0", "down=true", f"for={span}")
        return answers[span]

    for name in full:
        cluster.fill_disk(name)
    if is_taken:
        assert all(ask().status == 0 for _ in range(20))
    else:
        # The last page of a part may still have room.
        wait_until(lambda: "no change can be stored" in ask().stderr, "a refusal")
        for name in full:
            cluster.free_disk(name)
        wait_until(lambda: ask().status == 0, "an event to be taken again")
    trial.ask("stop")
    trial.finish((*FINISHED, DEGRADED, INCOMPLETE))
    for name in full if is_taken else []:
        cluster.free_disk(name)
    made = {change["for"] for change in trial.fetch().scenario["changes"]}
    assert made == {span for span, answer in answers.items() if "no change can" not in answer.stderr}


@pytest.mark.parametrize("megabytes", [30, 100], ids=["no room for a copy", "the application fills it"])
def test_output_that_does_not_fit_in_the_store_stays_until_it_does(skein, megabytes):
    writer = {
        "name": "w",
        "on": "london",
        "command": f"head -c {megabytes}M /dev/urandom > $SKEIN_OUT/data; true",
    }
    chatter = {"on": "london", "command": "ping -q -i 0.01 new-york"}
    with small_disk(skein.folder / "data", "48m") as data:
        result = skein.run(scenario(apps=[writer, chatter]), expect=DEGRADED)
        (kept,) = data.rglob("apps/w/data")
        written = kept.read_bytes()
        assert len(written) >= 30 << 20
        reason = result.summary["reasons"][0]
        assert "No space left on device" in reason and str(kept.parents[1]) in reason

        subprocess.run(["mount", "-o", "remount,size=200m", data], check=True)
        skein("fetch", "last", "--revision", "latest", "--out", "later")
        assert (skein.folder / "later/apps/w/data").read_bytes() == written
        assert not kept.exists()


def test_saving_needs_no_room_in_tmpdir(skein):
    writer = {"name": "w", "on": "london", "command": "head -c 3M /dev/urandom > $SKEIN_OUT/data"}
    with small_disk(skein.folder / "tmp", "1m") as tmp:
        skein.environment["TMPDIR"] = str(tmp)
        result = skein.run(scenario(duration="2 s", apps=[writer]))
    assert (result.folder / "apps/w/data").stat().st_size == 3 << 20


def test_a_full_disk_leaves_no_half_written_file_in_the_way(skein):
    result = skein.run(scenario(duration="1 s"), "--offline")
    with small_disk(skein.folder / "full", "8m") as full:
        commands = [
            ("init", full / "scenario.toml"),
            ("cluster", "init", full / "cluster.toml", "127.0.0.1"),
            ("report", result.folder, "--out", full / "page.html"),
            ("fetch", "last", "--out", full / "result"),
        ]
        fill(full / "ballast")
        for command in commands:
            assert "No space left on device" in skein(*command, expect=1).stderr
        (full / "ballast").unlink()
        for command in commands:
            skein(*command)


def test_removing_a_run_frees_the_output_that_did_not_fit(skein):
    writer = {"name": "w", "on": "london", "command": "head -c 30M /dev/urandom > $SKEIN_OUT/data"}
    with small_disk(skein.folder / "data", "48m") as data:
        skein.run(scenario(duration="2 s", apps=[writer]), expect=DEGRADED)
        skein("rm", "last")
        assert not list(data.rglob("apps"))


@pytest.mark.slow
def test_runs_are_removed_from_a_btrfs_with_no_room_for_a_name(skein):
    if "btrfs" not in Path("/proc/filesystems").read_text():
        pytest.skip("the kernel lacks that file system")
    subprocess.run(["truncate", "-s", "120M", skein.folder / "disk"], check=True)
    subprocess.run(["mkfs.btrfs", "-q", skein.folder / "disk"], check=True)
    with mounted(skein.folder / "disk", skein.folder / "data", "-o", "loop") as data:
        for _ in range(2):
            skein.run(scenario(duration="100 ms"), "--offline")
        fill(data / "large")
        subprocess.run(["sync", "-f", data], check=True)
        with pytest.raises(OSError):
            for count in range(200_000):
                (data / str(count)).write_bytes(bytes(1500))
        for left in 1, 0:
            skein("rm", "last")
            assert [run["state"] for run in skein("runs", "--json").json()] == ["saved"] * left


def test_a_disk_that_has_turned_read_only_still_gives_its_results(skein):
    subprocess.run(["mkfs.ext4", "-q", skein.folder / "disk", "32m"], check=True)
    with mounted(skein.folder / "disk", skein.folder / "data", "-o", "loop,errors=remount-ro") as data:
        saved = skein.run(scenario(duration="100 ms"), "--offline")
        subprocess.run(["mount", "-o", "remount,abort", data], check=False)
        with pytest.raises(OSError):
            (data / "probe").touch()
        skein("fetch", "last", "--out", "again")
    assert file_digests(skein.folder / "again") == file_digests(saved.folder)


def test_rm_last_takes_no_second_run_while_a_disk_refuses_the_first_removal(skein, local_cluster):
    cluster = local_cluster(3)
    earlier, _ = (skein.run(scenario(duration="100 ms"), "--offline", *cluster.options) for _ in range(2))
    with mounted("none", cluster.folder / "h2/store/removed", "-t", "tmpfs", "-o", "ro"):
        skein("rm", "last", *cluster.options, expect=INCOMPLETE)
        skein("rm", "last", *cluster.options, expect=BAD_INPUT)
    assert earlier.summary["run"] in skein("runs", *cluster.options).stdout


def test_what_is_printed_on_a_full_disk_leaves_room_for_the_last_records(skein):
    command = f"trap '' INT; cp /dev/zero {skein.folder}/data/ballast; echo first; head -c 12M /dev/urandom"
    settings = scenario(
        duration="500 ms", grace="60 s", apps=[{"name": "w", "on": "london", "command": command}]
    )
    with small_disk(skein.folder / "data", "100m"):
        result = skein.run(settings, expect=DEGRADED)
    assert not result.lost_hosts
    assert (result.folder / "apps/w.out").read_bytes().startswith(b"first\n")


def test_a_restore_that_lacks_a_later_revisions_files_says_so(skein, local_cluster):
    cluster, done = local_cluster(3), skein.folder / "done"
    app = {"on": "london", "command": f"echo 42 > $SKEIN_OUT/answer; touch {done}; sleep 600"}
    settings = scenario(
        duration="600 s", on_host_loss="stop", endpoints=[endpoint("london", host="h2")], apps=[app]
    )
    run = skein.start_run(settings, *cluster.options)
    wait_until(done.exists, "the output")
    kill(cluster.pid("h2"))
    run.wait(DEGRADED)
    cluster.up()
    for path in cluster.folder.glob("h*/store/runs/*/files-2-*"):
        path.unlink()
    assert "the latest revision of run" in skein("runs", *cluster.options).stderr
