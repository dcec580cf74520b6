"""A host that still goes by a former cluster file ends no run, and is not content with too few copies."""

import shutil
import signal
import socket
import time

import pytest
from support.cluster import claim_port
from support.processes import kill
from support.program import BAD_INPUT, INCOMPLETE
from support.scenario import scenario
from support.waiting import wait_until


class Estate:
    """Hosts are started by hand, each with a file of its own choice."""

    def __init__(self, skein):
        self.skein = skein
        self.ports = {machine: claim_port() for machine in ("h0", "h1", "h2", "h3", "h2-new")}
        skein("cluster", "init", "lab.toml", *(f"127.0.0.1:{port}" for port in list(self.ports.values())[:4]))

    def file(self, *machines, more=""):
        file = self.skein.folder / ("+".join(machines) + ".toml")
        entries = (
            f'[[hosts]]\nname = "{each[:2]}"\naddress = "127.0.0.1"\nport = {self.ports[each]}\n'
            f'data = "{each}"\n{more}'
            for each in machines
        )
        file.write_text('credentials = "lab.keys"\n' + "".join(entries))
        return file

    def start(self, file, *names):
        hosts = [self.skein.start("host", "--cluster", file, "--name", name) for name in names]
        wait_until(lambda: all("ready" in host.stdout for host in hosts), "the hosts")
        return hosts

    def start_run(self, file, hosts=1):
        options = ("--cluster", file)
        client = self.skein.start_run(
            scenario(duration="600 s", host_timeout="60 s"), *options, "--hosts", hosts
        )
        return client, self.skein.wait_for_run_time(client, 1.5, *options)["run"]

    def require_whole_result(self, client, file):
        assert not list(self.skein.folder.glob("*/store/runs/*/revision-*"))
        self.skein("stop", "--cluster", file)
        assert client.result().summary["verdict"] not in ("incomplete", "degraded")


@pytest.mark.parametrize("successor", ["h3", "h2-new"])
def test_a_replaced_machine_that_comes_back_ends_no_run(skein, successor):
    estate = Estate(skein)
    present = estate.file(successor, "h0", "h1")
    estate.start(present, successor[:2], "h0", "h1")
    client, _ = estate.start_run(present)
    estate.start(estate.file("h2", "h0", "h1"), "h2")
    estate.require_whole_result(client, present)


def test_hosts_that_have_yet_to_hear_of_a_new_one_leave_its_run_alone(skein):
    estate = Estate(skein)
    former, present = estate.file("h0", "h1", "h2"), estate.file("h3", "h0", "h1", "h2")
    estate.start(former, "h0", "h1", "h2")
    (new,) = estate.start(present, "h3")
    client, run = estate.start_run(present)
    for command in ("fetch", run, "--out", "fetched"), ("save", run), ("rm", run):
        assert "has not ended" in skein(*command, "--cluster", former, expect=BAD_INPUT).stderr
    new.signal(signal.SIGSTOP)
    refusal = skein("fetch", run, "--out", "fetched", "--cluster", former, expect=INCOMPLETE).stderr
    new.signal(signal.SIGCONT)
    assert "h3 (which the cluster file of" in refusal
    estate.require_whole_result(client, present)


def test_a_host_that_knows_of_no_others_does_not_call_one_copy_saved(skein):
    estate = Estate(skein)
    present = estate.file("h0", "h1", "h2")
    estate.start(estate.file("h0"), "h0")
    estate.start(present, "h1", "h2")
    run = skein("run", skein.write(scenario(duration="100 ms")), "--offline", "--cluster", present)
    assert "running without h0: its cluster file has too few hosts" in run.stderr
    assert ", 3 copies" in run.stdout


def test_down_saves_a_deserted_run_of_hosts_that_are_due_to_restart(skein):
    estate = Estate(skein)
    file = estate.file("h0", "h1", "h2")
    skein("cluster", "up", file)
    options = ("--cluster", file)
    client = skein.start_run(scenario(duration="600 s", host_timeout="60 s"), *options)
    run = skein.wait_for_run_time(client, 0.1, *options)["run"]
    client.process.kill()
    estate.file("h1", "h0", "h2").rename(file)
    skein("cluster", "up", file)
    skein("cluster", "down", file)
    assert len(list(skein.folder.glob(f"h?/store/runs/{run}/revision-*"))) == 3


