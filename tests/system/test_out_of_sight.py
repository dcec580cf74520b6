"""What a client says and does while it, or a host, is cut off from the run."""

import signal
import time

import pytest
from promises.result import Result
from support.program import DEGRADED, FINISHED, INCOMPLETE
from support.scenario import scenario
from support.waiting import wait_until

pytestmark = pytest.mark.faults


def start_long_run(cluster, hosts, *further, **settings):
    """Returns the client and the run's id."""
    cluster.start()
    options = "--hosts", hosts, "--sync", "exact", *further, *cluster.options
    client = cluster.skein.start_run(scenario(duration="600 s", **settings), *options)
    return client, cluster.skein.wait_for_run_time(client, 0.1, *cluster.options)["run"]


def ask_from(machine, cluster, *arguments, expect=0):
    """Runs a command on that machine, which reaches what its host does."""
    cluster.skein.prefix = cluster.network.on(machine)
    command = cluster.skein(*arguments, *cluster.options, expect=expect)
    cluster.skein.prefix = cluster.network.on("client")
    return command


def hosts_down(cluster, machine="client"):
    status = ask_from(machine, cluster, "status", "--json").json()
    assert status["running"]
    return {host["name"] for host in status["hosts"] if host["state"] == "down"}


def test_a_client_that_sees_only_an_idle_host_does_not_say_that_nothing_runs(skein, machines):
    cluster = machines(3)
    start_long_run(cluster, 2)
    cluster.network.cut(["client"], ["h0", "h1"])
    commands = ["status", "--json"], ["status"], ["stop"], ["event", "node=london", "down=true"]
    as_json, *others = [skein.start(*words, *cluster.options) for words in commands]
    assert as_json.wait(0).json()["running"] is None
    for command, status in zip(others, (0, 1, 1)):
        assert "cannot tell whether a scenario is running: h0, h1 did" in command.wait(status).output


def test_a_firewall_that_rejects_hides_no_run(skein, machines):
    cluster = machines(3)
    start_long_run(cluster, 2)
    cluster.network.reject(["client"], ["h0", "h1"])
    assert skein("status", "--json", *cluster.options).json()["running"] is None


def test_nothing_runs_on_a_machine_that_refuses_connections(skein, machines):
    cluster = machines(2)
    cluster.start(["h0"])
    assert skein("status", "--json", *cluster.options).json()["running"] is False


def test_a_stop_on_the_side_that_is_down_fails_and_is_not_in_the_result(skein, machines):
    cluster = machines(3)
    client, _ = start_long_run(cluster, 3)
    cluster.network.cut(["h2"], ["h0", "h1", "client"])
    wait_until(lambda: hosts_down(cluster, "h2") == {"h0", "h1"}, "h2 to lose the others")
    stop = ask_from("h2", cluster, "stop", expect=1)
    assert "may be going on: h0, h1 did not answer" in stop.stderr and not stop.stdout

    later = skein("status", "--json", *cluster.options).json()
    assert later["running"] and later["stopped"] is None
    cluster.network.heal()
    wait_until(lambda: hosts_down(cluster) == {"h2"}, "h2 to be down")
    # The run's client has to look for another host, and so hears of h2's stop.
    cluster.network.cut(["client"], ["h0"])
    lines = client.stderr.count("\n")
    wait_until(lambda: client.stderr.count("\n") > lines + 3, "the client to follow h1")
    cluster.network.heal()
    status = skein("status", "--json", *cluster.options).json()
    assert status["running"] and status["stopped"] is None
    skein("stop", *cluster.options)
    assert client.result(DEGRADED).summary["stopped"]["time_ns"] > later["time_ns"]


def test_ctrl_c_reaches_a_host_that_was_cut_off_at_the_time(skein, machines):
    """The hosts reach each other again first, so the save waits for h2."""
    cluster = machines(3)
    client, run = start_long_run(cluster, 3)
    cluster.network.cut(["h2"], ["h0", "h1", "client"])
    wait_until(lambda: "h2 down" in client.stderr, "the loss")
    cluster.network.heal()
    cluster.network.cut(["h2"], ["client"])
    client.signal(signal.SIGINT)
    wait_until(lambda: "waiting for h2 to answer" in client.stderr, "the others to end")
    cluster.network.heal()
    assert client.result(DEGRADED, timeout=90).lost_hosts == {"h2"}
    wait_until(lambda: f"{run} has ended" in cluster.hosts["h2"].output, "h2 to end")


