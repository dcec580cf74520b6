"""Applications' output neither crowds out a result nor is mistaken for other output."""

import os
import re
import shutil
from pathlib import Path

import pytest
from promises.result import file_digests
from support.mirrors import has_mirrored
from support.program import DEGRADED, FINISHED
from support.scenario import endpoint, scenario
from support.waiting import wait_until

ENDPOINTS = [endpoint("london", host="h0"), endpoint("new-york", host="h1")]


def run_until(skein, cluster, command, mark, *options):
    """Returns the run, once its application has made that file."""
    writer = {"name": "w", "on": "london", "command": command}
    run = skein.start_run(
        scenario(duration="600 s", endpoints=ENDPOINTS, apps=[writer]), *cluster.options, *options
    )
    wait_until(mark.exists, "the application")
    return run


def fill_first_disk(skein, cluster, small):
    for name in small:
        cluster.use_small_disk(name)
    cluster.start()
    full = skein.folder / "full"
    run = run_until(skein, cluster, f"cat /dev/urandom > $SKEIN_OUT/big; touch {full}", full)
    skein("stop", *cluster.options)
    return run


def fetch_once_rescued(skein, cluster):
    unsaved = cluster.disks["h0"].folder / "store/unsaved"
    wait_until(lambda: not cluster.network.shell(f"ls {unsaved}").stdout, "the output to be stored")

    def has_late_revision():
        return len(skein("runs", "--json", *cluster.options).json()[0]["revisions"]) > 1

    wait_until(has_late_revision, "a revision with the output")
    skein("fetch", "last", "--revision", "latest", "--out", "later", *cluster.options)
    return skein.folder / "later/apps/w/big"


def test_output_that_fills_one_disk_fills_no_other(skein, machines):
    cluster = machines(4)
    run = fill_first_disk(skein, cluster, cluster.names)
    result = run.result(DEGRADED)
    assert "saved: run" in run.stdout and "not saved" not in run.stdout
    assert any("unsaved/" in reason for reason in result.summary["reasons"])
    for name in cluster.names[1:]:
        cluster.network.shell(f"head -c 24M /dev/zero > {cluster.disks[name].folder}/room")


def test_output_that_fills_one_disk_goes_to_those_with_room(skein, machines):
    cluster = machines(4)
    run = fill_first_disk(skein, cluster, ["h0"])
    assert (run.result().folder / "apps/w/big").stat().st_size > 24 << 20


def test_a_dead_hosts_output_that_its_disk_cannot_copy_goes_to_those_with_room(skein, machines):
    cluster = machines(3)
    cluster.use_small_disk("h0")
    cluster.start()
    written = skein.folder / "written"
    command = f"head -c 20M /dev/urandom | tee {skein.folder}/big > $SKEIN_OUT/big; touch {written}"
    run = run_until(skein, cluster, command, written, "--hosts", "3")
    cluster.kill(["h0"])
    skein("stop", *cluster.options, expect=None)
    run.wait()
    cluster.start()
    big_file = fetch_once_rescued(skein, cluster)
    assert big_file.read_bytes() == (skein.folder / "big").read_bytes()


def test_a_later_revision_that_is_on_one_disk_is_not_called_saved(skein, machines):
    cluster = machines(3)
    for name in "h1", "h2":
        cluster.use_small_disk(name)
    cluster.start()
    written = skein.folder / "written"
    command = f"head -c 40M /dev/urandom > $SKEIN_OUT/big; touch {written}; sleep 600"
    run = run_until(skein, cluster, command, written)
    cluster.kill(["h0"])
    skein("stop", *cluster.options, expect=None)
    first = run.result(DEGRADED).summary["run"]
    cluster.start()
    wait_until(
        lambda: len(skein("runs", "--json", *cluster.options).json()[0]["revisions"]) > 1, "the rescue"
    )
    told = skein("fetch", first, "--revision", "latest", "--out", "latest", *cluster.options, expect=5).stdout
    assert re.search(r"(?m)^not saved: .*, 1 copy", told)
    assert re.search(
        r"(?m)^saved: .*, 3 copies", skein("fetch", first, "--out", "first", *cluster.options).stdout
    )