def test_a_busy_host_does_not_agree_to_restart_at_an_address_that_it_lacks(skein):
    estate = Estate(skein)
    file = estate.file("h0")
    skein("cluster", "up", file)
    client, _ = estate.start_run(file)
    estate.file("h0", more='listen = "192.0.2.99"\n')
    assert "192.0.2.99" in skein("cluster", "up", file, expect=INCOMPLETE).stderr
    estate.require_whole_result(client, file)
    skein("runs", "--cluster", file)


@pytest.mark.parametrize("hosts, killed", [(1, "h0"), (3, "h0"), (3, "h2")])
def test_a_run_that_never_started_is_not_listed_and_is_never_last(skein, local_cluster, hosts, killed):
    cluster = local_cluster(3)
    good = skein.run(scenario(duration="100 ms"), "--offline", *cluster.options).summary["run"]
    late = scenario(handover={"slot": "60 s", "wall_clock": f"{(int(time.time()) - 1) % 60} s"})
    client = skein.start("run", skein.write(late), *cluster.options, "--hosts", hosts)
    wait_until(
        lambda: len([path for path in cluster.folder.glob("h?/store/attended/*") if path.name != good])
        == hosts,
        "the hosts to be ready",
    )
    kill(cluster.pid(killed))
    client.wait(1)
    cluster.up()
    assert [row["run"] for row in skein("runs", "--json", *cluster.options).json()] == [good]
    assert good in skein("rm", "last", *cluster.options).stdout


@pytest.mark.parametrize("then_up", [False, True])
def test_a_dropped_host_does_not_remove_a_run_that_was_restored_onto_new_disks(skein, then_up):
    estate = Estate(skein)
    file, former = estate.file("h0", "h1", "h2"), skein.folder / "former.toml"
    shutil.copy(file, former)
    skein("cluster", "up", file)
    run = skein.run(scenario(duration="100 ms"), "--offline", "--cluster", file).summary["run"]
    shutil.copytree(skein.folder / "h0/store/runs", skein.folder / "backup")
    skein("rm", run, "--cluster", file)
    kill(int((skein.folder / "h2.pid").read_text()))
    with socket.create_server(("127.0.0.1", estate.ports["h2"])):  # So that it is silent, and may come back.
        estate.file("h0", "h1").rename(file)
        skein("cluster", "up", file)
        skein("cluster", "down", file)
        for name in "h0", "h1":
            shutil.rmtree(skein.folder / name)
            shutil.copytree(skein.folder / "backup", skein.folder / name / "store/runs")
        skein("cluster", "up", file)
    estate.start(former, "h2")
    if then_up:
        assert "h2 is no longer in the cluster file" in skein("cluster", "up", file).stderr
    skein("fetch", run, "--out", "fetched", "--cluster", file)


def test_commands_wait_for_hosts_that_restart_themselves(skein):
    estate = Estate(skein)
    names = ["h0", "h1", "h2"]
    file = estate.file(*names)
    skein("cluster", "up", file)
    for restarts in range(1, 4):
        client, _ = estate.start_run(file, hosts=3)
        names.append(names.pop(0))
        estate.file(*names).rename(file)
        skein("cluster", "up", file)
        skein.start("stop", "--cluster", file)
        while any(
            (skein.folder / f"{name}.log").read_text().count("listening") <= restarts for name in names
        ):
            skein("cluster", "up", file)
        client.result()


@pytest.mark.parametrize(
    "machines", [("h3", "h0", "h1", "h2"), ("h2-new", "h0", "h1")], ids=["added", "namesake"]
)
def test_a_step_back_to_a_former_file_does_not_rule_out_a_host_that_stalls(skein, machines):
    estate = Estate(skein)
    present = estate.file(*machines)
    new, *_, last = estate.start(present, *(machine[:2] for machine in machines))
    client, _ = estate.start_run(present)
    if "h2" in machines:
        last.signal(signal.SIGKILL)
    new.signal(signal.SIGSTOP)
    estate.start(estate.file("h0", "h1", "h2"), "h2")
    new.signal(signal.SIGCONT)
    estate.require_whole_result(client, present)
