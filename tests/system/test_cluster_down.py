"""What `cluster down` saves, whom it stops, and what it reports."""

import os
import shlex
import shutil
import signal

import pytest
from support.network import Network
from support.processes import kill
from support.program import INCOMPLETE, PROGRAM
from support.scenario import background_load, scenario
from support.waiting import wait_until

LONG = scenario(duration="10 min", **background_load(1000, 100))


def start_long_run(skein, options, *more):
    run = skein.start_run(LONG, *options, *more)
    return run, skein.wait_for_run_time(run, 0.3, *options)["run"]


@pytest.mark.parametrize("hosts", [[], ["--hosts", 1]], ids=["all", "one"])
def test_a_runs_client_gets_its_files_before_the_hosts_stop(skein, local_cluster, hosts):
    cluster = local_cluster(3)
    run, _ = start_long_run(skein, cluster.options, *hosts)
    cluster.down()
    assert (run.out / "summary.json").exists()
    assert run.result().summary["copies"] == 3 and "\nsaved: " in run.stdout


@pytest.mark.alone
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["dead", "suspended"])
def test_a_run_without_a_client_is_saved_on_every_host(skein, local_cluster, number):
    cluster = local_cluster(3)
    run, run_id = start_long_run(skein, cluster.options)
    run.signal(number)
    cluster.down()
    skein("cluster", "up", cluster.file, "--here", "h1")
    skein("fetch", run_id, "--out", "fetched", *cluster.options)


@pytest.mark.parametrize("later_runs", [0, 1])
def test_a_run_that_ended_with_no_result_is_named(skein, local_cluster, later_runs):
    cluster = local_cluster(3)
    run, run_id = start_long_run(skein, cluster.options)
    run.signal(signal.SIGKILL)
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    skein("stop", *cluster.options)
    for _ in range(later_runs):
        skein.run(scenario(duration="200 ms"), "--offline", *cluster.options)
    assert f"run {run_id} is not saved" in skein("cluster", "down", cluster.file, expect=INCOMPLETE).stderr


def test_a_run_whose_hosts_all_crashed_is_named_while_one_is_away(skein, local_cluster):
    cluster = local_cluster(3)
    run, run_id = start_long_run(skein, cluster.options)
    run.signal(signal.SIGKILL)
    for process in [cluster.pid(name) for name in cluster.names]:
        os.kill(process, signal.SIGKILL)
    for name in "h0", "h1":
        skein("cluster", "up", cluster.file, "--here", name)
    wait_until(
        lambda: all(
            "ready" in (cluster.folder / f"{name}.log").read_text().split("listening")[-1]
            for name in ("h0", "h1")
        ),
        "the hosts",
    )
    assert f"run {run_id} is not saved" in skein("cluster", "down", cluster.file, expect=INCOMPLETE).stderr


@pytest.mark.alone
def test_a_run_that_can_get_no_result_is_named_though_every_host_answers(skein, local_cluster):
    cluster = local_cluster(3)
    run, run_id = start_long_run(skein, cluster.options, "--hosts", 3)
    run.signal(signal.SIGKILL)
    hosts = [cluster.pid(name) for name in cluster.names]
    for host in hosts:
        os.kill(host, signal.SIGSTOP)
    for host in hosts:
        kill(host)
    for name in "h1", "h2":
        shutil.rmtree(cluster.folder / name)
    skein("cluster", "up", cluster.file, expect=None)
    assert f"run {run_id} is not saved" in skein("cluster", "down", cluster.file, expect=INCOMPLETE).stderr


@pytest.mark.parametrize("step", [5, 7, 9, 11])
def test_a_down_that_another_overtakes_calls_no_saved_run_unsaved(skein, local_cluster, step):
    """The first is held as it starts its nth thread, which it does to ask a host."""
    cluster = local_cluster(3)
    skein.run(scenario(duration="200 ms"), "--offline", *cluster.options)
    hold = ["strace", "-o", "trace", "-e", "trace=clone3", "-e", f"inject=clone3:signal=STOP:when={step}"]
    first = skein.spawn([*hold, PROGRAM, "cluster", "down", cluster.file], "down")
    trace = skein.folder / "trace"
    wait_until(lambda: first.status is not None or trace.exists() and "stopped by" in trace.read_text(), "it")
    cluster.down()
    if first.status is None:
        first.signal(signal.SIGCONT)
    first.wait(0)


def test_a_run_that_never_began_is_not_named(skein, local_cluster):
    """The disks are as a host's death during the set-up leaves them: with the scenario, and no records."""
    cluster = local_cluster(3)
    run_id = skein.run(scenario(duration="200 ms"), "--offline", *cluster.options).summary["run"]
    cluster.down()
    for path in cluster.folder.glob(f"h*/store/runs/{run_id}/*"):
        if not path.name.startswith(("scenario", "start-")):
            path.unlink()
    (cluster.folder / "cluster.keys/cluster.toml.hosts").unlink()  # No client would have noted it as saved.
    cluster.up()
    assert "not saved" in skein("runs", *cluster.options, expect=None).stdout
    cluster.down()