def test_a_client_follows_its_run_again_after_a_long_cut(skein, machines):
    cluster = machines(3)
    client, _ = start_long_run(cluster, 2)
    cluster.network.cut(["client"], ["h0", "h1"])
    wait_until(lambda: "waiting for h0, h1 to answer" in client.stderr, "the client to lose sight of the run")
    cluster.network.heal()
    cluster.kill(["h1"])
    wait_until(lambda: "h1 down" in client.stderr, "the loss in the progress line")
    client.signal(signal.SIGINT)
    assert client.result(DEGRADED, timeout=90).lost_hosts == {"h1"}


def test_ctrl_c_during_a_long_cut_is_passed_on_afterwards(skein, machines):
    cluster = machines(3)
    client, _ = start_long_run(cluster, 2)
    cluster.network.cut(["client"], ["h0", "h1"])
    wait_until(lambda: "waiting for h0, h1 to answer" in client.stderr, "the client to lose sight of the run")
    client.signal(signal.SIGINT)
    wait_until(lambda: "stopping" in client.stderr, "the client to notice")
    cluster.network.heal()
    assert client.result(FINISHED, timeout=90).summary["stopped"]["reason"] == "asked"


def test_a_client_that_reaches_no_host_says_that_the_run_may_go_on(skein, machines):
    cluster = machines(1)
    client, _ = start_long_run(cluster, 1, "--patience", 1)
    cluster.network.cut(["client"], ["h0"])
    assert "may be going on: h0 did not answer" in client.wait(INCOMPLETE).stderr


@pytest.mark.parametrize("has_ended", [False, True], ids=["going on", "saved meanwhile"])
def test_a_client_that_loses_its_network_finds_its_run_again(skein, machines, has_ended):
    cluster = machines(3)
    client, run = start_long_run(cluster, 2, "--patience", 600)
    cluster.network.cut(["client"], cluster.names)
    if has_ended:
        ask_from("h0", cluster, "stop")
    wait_until(lambda: "no host answers" in client.stderr, "the client to wait", timeout=180)
    if has_ended:
        wait_until(
            lambda: ask_from("h0", cluster, "runs", "--json").json()[0]["state"] == "saved", "the save"
        )
    cluster.network.heal()
    if not has_ended:
        skein("stop", *cluster.options)
    assert client.result((*FINISHED, DEGRADED)).summary["run"] == run
    assert "saved: run" in client.stdout and "not saved" not in client.stdout


def test_a_client_that_loses_its_network_in_a_download_gets_its_files(skein, machines):
    cluster = machines(2)
    cluster.start()
    cluster.network.shell("tc qdisc add dev to-client root tbf rate 1mbit burst 32k latency 50ms")
    video = {"on": "london", "name": "video", "command": "head -c 20000000 /dev/urandom > $SKEIN_OUT/video"}
    client = skein.start_run(scenario(end_with="video", apps=[video]), "--patience", 600, *cluster.options)

    def bytes_sent():
        return int(
            cluster.network.shell("tc -s qdisc show dev to-client").stdout.split("Sent ")[1].split()[0]
        )

    wait_until(lambda: any(cluster.disks["h0"].folder.glob("store/runs/*/revision-*")), "the result")
    before = bytes_sent()
    wait_until(lambda: bytes_sent() > before + 300_000, "the download")
    cluster.network.cut(["client"], cluster.names)
    wait_until(lambda: "no host answers" in client.stderr, "the client to wait")
    cluster.network.shell("tc qdisc del dev to-client root")
    cluster.network.heal()
    client.result()
    assert next(client.out.rglob("video/video")).stat().st_size == 20_000_000


def leave_h2_alone_in_a_run(cluster):
    """The others end it while h2 is cut off, and then the network heals."""
    client, _ = start_long_run(cluster, 3)
    cluster.network.cut(["h2"], ["h0", "h1", "client"])
    wait_until(lambda: "h2 down" in client.stderr, "the loss")
    client.signal(signal.SIGINT)
    assert client.result(DEGRADED).lost_hosts == {"h2"}
    cluster.network.heal()


def test_status_keeps_its_side_after_the_next_run_is_refused(skein, machines):
    cluster = machines(3)
    leave_h2_alone_in_a_run(cluster)
    assert hosts_down(cluster) == {"h2"}
    assert (
        "busy"
        in skein.start_run(scenario(), "--hosts", 3, "--sync", "exact", *cluster.options).wait(1).stderr
    )
    wait_until(lambda: len(skein("runs", "--json", *cluster.options).json()) == 1, "the hosts to be free")
    assert hosts_down(cluster) == {"h2"}

    skein.run(scenario(duration="500 ms"), "--offline", "--hosts", 2, *cluster.options)
    assert hosts_down(cluster) == {"h2"}


