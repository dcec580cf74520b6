"""Backups, shared folders and passing errors destroy nothing, and end no host."""

import contextlib
import os
import resource
import shutil
import signal
import subprocess

import pytest
from promises.result import file_digests
from support.processes import ending
from support.program import BAD_INPUT, PROGRAM, REPOSITORY
from support.scenario import scenario
from support.waiting import wait_until

SHORT = scenario(duration="1 s")


def save(skein, *options):
    result = skein.run(SHORT, "--offline", *options)
    return result.summary["run"], file_digests(result.folder)


def fetched(skein, run, *options):
    out = skein.folder / skein.new_name("fetched")
    skein("fetch", run, "--out", out, *options)
    return file_digests(out)


def shell(skein, line):
    skein.spawn([*skein.prefix, "sh", "-ec", f"cd {skein.folder}; {line}"], "sh").wait(0)


def test_a_backup_from_after_a_removal_removes_nothing_elsewhere(skein, local_cluster):
    cluster = local_cluster(3)
    run, digests = save(skein)
    merge = f"cp -a data/skein/store/runs/. {cluster.folder}/h0/store/runs/"
    shell(skein, merge)
    assert fetched(skein, run, *cluster.options) == digests
    skein("rm", run)
    # As release 0.3.0 would have left it.
    (skein.folder / f"data/skein/store/runs/{run}~removed").touch()
    cluster.down()
    shell(skein, merge)
    cluster.up()
    assert fetched(skein, run, *cluster.options) == digests
    skein("fetch", run, "--out", "removed", expect=BAD_INPUT)


@pytest.mark.parametrize("restore", ["backup/.", "backup"])
def test_a_backup_that_was_taken_twice_restores_every_run(skein, local_cluster, restore):
    saved = []
    for _ in range(2):
        saved.append(save(skein))
        shell(skein, "cp -a data/skein/store/runs backup/")  # As the manual of 0.3.0 has it.
    cluster = local_cluster(2)
    shell(skein, f"cp -a {restore} {cluster.folder}/h1/store/runs/")
    shell(
        skein,
        f"rm -r data/skein/store; mkdir -p data/skein/store/runs; cp -a {restore} data/skein/store/runs/",
    )
    for options in ([], cluster.options):
        assert fetched(skein, "last", *options) == saved[1][1]
        assert [(run, fetched(skein, run, *options)) for run, _ in saved] == saved
        skein("rm", saved[1][0], *options)
        assert fetched(skein, "last", *options) == saved[0][1]


def test_a_write_protected_backup_can_be_added_to_and_removed(any_user):
    run, _ = save(any_user)
    shell(any_user, "chmod -R a-w data/skein/store/runs")
    kept, digests = save(any_user)
    any_user("rm", run)
    assert not (any_user.folder / "data/skein/store/runs" / run).exists()
    assert fetched(any_user, kept) == digests


def test_root_leaves_an_old_store_fit_for_its_owner(any_user):
    run, _ = save(any_user)
    shell(any_user, "cd data/skein/store; rm -r layout-2 removed attended unsaved")
    owner, any_user.prefix = any_user.prefix, []
    save(any_user)
    any_user.prefix = owner
    save(any_user)
    any_user("rm", run)


def test_a_run_that_may_not_be_read_harms_no_other(any_user):
    run, hidden = save(any_user)
    kept, digests = save(any_user)
    for path in (f"{run}", f"{run}/*"):
        shell(any_user, f"chmod a-rw data/skein/store/runs/{path}")
        assert {row["run"] for row in any_user("runs", "--json", expect=None).json()} == {run, kept}
        assert fetched(any_user, kept) == digests
        shell(any_user, f"chmod u+rw data/skein/store/runs/{path}")
        assert fetched(any_user, run) == hidden


def test_a_host_outlives_a_stray_folder_and_a_lack_of_descriptors(skein, local_cluster):
    cluster = local_cluster(2)
    run, digests = save(skein, *cluster.options)
    (cluster.folder / "h0/store/runs/runs" / run).mkdir(parents=True)
    host = cluster.pid("h0")
    limits = resource.prlimit(host, resource.RLIMIT_NOFILE)
    resource.prlimit(host, resource.RLIMIT_NOFILE, (3, limits[1]))
    log = cluster.folder / "h0.log"
    wait_until(lambda: "the store" in log.read_text().partition("ready")[2], "the error")
    resource.prlimit(host, resource.RLIMIT_NOFILE, limits)
    cluster.up()
    assert cluster.pid("h0") == host
    assert fetched(skein, run, *cluster.options) == digests


@pytest.fixture
def two_machines(skein):
    """Two mounts of one folder. As on NFS, they share locks on files and not those on folders."""
    if not os.access("/dev/fuse", os.W_OK) or os.geteuid() != 0:
        pytest.skip("it needs root and FUSE")
    server, *mounts = (skein.folder / name for name in ("server", "one", "two"))
    server.mkdir()
    options = ["--multithreaded", "--enable-lock-forwarding", "-o", "entry_timeout=0,attr_timeout=0"]
    for mount in mounts:
        mount.mkdir()
        subprocess.run(["bindfs", *options, server, mount], check=True)
    yield mounts
    skein.kill_leftovers()
    for mount in mounts:
        subprocess.run(["umount", "--lazy", mount], check=True)
    shutil.rmtree(server, ignore_errors=True)