def test_a_sweep_keeps_no_cluster_up(skein, local_cluster):
    cluster = local_cluster(3)
    pids = {cluster.pid(name) for name in cluster.names}
    sweep = skein.start("sweep", skein.write(LONG), "--seeds", "1-9", "--out", "study", *cluster.options)
    wait_until(lambda: "running" in skein("runs", *cluster.options).stdout, "a run of the sweep")
    cluster.down()
    wait_until(lambda: not pids & set(skein.processes()), "the hosts to exit")
    assert "not_saved" not in sweep.output


def test_another_files_hosts_are_left_alone(skein, local_cluster):
    cluster = local_cluster(2)
    other = cluster.folder / "other.toml"
    skein("cluster", "init", other, "h0=127.0.0.1:1", "h1=127.0.0.1:2")
    run, _ = start_long_run(skein, cluster.options)
    assert skein("cluster", "down", other, expect=INCOMPLETE).stderr.count("is left running") == 2
    assert run.status is None and all(cluster.pid(name) in skein.processes() for name in cluster.names)
    cluster.down()
    run.result()


@pytest.mark.alone
def test_only_the_file_that_started_a_stalled_host_kills_it(skein, local_cluster):
    cluster = local_cluster(1)
    pid, copy = cluster.pid("h0"), cluster.folder / "copy.toml"
    copy.write_text(cluster.file.read_text())
    os.kill(pid, signal.SIGSTOP)
    assert f"process {pid}" in skein("cluster", "down", copy, expect=INCOMPLETE).stderr
    assert pid in skein.processes()
    cluster.down()
    wait_until(lambda: pid not in skein.processes(), "the host to die")


@pytest.mark.alone
def test_a_host_that_may_still_be_running_is_named(skein):
    network = Network(skein, ["h0", "client"])
    skein.prefix = network.on("client")
    skein("cluster", "init", "lab.toml", network.address("h0"))
    skein.spawn([*network.on("h0"), PROGRAM, "cluster", "up", "lab.toml", "--here", "h0"], "up").wait(0)
    network.cut(["client"], ["h0"])
    assert "h0 may still be running" in skein("cluster", "down", "lab.toml", expect=INCOMPLETE).stderr
    network.heal()
    for _ in range(2):
        skein("cluster", "down", "lab.toml")


@pytest.mark.parametrize("seconds", [7, 13])
def test_a_run_on_a_host_that_comes_back_into_reach_is_not_cut_short(skein, seconds):
    network = Network(skein, ["h0", "client"])
    skein.prefix = network.on("h0")
    skein("cluster", "init", "lab.toml", network.address("h0"))
    skein("cluster", "up", "lab.toml", "--here", "h0")
    run, _ = start_long_run(skein, ["--cluster", "lab.toml"])
    skein.prefix = network.on("client")
    network.cut_for(["client"], ["h0"], seconds)
    if skein("cluster", "down", "lab.toml", expect=(0, INCOMPLETE)).status == INCOMPLETE:
        network.heal()
        skein("cluster", "down", "lab.toml")
    assert run.result().summary["verdict"] in ("valid", "late")


@pytest.mark.alone
@pytest.mark.parametrize("hosts", [1, 3])
def test_the_run_of_a_stalled_host_that_is_killed_is_named(skein, local_cluster, hosts):
    cluster = local_cluster(hosts)
    _, run_id = start_long_run(skein, cluster.options, "--hosts", 1)
    os.kill(cluster.pid("h0"), signal.SIGSTOP)
    assert f"run {run_id} is not saved" in skein("cluster", "down", cluster.file, expect=INCOMPLETE).stderr


def test_a_run_that_full_disks_left_with_one_copy_is_named(skein, machines):
    lab = machines(2)
    lab.use_small_disk("h1")
    lab.start()
    run, run_id = start_long_run(skein, lab.options, "--hosts", 2)
    lab.fill_disk("h1")
    skein("stop", *lab.options, expect=None)
    run.wait(INCOMPLETE)
    assert f"run {run_id} is not saved" in skein("cluster", "down", lab.file, expect=INCOMPLETE).stderr


@pytest.mark.parametrize("clients", [2, pytest.param(12, marks=pytest.mark.alone)])
def test_runs_that_are_being_refused_keep_no_host_up(skein, local_cluster, clients):
    """With many, there is hardly a moment at which no client holds a host."""
    cluster = local_cluster(3)
    run = shlex.join(
        map(str, [PROGRAM, "run", skein.write(scenario(duration="100 ms")), "--offline", *cluster.options])
    )
    loop = f"until [ -e enough ]; do {run}; done"
    loops = [skein.spawn(["sh", "-c", loop], "loop") for _ in range(clients)]
    for _ in range(3):
        cluster.up()
        cluster.down()
    (skein.folder / "enough").touch()
    for each in loops:
        each.wait()