def test_status_waits_for_a_side_that_is_slow_to_answer(skein, machines):
    cluster = machines(3)
    leave_h2_alone_in_a_run(cluster)
    cluster.signal(["h0", "h1"], signal.SIGSTOP)
    status = skein.start("status", "--json", *cluster.options)
    time.sleep(1)
    cluster.signal(["h0", "h1"], signal.SIGCONT)
    assert [host["state"] for host in status.wait(0).json()["hosts"]] == ["up", "up", "down"]


def test_the_side_that_is_up_makes_the_result_though_it_has_had_another_run_since(skein, machines):
    """The first run's client is held up meanwhile."""
    cluster = machines(3)
    client, _ = start_long_run(cluster, 3)
    cluster.network.cut(["h0"], ["h1", "h2"])
    wait_until(lambda: "h0 down" in client.stderr, "the loss")
    client.signal(signal.SIGSTOP)
    skein("stop", *cluster.options)
    cluster.network.cut(["h0"], ["client"])
    assert skein.run(scenario(duration="500 ms"), "--offline", *cluster.options).hosts.keys() == {"h1", "h2"}
    cluster.network.heal()
    cluster.network.cut(["h0"], ["h1", "h2"])
    client.signal(signal.SIGCONT)
    assert client.result(DEGRADED).lost_hosts == {"h0"}


def test_a_client_that_is_cut_off_with_one_host_leaves_the_result_to_the_others(skein, machines):
    cluster = machines(3)
    client, run = start_long_run(cluster, 3)
    cluster.network.cut(["h0", "client"], ["h1", "h2"])
    wait_until(lambda: hosts_down(cluster, "h1") == {"h0"}, "the others to lose h0")
    ask_from("h1", cluster, "event", "node=london", "down=true")
    client.signal(signal.SIGINT)
    assert client.result(INCOMPLETE).lost_hosts == {"h1", "h2"} and "not saved" in client.stdout
    assert "this is a draft" in client.stdout

    cluster.network.heal()
    skein("stop", *cluster.options)
    skein("fetch", run, "--out", "fetched", *cluster.options)
    result = Result(skein.folder / "fetched")
    assert result.lost_hosts == {"h0"}
    assert "skein event" in [change["by"] for change in result.scenario["changes"]]


@pytest.mark.parametrize("on_host_loss", ["continue", "stop"])
def test_a_client_at_one_end_of_a_broken_link_gets_the_result_that_the_hosts_agree_on(
    skein, machines, on_host_loss
):
    """It is as if on h1's machine. h2 has kept h0, so h0 is not dead, and wins the tie."""
    cluster = machines(3)
    client, _ = start_long_run(cluster, 3, on_host_loss=on_host_loss)
    cluster.network.bar_calls(["h1"], ["h2"], 5)
    cluster.network.cut(["h0"], ["h1", "client"])
    if on_host_loss == "continue":
        wait_until(lambda: hosts_down(cluster) == {"h1"}, "h1 to be down")
        client.signal(signal.SIGINT)
    assert client.result(DEGRADED).lost_hosts == {"h1"}


@pytest.mark.parametrize("majority_dies", [False, True], ids=["unseen", "off"])
def test_a_client_with_two_hosts_of_five_leaves_the_result_to_the_others(skein, machines, majority_dies):
    cluster, few, most = machines(5), ["h3", "h4"], ["h0", "h1", "h2"]
    client, run = start_long_run(cluster, 5)
    cluster.network.cut([*few, "client"], most)
    wait_until(lambda: hosts_down(cluster, "h1") == set(few), "the three to lose the two")
    ask_from("h1", cluster, "event", "node=london", "down=true")
    if majority_dies:
        wait_until(lambda: hosts_down(cluster) == set(most), "the two to lose the three")
        ask_from("h1", cluster, "stop", expect=None)
        cluster.kill(most)
        cluster.network.heal()
    client.signal(signal.SIGINT)
    assert client.result(INCOMPLETE).lost_hosts == set(most) and "this is a draft" in client.stdout

    cluster.network.heal()
    cluster.start() if majority_dies else skein("stop", *cluster.options)
    skein("fetch", run, "--out", "fetched", *cluster.options)
    result = Result(skein.folder / "fetched")
    assert result.lost_hosts == set(few)
    assert "skein event" in [change["by"] for change in result.scenario["changes"]]


@pytest.mark.alone
def test_a_client_at_one_end_of_a_broken_link_never_has_the_other_end_down(skein, machines):
    cluster = machines(3)
    client, _ = start_long_run(cluster, 3)
    cluster.network.bar_calls(["h1"], ["h2"], 5)
    cluster.network.cut(["h0"], ["h1", "client"])
    wait_until(lambda: "h1 down" in client.stderr, "the loss")
    assert "h0 down" not in client.stderr