def test_another_machine_leaves_a_live_runs_output_alone(skein, two_machines):
    homes = [skein.folder / "data", skein.folder / "other-data"]
    for home, mount in zip(homes, two_machines):
        (home / "skein").mkdir(parents=True)
        (home / "skein/store").symlink_to(mount)
    begun, listed, ended = (skein.folder / name for name in ("begun", "listed", "ended"))
    command = f"echo one; touch {begun}; until [ -e {listed} ]; do sleep 0.1; done; echo two; touch {ended}"
    run = skein.start_run(
        scenario(duration="600 s", apps=[{"name": "w", "on": "london", "command": command}])
    )
    wait_until(begun.exists, "the application")
    skein.prefix = ["env", f"XDG_DATA_HOME={homes[1]}"]
    skein("runs", expect=None)
    listed.touch()
    wait_until(ended.exists, "the application's end")
    run.signal(signal.SIGINT)
    assert (run.result().folder / "apps/w.out").read_text() == "one\ntwo\n"


def test_two_machines_that_fetch_a_deserted_run_at_once_write_one_result(skein, two_machines):
    homes = [skein.folder / "data", skein.folder / "other-data"]
    for home, mount in zip(homes, two_machines):
        (home / "skein").mkdir(parents=True)
        (home / "skein/store").symlink_to(mount)
    run, _ = save(skein)
    stored = skein.folder / "server/runs" / run
    for _ in range(5):
        next(stored.glob("revision-*")).unlink()
        fetches = []
        for home in homes:
            skein.prefix = ["env", f"XDG_DATA_HOME={home}"]
            fetches.append(skein.start("fetch", run, "--out", skein.new_name("fetched")))
        for fetch in fetches:
            fetch.wait(0)
        assert len(list(stored.glob("revision-*"))) == 1


def test_cluster_up_mends_damage_on_hosts_that_are_running(skein, local_cluster):
    cluster = local_cluster(3)
    run = save(skein, *cluster.options)[0]
    part = cluster.folder / "h1/store/runs" / run / "part-0"
    sound = part.read_bytes()
    middle = len(sound) // 2
    part.write_bytes(sound[:middle] + bytes([sound[middle] ^ 1]) + sound[middle + 1 :])
    cluster.up()
    assert part.read_bytes() == sound


def test_a_disk_with_no_room_for_a_folder_refuses_a_run_as_not_saved(skein, machines):
    cluster = machines(1)
    disk = cluster.disks["h0"].folder
    cluster.network.shell(f"mount -t tmpfs -o nr_inodes=64 small {disk}")
    cluster.start()
    cluster.network.shell(f"cd {disk}; touch $(seq 64)", 1)
    run = skein.start_run(SHORT, *cluster.options).wait(5)
    assert "No space left on device" in run.stderr


def test_other_hosts_hear_at_once_that_one_has_no_room_for_a_folder(skein, machines):
    cluster = machines(3)
    disk = cluster.disks["h1"].folder
    cluster.network.shell(f"mount -t tmpfs -o size=32m,nr_inodes=100 small {disk}")
    cluster.start()
    cluster.network.shell(f"while mktemp -p {disk}; do :; done")
    skein.start_run(SHORT, *cluster.options, "--hosts", 3, "--sync", "exact").wait(5, timeout=10)


def test_an_upgrade_keeps_the_tombstones_of_a_store_that_was_moved(skein, local_cluster):
    cluster = local_cluster(2)
    run = save(skein, *cluster.options)[0]
    cluster.down()
    # As release 0.3.0 leaves it after an `rm` that h1 missed, a move with `cp -a`, and another run.
    store = cluster.folder / "h0/store"
    shutil.rmtree(store)
    (store / "runs").mkdir(parents=True)
    tombstone = store / "runs" / f"{run}~removed"
    tombstone.touch()
    os.utime(tombstone, (1e9, 1e9))
    (store / "open").mkdir()
    cluster.up()
    assert run not in skein("runs", *cluster.options).stdout, "the removed run is back"


def test_the_manuals_commands_let_no_cut_backup_spoil_a_store(skein):
    manual = (REPOSITORY / "docs/cluster.md").read_text().replace("~/.local/share", "data")
    back_up, merge = (
        line.replace("&& skein", f"&& {PROGRAM}") for line in manual.splitlines() if line.startswith("cp ")
    )
    lost = save(skein)
    shell(skein, back_up)
    shell(skein, "rm -r data/skein/store")
    kept = save(skein)
    for folder in "backup", "backup-cut":
        shell(skein, f"cp -a data/skein/store/runs/. {folder}; truncate -s 100 {folder}/{kept[0]}/*")
    shell(skein, merge)
    shell(skein, "rm -rf data/skein/store/runs/backup*")
    assert [(run, fetched(skein, run)) for run, _ in (lost, kept)] == [lost, kept]


