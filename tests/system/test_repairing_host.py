"""A host that is repairing its store holds up nothing that the others can do."""

import subprocess
from pathlib import Path

import pytest
from support.program import FINISHED
from support.scenario import endpoint, scenario
from support.waiting import wait_until


def test_commands_go_to_the_other_hosts_and_a_run_that_needs_it_waits(skein, machines):
    lab = machines(3)
    lab.start()
    file = skein.write(scenario(duration="100 ms"))
    stored = skein.run(file, "--offline", *lab.options).summary["run"]
    lab.kill(["h0"])
    video = {"on": "london", "name": "video", "command": "head -c 20000000 /dev/urandom > $SKEIN_OUT/video"}
    skein.run(scenario(end_with="video", apps=[video]), *lab.options)
    lab.network.shell("tc qdisc add dev to-h0 root tbf rate 1mbit burst 32k latency 50ms")
    lab.start(["h0"], wait=False)
    wait_until(lambda: "is listening" in lab.hosts["h0"].stderr, "h0 to listen")

    assert stored in skein("runs", *lab.options).stdout
    skein("fetch", stored, "--out", "fetched", *lab.options, expect=FINISHED)
    without = skein("run", file, "--offline", *lab.options, expect=FINISHED)
    assert "running without h0: it is repairing its store" in without.stderr
    assert "ready" not in lab.hosts["h0"].stdout

    on_all = skein.start("run", file, "--offline", "--hosts", 3, *lab.options)
    wait_until(lambda: "waiting for the repair of the store on h0" in on_all.stderr, "the run to wait")
    lab.network.shell("tc qdisc del dev to-h0 root")
    assert "running without" not in on_all.wait(FINISHED).stderr


def test_a_sweep_waits_for_a_named_host_that_is_repairing(skein, machines):
    lab = machines(3)
    lab.start()
    lab.kill(["h0"])
    save_a_video(skein, lab, 20_000_000)
    lab.network.shell("tc qdisc add dev to-h0 root tbf rate 1mbit burst 32k latency 50ms")
    lab.start(["h0"], wait=False)
    wait_until(lambda: "is listening" in lab.hosts["h0"].stderr, "h0 to listen")
    file = skein.write(scenario(duration="100 ms", endpoints=[endpoint("london", host="h0")]))
    sweep = skein.start("sweep", file, "--offline", "--out", "study", *lab.options)
    wait_until(lambda: "waiting for the repair of the store on h0" in sweep.stderr, "the sweep to wait")
    lab.network.shell("tc qdisc del dev to-h0 root")
    assert "will try again" not in sweep.wait(FINISHED).stderr


def bytes_from_disk(pid):
    return int(Path(f"/proc/{pid}/io").read_text().split("read_bytes: ")[1].split()[0])


def save_a_video(skein, lab, size):
    video = {"on": "london", "name": "video", "command": f"head -c {size} /dev/urandom > $SKEIN_OUT/video"}
    return skein.run(scenario(duration="600 s", end_with="video", apps=[video]), *lab.options)


def test_a_copy_is_sent_once_however_many_hosts_repair(skein, machines):
    size = 8_000_000
    lab = machines(3)
    lab.start()
    save_a_video(skein, lab, size)
    lab.kill(["h0"])
    lab.disks["h0"].wipe()
    lab.network.shell("tc qdisc add dev to-h0 root tbf rate 32mbit burst 64k latency 200ms")
    lab.kill(["h1", "h2"])
    lab.start()
    skein("cluster", "up", lab.file)
    assert max(path.stat().st_size for path in lab.disks["h0"].folder.glob("store/runs/*/files-*")) > size
    sent = lab.network.shell("tc -s qdisc show dev to-h0").stdout.split("Sent ")[1].split()[0]
    assert int(sent) < 1.5 * size


