"""A removed run is not served by a host that has missed its removal, or only with a word of doubt."""

import shutil

import pytest
from promises.result import file_digests
from support.program import BAD_INPUT, INCOMPLETE
from support.scenario import scenario

pytestmark = pytest.mark.faults
DOUBT = "been removed"


def save_a_run(cluster):
    return cluster.skein.run(scenario(duration="200 ms"), "--offline", *cluster.options)


def test_a_lone_host_gives_its_copy_and_says_that_it_cannot_tell(skein, machines):
    cluster = machines(3)
    cluster.start()
    kept, removed = save_a_run(cluster), save_a_run(cluster)
    run = removed.summary["run"]
    cluster.kill(["h0"])
    cluster.disks["h0"].take_snapshot()
    cluster.start()
    skein("rm", run, *cluster.options)

    # It has caught up, so it can tell.
    cluster.kill(["h1", "h2"])
    assert [row["may_be_removed"] for row in skein("runs", "--json", *cluster.options).json()] == [False]
    assert DOUBT not in skein("fetch", kept.summary["run"], "--out", "sure", *cluster.options).stderr

    cluster.kill(["h0"])
    cluster.disks["h0"].restore_snapshot()
    cluster.start(["h0"])
    listing = skein("runs", "--json", *cluster.options)
    assert [row["may_be_removed"] for row in listing.json()] == [True, True] and DOUBT in listing.stderr
    assert DOUBT in skein("fetch", run, "--out", "removed", *cluster.options).stderr
    assert DOUBT in skein("fetch", kept.summary["run"], "--out", "kept", *cluster.options).stderr
    assert file_digests(skein.folder / "kept") == file_digests(kept.folder)

    # A host that it cannot reach has the tombstone, and the client reaches both.
    cluster.network.reject(["h0"], ["h1"])
    cluster.network.reject(["h1"], ["h0"])
    cluster.start(["h1"])
    assert "no run" in skein("fetch", run, "--out", "gone", *cluster.options, expect=BAD_INPUT).stderr


def test_a_run_that_the_smaller_side_has_removed_is_gone(skein, machines):
    cluster = machines(3)
    cluster.start()
    run = save_a_run(cluster).summary["run"]
    cluster.network.reject(["h0", "h1"], ["h2"])
    cluster.network.reject(["h2"], ["h0", "h1"])
    skein.prefix = cluster.network.on("h2")
    skein("rm", run, *cluster.options, expect=INCOMPLETE)
    skein.prefix = cluster.network.on("client")
    listing = skein("runs", "--json", *cluster.options)
    assert listing.json() == [] and listing.stderr == ""
    assert "no run" in skein("fetch", run, "--out", "gone", *cluster.options, expect=BAD_INPUT).stderr


def test_an_rm_that_one_side_refuses_and_another_carries_out_says_so(skein, machines):
    cluster = machines(3)
    cluster.start(["h1", "h2"])
    run = save_a_run(cluster).summary["run"]
    cluster.network.reject(["h0"], ["h1", "h2"])
    cluster.network.reject(["h1", "h2"], ["h0"])
    cluster.start()
    told = skein("rm", run, *cluster.options, expect=INCOMPLETE).stderr
    assert skein("runs", "--json", *cluster.options).json() == []
    assert "not yet removed from every host" in told


def save_runs_here(skein, count):
    return [skein.run(scenario(duration="100 ms"), "--offline").summary["run"] for _ in range(count)]


def test_rm_goes_on_past_an_id_that_is_unknown(skein):
    first, second = save_runs_here(skein, 2)
    assert "no run" in skein("rm", first, "20200101-000000-abcdef", second, expect=BAD_INPUT).stderr
    assert skein("runs", "--json").json() == []


def test_last_is_the_run_that_was_last_when_rm_began(skein):
    first, second = save_runs_here(skein, 2)
    skein("rm", second, "last")
    assert [row["run"] for row in skein("runs", "--json").json()] == [first]


def test_a_tombstone_that_cannot_be_read_still_counts_and_blocks_nothing(skein):
    (removed,) = save_runs_here(skein, 1)
    store = skein.folder / "data/skein/store"
    shutil.copytree(store / "runs", skein.folder / "backup")
    skein("rm", removed)
    tombstone = store / "removed" / removed
    tombstone.unlink()
    tombstone.symlink_to(removed)  # As with a damaged inode, it has a name, and every call on it fails.
    shutil.copytree(skein.folder / "backup", store / "runs", dirs_exist_ok=True)
    kept = save_runs_here(skein, 1)
    assert [row["run"] for row in skein("runs", "--json").json()] == kept
    skein("rm", removed)