def test_output_that_no_host_had_room_for_goes_to_those_that_make_room(skein, machines):
    cluster = machines(4)
    fill_first_disk(skein, cluster, cluster.names).result(DEGRADED)
    for name in cluster.names[1:]:
        cluster.network.shell(f"mount -o remount,size=200m {cluster.disks[name].folder}")
    big_file = fetch_once_rescued(skein, cluster)
    assert big_file.stat().st_size > 24 << 20


def test_output_that_only_one_peer_has_room_for_is_not_saved_until_another_has(skein, machines):
    cluster = machines(3)
    for name in "h0", "h1":
        cluster.use_small_disk(name)
    cluster.start()
    written = skein.folder / "written"
    run = run_until(skein, cluster, f"head -c 20M /dev/urandom > $SKEIN_OUT/big; touch {written}", written)
    cluster.network.shell(f"head -c 15M /dev/zero > {cluster.disks['h1'].folder}/.ballast")
    cluster.kill(["h0"])
    skein("stop", *cluster.options, expect=None)
    run.wait()
    cluster.start()
    told = skein("cluster", "up", cluster.file, expect=5).stderr
    assert "unsaved/" in told and "make room" in told
    skein("fetch", "last", "--revision", "latest", "--out", "meanwhile", *cluster.options, expect=None)
    assert (skein.folder / "meanwhile/apps/w/big").stat().st_size == 20 << 20
    cluster.network.shell(f"mount -o remount,size=200m {cluster.disks['h1'].folder}")
    fetch_once_rescued(skein, cluster)
    skein("cluster", "up", cluster.file)


def wait_for_mirror(cluster, holder, content):
    disk = Path(f"/proc/{cluster.hosts[holder].process.pid}/root{cluster.disks[holder].folder}")
    wait_until(lambda: has_mirrored(disk, 0, content), "the last output", timeout=20)


def test_a_mirror_with_no_room_for_a_draft_takes_it_once_it_replaces_the_file(skein, machines):
    cluster = machines(3)
    for name in "h1", "h2":
        cluster.use_small_disk(name)
    cluster.start()
    begun = skein.folder / "begun"
    run = run_until(skein, cluster, f"touch {begun}; sleep 600", begun, "--hosts", "3")
    files = next(cluster.disks["h0"].folder.glob("store/unsaved/*/apps/w"))
    # Each mirror's share is under 2 MB. Once it has the mark, it has been sent some of the draft.
    old, new, mark = os.urandom(1_000_000), os.urandom(1_000_000), os.urandom(100)

    def wait_for(content):
        for name in "h1", "h2":
            wait_for_mirror(cluster, name, content)

    (files / "state").write_bytes(old)
    wait_for(old)
    (files / "draft").write_bytes(new)
    (files / "mark").write_bytes(mark)
    wait_for(mark)
    (files / "draft").rename(files / "state")
    wait_for(new)
    cluster.kill(["h0"])
    skein("stop", *cluster.options, expect=None)
    assert (run.result(DEGRADED).folder / "apps/w/state").read_bytes() == new


REWRITES = {
    "in place": "head -c 200K /dev/urandom 1<> state",
    "renamed": "head -c 200K /dev/urandom > draft; mv draft state",
}


@pytest.mark.parametrize("way", REWRITES)
def test_a_mirror_goes_on_past_rewritten_files_and_one_that_it_has_no_room_for(skein, machines, way):
    cluster = machines(3)
    for name in "h1", "h2":
        cluster.use_small_disk(name)
    cluster.start()
    written, last = skein.folder / "written", os.urandom(1000)
    (skein.folder / "last").write_bytes(last)
    # Each mirror's share is under 2 MB.
    command = f"""cd $SKEIN_OUT; head -c 3M /dev/urandom > big
        for n in $(seq 20); do {REWRITES[way]}; sleep 0.1; done
        cp state {skein.folder}; cat {skein.folder}/last; touch {written}; sleep 600"""
    run = run_until(skein, cluster, command, written, "--hosts", "3")
    for name in "h1", "h2":
        for content in last, (skein.folder / "state").read_bytes():
            wait_for_mirror(cluster, name, content)
    cluster.kill(["h0"])
    skein("stop", *cluster.options, expect=None)
    result = run.result(DEGRADED)
    assert (result.folder / "apps/w.out").read_bytes() == last
    assert (result.folder / "apps/w/state").read_bytes() == (skein.folder / "state").read_bytes()
    assert any("lack the latest of apps/w/big" in warning for warning in result.summary["warnings"])


