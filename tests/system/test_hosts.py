"""Where hosts run: on which cores, on which machines, and beside which other runs."""

import contextlib
import os
import shlex
import signal
import subprocess
from pathlib import Path

import pytest
from promises.result import file_digests
from support.network import Network
from support.program import BAD_INPUT, DEGRADED, FINISHED, INCOMPLETE, PROGRAM
from support.scenario import background_load, endpoint, scenario
from support.threads import cores_of, threads_of
from support.waiting import wait_until


def host_processes(skein):
    hosts = {}
    for pid in skein.processes():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if "--name" in words:
                hosts[words[words.index("--name") + 1]] = pid
    return hosts


PRINTS_ITS_CORES = {
    "on": "london",
    "name": "cores",
    "command": "exec /usr/bin/python3 -c 'import os; print(*os.sched_getaffinity(0))'",
}


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="it needs four cores")
@pytest.mark.parametrize("workers, left, is_bound", [(1, 2, False), (3, 1, True)])
def test_a_host_divides_its_machine_unasked(skein, workers, left, is_bound):
    machine = sorted(os.sched_getaffinity(0))[:4]
    skein.prefix = [*skein.prefix, "taskset", "--cpu-list", ",".join(map(str, machine))]
    run = skein.start_run(scenario(duration="600 s", apps=[PRINTS_ITS_CORES]), "--workers", workers)
    skein.wait_for_run_time(run, 2)
    (host,) = host_processes(skein).values()
    threads = threads_of(host)
    skein("stop")

    theirs = set(map(int, run.result().app_output("cores").split()))
    assert len(theirs) == left
    assert cores_of(thread for thread in threads if thread.name != "skein-worker") == theirs
    assert cores_of(thread for thread in threads if thread.name == "skein-worker") == (
        set(machine) - theirs if is_bound else set(machine)
    )
    hurry = [*skein.prefix, "/usr/bin/python3", "-c", "import os; os.setpriority(os.PRIO_PROCESS, 0, -1)"]
    if is_bound and subprocess.run(hurry, capture_output=True).returncode == 0:
        assert all(thread.nice < 0 for thread in threads if thread.name == "skein-worker")


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="it needs two cores")
@pytest.mark.skipif(not os.path.exists("/proc/self/autogroup"), reason="the kernel has no autogroups")
def test_a_hosts_session_has_its_workers_priority_while_it_runs(skein, local_cluster):
    cluster = local_cluster(1)
    (host,) = host_processes(skein).values()

    def session_nice():
        with open(f"/proc/{host}/autogroup") as file:
            return int(file.read().split()[-1])

    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    run = skein.start_run(scenario(duration="600 s"), *cluster.options, "--cores", cores)
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    assert session_nice() == min(0, *(thread.nice for thread in threads_of(host)))
    skein("stop", *cluster.options)
    run.result()
    wait_until(lambda: session_nice() == 0, "the session to be ordinary again")


@pytest.mark.busy(cores=9)  # So that each of the two hosts has several.
@pytest.mark.parametrize("on_cluster", [False, True])
def test_the_emulator_keeps_to_its_cores_and_applications_to_the_others(skein, local_cluster, on_cluster):
    allowed = sorted(os.sched_getaffinity(0))
    if len(allowed) < 2:
        pytest.skip("it needs two cores")
    given = set(allowed[: min(len(allowed) - 1, 8)])
    where = local_cluster(2).options if on_cluster else ()
    settings = scenario(duration="600 s", apps=[PRINTS_ITS_CORES], **background_load())
    run = skein.start_run(settings, *(where or ("--hosts", 2)), "--cores", ",".join(map(str, given)))
    skein.wait_for_run_time(run, 2, *where)
    hosts = host_processes(skein)
    first, second = (cores_of(threads_of(pid)) for pid in hosts.values())
    assert first | second <= given and (len(given) == 1 or not first & second)

    skein("stop", *where)
    assert set(map(int, run.result().app_output("cores").split())) == set(allowed) - given
    if on_cluster:
        assert cores_of(threads_of(hosts["h0"])) == set(allowed)


def test_what_only_a_host_can_check_is_still_bad_input(skein, local_cluster):
    cluster = local_cluster(2)
    nowhere = scenario(endpoints=[endpoint("london", host="h7")])
    assert "h7" in skein("run", skein.write(nowhere), *cluster.options, expect=BAD_INPUT).stderr
    assert (
        "--cores"
        in skein("run", skein.write(scenario()), "--cores", 1000, *cluster.options, expect=BAD_INPUT).stderr
    )
    assert skein("runs", "--json", *cluster.options).json() == []
    skein.run(scenario(duration="300 ms"), *cluster.options)


