"""With hosts out of reach, no command changes, invents or removes a result."""

import signal

import pytest
from promises.result import file_digests
from support.program import BAD_INPUT, DEGRADED, INCOMPLETE
from support.scenario import scenario
from support.trial import Trial
from support.waiting import wait_until

pytestmark = pytest.mark.faults


def save_a_run(cluster):
    return cluster.skein.run(scenario(duration="500 ms"), "--offline", *cluster.options)


def copies_of(cluster, run, pattern):
    return {
        name: path
        for name, disk in cluster.disks.items()
        for path in (disk.folder / "store/runs" / run).glob(pattern)
    }


def states(cluster):
    return {row["run"]: row["state"] for row in cluster.skein("runs", "--json", *cluster.options).json()}


def fetch(cluster, run, expect=0):
    out = cluster.skein.folder / cluster.skein.new_name("fetched")
    command = cluster.skein("fetch", run, "--out", out, *cluster.options, expect=expect)
    return file_digests(out) if expect == 0 else command.stderr


def test_hosts_without_a_copy_name_those_that_they_need(machines):
    cluster = machines(6)
    cluster.start()
    told = save_a_run(cluster)
    run = told.summary["run"]
    # Revisions go to every host, so these three are made like hosts that were out of reach at the time.
    without = cluster.names[3:]
    cluster.kill(cluster.names[:3])
    cluster.signal(without, signal.SIGSTOP)
    for name, path in copies_of(cluster, run, "revision-*").items():
        if name in without:
            path.unlink()
    cluster.signal(without, signal.SIGCONT)
    holders = copies_of(cluster, run, "revision-*")
    assert list(holders) == cluster.names[:3]

    assert states(cluster) == {run: "unknown"}
    assert ", ".join(holders) in fetch(cluster, run, expect=INCOMPLETE)
    cluster.skein("rm", run, *cluster.options, expect=INCOMPLETE)
    assert copies_of(cluster, run, "revision-*") == holders

    cluster.start()
    assert fetch(cluster, run) == file_digests(told.folder)


def run_through_a_partition(cluster, near, far, expect):
    """Each side is stopped by itself, since a run of some seconds may be over before the cut."""
    trial = Trial(cluster, 600).wait_for_traffic()
    cluster.network.cut([*near, "client"], far)
    trial.run.signal(signal.SIGINT)
    cluster.skein.prefix = cluster.network.on(far[0])
    cluster.skein("stop", *cluster.options, expect=None)
    told = trial.finish(expect)
    wait_until(lambda: states(cluster) == {told.summary["run"]: "unknown"}, "the far side to end")
    cluster.network.heal()
    return told


def test_the_far_side_of_a_partition_makes_no_result_of_its_own(machines):
    """It has hosts enough for three copies."""
    cluster = machines(6)
    told = run_through_a_partition(cluster, ["h0", "h1", "h2"], ["h3", "h4", "h5"], DEGRADED)
    run = told.summary["run"]
    assert fetch(cluster, run) == file_digests(told.folder)


def test_a_majority_without_the_client_makes_no_result_until_the_sides_meet(machines):
    cluster = machines(5)
    run = run_through_a_partition(cluster, ["h0", "h1"], ["h2", "h3", "h4"], INCOMPLETE).summary["run"]
    from_afar = fetch(cluster, run)
    cluster.skein.prefix = cluster.network.on("client")
    assert fetch(cluster, run) == from_afar


def test_last_is_not_guessed(machines):
    cluster = machines(4)
    cluster.start()
    earlier = save_a_run(cluster).summary["run"]
    cluster.kill(["h2", "h3"])
    later = save_a_run(cluster).summary["run"]
    cluster.kill(["h0", "h1"])
    cluster.start(["h2", "h3"])

    assert "h0, h1" in fetch(cluster, "last", expect=INCOMPLETE)
    cluster.skein("rm", "last", *cluster.options, expect=INCOMPLETE)
    cluster.start()
    assert list(states(cluster)) == [earlier, later]


def test_rm_succeeds_only_once_every_host_knows(machines):
    cluster = machines(3)
    cluster.start()
    run = save_a_run(cluster).summary["run"]
    cluster.kill(["h2"])
    assert "h2" in cluster.skein("rm", run, *cluster.options, expect=INCOMPLETE).stderr
    cluster.start()
    cluster.skein("rm", run, *cluster.options)

    cluster.cut_power(cluster.names)
    cluster.start(["h2"])
    assert states(cluster) == {}
    fetch(cluster, run, expect=BAD_INPUT)


def test_rm_frees_full_disks(machines):
    cluster = machines(3)
    for name in cluster.names:
        cluster.use_small_disk(name)
    cluster.start()
    save_a_run(cluster)
    for name in cluster.names:
        cluster.fill_disk(name)
    cluster.skein("rm", "last", *cluster.options)
    assert states(cluster) == {}
    for disk in cluster.disks.values():
        cluster.network.shell(f"echo room > {disk.folder}/note")


def test_a_result_with_no_sound_copy_of_a_part_is_not_listed_as_saved(machines):
    cluster = machines(3)
    cluster.start()
    run = save_a_run(cluster).summary["run"]
    cluster.kill(cluster.names)
    for path in copies_of(cluster, run, "part-1").values():
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    cluster.start()
    assert states(cluster) == {run: "not saved"}
    assert "part-1" in fetch(cluster, run, expect=1)


def test_with_no_host_in_reach_every_command_for_results_exits_5(skein, local_cluster):
    cluster = local_cluster(2)
    run = save_a_run(cluster).summary["run"]
    cluster.down()
    for command in [
        ("fetch", run, "--out", "fetched"),
        ("fetch", "last", "--out", "fetched"),
        ("fetch", run, "--revision", "latest", "--out", "fetched"),
        ("runs",),
        ("rm", run),
        ("report", run),
        ("explain", run, 64),
        ("replay", run),
    ]:
        assert "no host answers" in skein(*command, *cluster.options, expect=INCOMPLETE).stderr
    assert not (skein.folder / "fetched").exists()