@pytest.mark.parametrize("what, name", [("store", "store"), ("store/runs", "20270101-120000-node1")])
def test_a_backup_that_is_put_into_a_store_whole_is_no_run(skein, what, name):
    run, digests = save(skein)
    shell(skein, f"cp -a data/skein/{what} {name}; echo notes >{name}/README; rm -r data/skein/store")
    shell(skein, f"mkdir -p data/skein/store/runs; mv {name} data/skein/store/runs/")
    assert [each["run"] for each in skein("runs", "--json").json()] == [run]
    assert fetched(skein, "last") == digests


def flip_a_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def test_a_backup_mends_damage_that_nobody_has_met_yet(skein):
    run, digests = save(skein)
    runs = skein.folder / "data/skein/store/runs"
    shell(skein, f"cp -a {runs} backup")
    for name in "scenario", "part-0":
        flip_a_bit(runs / run / name)
    shell(skein, f"cp -a backup {runs}/")
    skein("runs")
    shutil.rmtree(runs / "backup")
    assert fetched(skein, run) == digests


def test_a_backup_that_is_moved_into_a_hosts_store_again_mends_again(skein, local_cluster):
    cluster = local_cluster(1)
    run, digests = save(skein, *cluster.options)
    runs = cluster.folder / "h0/store/runs"
    backup = shutil.copytree(runs, skein.folder / "backup")
    for is_damaged in False, True:
        if is_damaged:
            flip_a_bit(runs / run / "part-0")
        backup.rename(runs / "backup")
        skein("runs", *cluster.options)
        (runs / "backup").rename(backup)
    assert fetched(skein, run, *cluster.options) == digests


def test_a_deserted_run_that_is_listed_as_saved_restores_anywhere(skein, local_cluster):
    client = skein.start_run(scenario(duration="10 min"))
    run = skein.wait_for_run_time(client, 0.3)["run"]
    client.signal(signal.SIGKILL)
    wait_until(lambda: skein("runs", "--json").json()[0]["state"] == "saved", "the run to end")
    cluster = local_cluster(2)
    shell(skein, f"cp -a data/skein/store/runs {cluster.folder}/h0/store/runs/backup")
    assert fetched(skein, run, *cluster.options) == fetched(skein, run)


def test_hosts_do_not_depend_on_the_folder_that_they_were_started_from(skein, local_cluster):
    cluster = local_cluster(2)
    run, digests = save(skein, *cluster.options)
    cluster.down()
    shell(
        skein,
        f"mkdir gone; cd gone; {PROGRAM} cluster up ../{cluster.folder.name}/cluster.toml; rmdir ../gone",
    )
    assert fetched(skein, run, *cluster.options) == digests


def test_hosts_whose_stores_were_moved_do_not_deny_their_runs(skein, local_cluster):
    cluster = local_cluster(2)
    run, digests = save(skein, *cluster.options)
    file = cluster.folder.rename(skein.folder / "moved") / "cluster.toml"
    for command in ["runs"], ["fetch", run, "--out", "none"], ["run", skein.write(SHORT), "--offline"]:
        assert "has gone" in skein(*command, "--cluster", file, expect=(1, 5)).stderr
    assert not cluster.folder.exists()
    skein("cluster", "down", file, expect=5)
    skein("cluster", "up", file)
    assert fetched(skein, run, "--cluster", file) == digests


def test_a_listing_fixes_no_result_while_its_output_waits_for_room(skein, machines):
    network, store = machines(1).network, skein.folder / "data"
    network.shell(
        f"mkdir -p {store}; mount -t tmpfs -o size=64m small {store}; fallocate -l 32M {store}/other"
    )
    command = f"head -c 20M /dev/urandom > $SKEIN_OUT/data; touch {skein.folder}/written; sleep 600"
    client = skein.start_run(
        scenario(duration="10 min", apps=[{"name": "w", "on": "london", "command": command}])
    )
    wait_until((skein.folder / "written").exists, "the output")
    client.signal(signal.SIGKILL)
    wait_until(lambda: "running" not in skein("runs", expect=None).stdout, "the run to end")
    assert "cannot be saved yet" in skein("runs", expect=None).stderr
    network.shell(f"rm {store}/other")
    skein("fetch", "last", "--out", "result")
    assert (skein.folder / "result/apps/w/data").stat().st_size == 20 << 20


def test_a_listing_fixes_no_result_while_a_part_is_damaged(skein):
    client = skein.start_run(scenario(duration="10 min"), "--hosts", 2)
    run = skein.wait_for_run_time(client, 1)["run"]
    with ending(everything := skein.processes()):
        for number in signal.SIGSTOP, signal.SIGKILL:
            for pid in everything:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
    save(skein)  # This seals the deserted run's parts.
    part = skein.folder / "data/skein/store/runs" / run / "part-0"
    part.write_bytes(part.read_bytes()[:-5])
    assert run in skein("runs", expect=None).stdout
    assert not list(part.parent.glob("revision-*"))