@pytest.mark.parametrize("how", ["up", "here", "in a run"])
def test_up_reads_every_copy_from_the_disk_itself(skein, local_cluster, how):
    """Rot moves none of a file's times, and leaves the kernel's cached pages as they were."""
    if subprocess.check_output(["stat", "-f", "-c", "%T", skein.folder], text=True).strip() == "tmpfs":
        pytest.skip("there is no disk")
    size = 40_000_000
    cluster = local_cluster(1)
    save_a_video(skein, cluster, size)
    if how == "in a run":
        client = skein.start_run(scenario(duration="600 s"), *cluster.options)
        skein.wait_for_run_time(client, 0.1, *cluster.options)
    if how == "here":
        (cluster.folder / "cluster.keys/client.pem").rename(skein.folder / "client.pem")
    largest_output(cluster.folder / "h0").read_bytes()
    before = bytes_from_disk(cluster.pid("h0"))
    skein("cluster", "up", cluster.file, *(("--here", "h0") if how == "here" else ()))
    assert bytes_from_disk(cluster.pid("h0")) - before >= size
    if how == "here":
        (skein.folder / "client.pem").rename(cluster.folder / "cluster.keys/client.pem")


def test_up_here_mends_a_copy_or_says_that_it_cannot(skein, local_cluster):
    cluster = local_cluster(2)
    save_a_video(skein, cluster, 100_000)
    copy = largest_output(cluster.folder / "h0")
    sound = flip_a_bit(copy, 50_000)
    skein("cluster", "up", cluster.file, "--here", "h0")
    assert copy.read_bytes() == sound
    cluster.down()
    flip_a_bit(copy, 50_000)
    assert "no sound copy" in skein("cluster", "up", cluster.file, "--here", "h0", expect=5).stderr


def flip_a_bit(file, place):
    """Returns what the file held."""
    sound = file.read_bytes()
    file.chmod(0o600)
    with file.open("r+b") as opened:
        opened.seek(place)
        opened.write(bytes([sound[place] ^ 1]))
    return sound


def largest_output(folder, run="*"):
    return max(folder.glob(f"store/runs/{run}/files-*"), key=lambda path: path.stat().st_size)


def test_up_finds_damage_that_lies_deep_in_the_store_of_a_host_that_stayed_up(skein, machines):
    lab = machines(2)
    lab.start()
    save_a_video(skein, lab, 40_000_000)
    copy = largest_output(lab.disks["h0"].folder)
    sound = flip_a_bit(copy, 39_000_000)
    skein("cluster", "up", lab.file)
    is_mended = copy.read_bytes() == sound
    assert is_mended


@pytest.mark.parametrize("vouched_by", ["cluster up", "ready"])
def test_two_disks_may_be_lost_once_a_host_is_back_with_its_oldest_result_damaged(
    skein, machines, vouched_by
):
    lab = machines(3)
    lab.start()
    oldest = save_a_video(skein, lab, 100_000)
    save_a_video(skein, lab, 70_000_000)
    lab.kill(["h0"])
    flip_a_bit(largest_output(lab.disks["h0"].folder, oldest.summary["run"]), 50_000)
    lab.start(["h0"], wait=vouched_by == "ready")
    if vouched_by == "cluster up":
        wait_until(lambda: "is listening" in lab.hosts["h0"].stderr, "h0 to listen")
        skein("cluster", "up", lab.file)

    lab.kill(["h1", "h2"])
    for name in "h1", "h2":
        lab.disks[name].wipe()
    lab.start()
    skein("fetch", oldest.summary["run"], "--out", "fetched", *lab.options, expect=FINISHED)
    video = "apps/video/video"
    is_whole = (skein.folder / "fetched" / video).read_bytes() == (oldest.folder / video).read_bytes()
    assert is_whole


@pytest.mark.faults
def test_up_mends_a_copy_during_a_run(skein, machines):
    lab = machines(2)
    lab.start()
    save_a_video(skein, lab, 100_000)
    copy = largest_output(lab.disks["h0"].folder)
    client = skein.start_run(scenario(duration="600 s", host_timeout="30 s"), *lab.options, "--hosts", 2)
    skein.wait_for_run_time(client, 0.1, *lab.options)
    sound = flip_a_bit(copy, 50_000)
    skein("cluster", "up", lab.file)
    assert copy.read_bytes() == sound
    assert client.status is None


def test_up_restores_missing_copies_during_a_run(skein, local_cluster):
    cluster = local_cluster(3)
    save_a_video(skein, cluster, 100_000)
    copies = [largest_output(cluster.folder / name) for name in ("h0", "h1")]
    client = skein.start_run(scenario(duration="600 s", host_timeout="30 s"), *cluster.options)
    skein.wait_for_run_time(client, 0.1, *cluster.options)
    for copy in copies:
        copy.unlink()
    cluster.up()
    assert all(copy.exists() for copy in copies) and client.status is None