@pytest.mark.alone
@pytest.mark.parametrize("is_cut_to_the_end", [False, True])
def test_a_host_that_is_full_and_cut_off_keeps_what_was_printed(skein, machines, is_cut_to_the_end):
    cluster = machines(3)
    cluster.use_small_disk("h0")
    cluster.start()
    begun, go, done = (skein.folder / name for name in ("begun", "go", "done"))
    command = f"seq 1000; touch {begun}; until [ -e {go} ]; do sleep 0.1; done; seq 1001 100000; touch {done}"
    run = run_until(skein, cluster, command, begun, "--hosts", "3")
    run_id = skein.wait_for_run_time(run, 1, *cluster.options)["run"]
    cluster.fill_disk("h0")
    cluster.network.cut(["h0"], ["h1", "h2"])
    wait_until(lambda: "h1" in cluster.hosts["h0"].stderr and "h2" in cluster.hosts["h0"].stderr, "the loss")
    go.touch()
    wait_until(done.exists, "the output")
    if not is_cut_to_the_end:
        cluster.network.heal()
    skein("stop", *cluster.options, expect=None)
    run.wait()
    wait_until(lambda: "has ended" in cluster.hosts["h0"].stderr, "the end on h0")
    cluster.network.heal()
    cluster.free_disk("h0")
    skein("cluster", "up", cluster.file, expect=None)
    skein("fetch", run_id, "--revision", "latest", "--out", "latest", *cluster.options)
    assert (skein.folder / "latest/apps/w.out").read_text().split() == [str(n + 1) for n in range(100_000)]


def test_disks_that_all_fill_lose_no_record(skein, machines):
    cluster = machines(3)
    for name in cluster.names:
        cluster.use_small_disk(name)
    cluster.start()
    begun, go, ended = (skein.folder / name for name in ("begun", "go", "ended"))
    command = (
        f"touch {begun}; until [ -e {go} ]; do sleep 0.1; done; ping -i 0.002 -c 500 new-york; touch {ended}"
    )
    run = run_until(skein, cluster, command, begun, "--hosts", "3")
    for disk in cluster.disks.values():
        assert "No space" in cluster.network.shell(f"cat /dev/zero > {disk.folder}/.ballast", 1).stderr
    go.touch()
    wait_until(ended.exists, "the pings")
    skein("stop", *cluster.options)
    result = run.result((*FINISHED, DEGRADED))
    assert "saved: run" in run.stdout and "not saved" not in run.stdout
    assert len(result.table("packets")) == result.summary["real"]["offered"] >= 500


def test_a_disk_from_mid_run_serves_the_saved_files(skein, local_cluster):
    cluster = local_cluster(3)
    begun, go, ended = (skein.folder / name for name in ("begun", "go", "ended"))
    command = (
        f"cd $SKEIN_OUT; head -c 50K /dev/urandom > scratch; touch {begun};"
        f"until [ -e {go} ]; do sleep 0.1; done; rm scratch; echo 42 > report; touch {ended}"
    )
    run = run_until(skein, cluster, command, begun)
    store, snapshot = cluster.folder / "h0/store", skein.folder / "snapshot"
    wait_until(lambda: "has started" in run.stderr, "the start")
    shutil.copytree(store, snapshot)
    go.touch()
    wait_until(ended.exists, "the report")
    skein("stop", *cluster.options)
    result = run.result()

    cluster.down()
    shutil.rmtree(store)
    snapshot.rename(store)
    cluster.up()
    skein("fetch", "last", "--out", "after", *cluster.options)
    assert file_digests(skein.folder / "after") == file_digests(result.folder)
    (listed,) = skein("runs", "--json", *cluster.options).json()
    assert (listed["state"], listed["copies"], len(listed["revisions"])) == ("saved", 3, 1)