@pytest.mark.parametrize("hosts, status", [(1, INCOMPLETE), (3, DEGRADED)])
def test_a_killed_host_process_shows_without_a_cluster(skein, hosts, status):
    run = skein.start_run(scenario(duration="5 s", **background_load()), "--hosts", hosts)
    skein.wait_for_run_time(run, 1.5)
    os.kill(host_processes(skein)["h0"], signal.SIGKILL)
    result = run.result(status)
    assert result.lost_hosts == {"h0"} and result.summary["synthetic"]["delivered"] > 0
    assert not skein.processes()


def test_runs_on_one_machine_go_side_by_side(skein):
    runs = [skein.start_run(scenario(duration="600 s", name=name)) for name in ("a", "b")]
    wait_until(lambda: all("has started" in run.stderr for run in runs), "both runs")
    ids = {row["name"]: row["run"] for row in skein("runs", "--json").json()}
    assert ids["a"] in skein("stop", expect=BAD_INPUT).stderr
    skein("stop", "--run", ids["a"])
    assert runs[0].result().summary["run"] == ids["a"]
    assert skein("status", "--json").json()["name"] == "b"
    skein("stop")
    runs[1].result()


def test_a_result_replaces_an_earlier_one_whole(skein):
    app = {"on": "london", "name": "old", "command": "true"}
    for settings in ({"apps": [app], "record": {"hops": True, "pcap": True}}, {}):
        path = skein.write(scenario(duration="300 ms", **settings))
        skein("run", path, "--out", "same", expect=FINISHED)
    skein("fetch", "last", "--out", "fresh")
    assert file_digests(skein.folder / "same") == file_digests(skein.folder / "fresh")


def test_cluster_up_starts_other_machines_through_ssh(skein):
    names = ["h0", "h1"]
    network = Network(skein, [*names, "client"])
    skein.prefix = network.on("client")
    # Stands in for ssh: it runs the command on that machine, in a home folder of its own.
    ssh = skein.folder / "ssh"
    cases = "".join(
        f"{network.address(name)}) set -- {shlex.join(map(str, network.on(name)))};;\n" for name in names
    )
    enter = 'nsenter --target "$3" --net sh -c "$command"'
    ssh.write_text(
        f'#!/bin/sh -e\ncommand=$2\nmkdir -p "home-$1"\ncd "home-$1"\ncase $1 in\n{cases}esac\nexec {enter}\n'
    )
    ssh.chmod(0o755)

    file = "it's a folder/cluster.toml"
    skein("cluster", "init", file, *map(network.address, names))
    skein("cluster", "up", file, "--ssh", ssh, "--skein", PROGRAM)
    keys = (skein.folder / f"home-{network.address('h1')}").rglob("*.pem")
    assert {key.name for key in keys} == {"authority.pem", "h1.pem"}
    assert skein.run(scenario(duration="500 ms"), "--cluster", file).summary["copies"] == 2
    skein("cluster", "down", file)
    wait_until(lambda: not host_processes(skein), "the hosts to exit")


def test_a_result_replaces_no_file_of_the_users(skein):
    settings = scenario(duration="1 s", record={"hops": True, "pcap": True})
    for entry in skein.run(settings).folder.iterdir():
        mine = skein.folder / f"has-{entry.name}" / entry.name
        mine.parent.mkdir()
        mine.write_text("mine")
        assert entry.name in skein("fetch", "last", "--out", mine.parent, expect=BAD_INPUT).stderr
        assert mine.read_text() == "mine"


@pytest.mark.parametrize("number", ["fd00::7", "10.200.0.2"])
def test_a_host_answers_at_a_name_that_has_either_ip_version(skein, number):
    network = Network(skein, ["m0"])
    skein.prefix = network.on("m0")
    (skein.folder / "hosts").write_text(f"{number} m0.test\n")
    network.shell("mount --bind hosts /etc/hosts")
    set_up = "ip address add fd00::7/128 dev lo nodad; echo 1 > /proc/sys/net/ipv6/bindv6only"
    skein.spawn([*skein.prefix, "sh", "-ec", f"PATH=$PATH:/usr/sbin; {set_up}"], "ip").wait(0)
    skein("cluster", "init", "cluster.toml", "m0.test")
    skein("cluster", "up", "cluster.toml", "--here", "h0")
    assert skein("runs", "--json", "--cluster", "cluster.toml").json() == []
    skein("cluster", "down", "cluster.toml")
