"""Exit statuses, and the commands that act on a run."""

import signal

import pytest
from promises.result import file_digests
from support.network import Network
from support.probes import assert_promises_kept, probe_apps
from support.processes import ending
from support.program import APP_FAILED, BAD_INPUT, FINISHED, LATE, PROGRAM
from support.scenario import background_load, endpoint, scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until

NAMES = ["london", "new-york"]
STATUS_OF = {"valid": 0, "usable": 0, "late": 4}
FILES = {"summary.json", "scenario.toml", "report.html"}
FILES |= {f"{table}.csv" for table in ("packets", "handovers", "links", "seconds", "nodes", "epochs")}


def long_scenario(logs, hosts):
    endpoints = [endpoint(name, host=f"h{index % hosts}") for index, name in enumerate(NAMES)]
    stubborn = {"on": "london", "command": "trap '' INT TERM; setsid sleep 1000 & sleep 1000"}
    apps = [probe_apps(logs, NAMES, NAMES, "--wait", 0.1), stubborn]
    return scenario(duration="600 s", endpoints=endpoints, apps=apps, **background_load())


def wait_for_traffic(run, logs):
    log = logs / "london.log"
    wait_until(
        lambda: run.status is not None or log.exists() and log.read_text().count("received") > 50, "traffic"
    )
    assert run.status is None, str(run)


def test_a_result_has_every_file_and_its_counts_balance(skein):
    run = skein.start_run(scenario(duration="2 s", **background_load()), "--hosts", 2)
    result = run.result()
    assert run.status == STATUS_OF[result.summary["verdict"]] and result.summary["verdict"] in run.stdout
    assert FILES <= set(file_digests(result.folder))
    assert result.summary["nodes"] == {**result.summary["nodes"], "satellites": 1584, "terminals": 2002}
    synthetic = result.summary["synthetic"]
    assert synthetic["delivered"] == synthetic["offered"] == pytest.approx(40_000, rel=0.025)
    for column in ("offered", "delivered"):
        assert sum(row[column] for row in result.table("seconds")) == synthetic[column]
    assert result.summary["releases"]["total"] == synthetic["hops"]
    assert result.summary["epochs"]["applied"] == 20
    assert not skein.processes()


def test_bad_input_starts_nothing(skein):
    path = skein.write('shells = []\n\n[isl]\nrate = "220"\n')
    assert f"{path.name}:" in skein("run", path, expect=BAD_INPUT).stderr
    assert "nowhere.toml" in skein("run", "nowhere.toml", expect=BAD_INPUT).stderr
    good = skein.write(scenario())
    for options in (["--hosts", 0], ["--set", "handover.policy=best"], ["--scale", -1], ["--cores", "a-b"]):
        skein("run", good, *options, expect=BAD_INPUT)
    assert skein("runs", "--json").json() == []


@pytest.mark.alone
def test_a_run_that_falls_far_behind_stops_and_says_late(skein):
    fast = {"rate": "1000 Gbit/s"}
    load = background_load(packets_per_s=5_000_000, terminals=20_000)
    settings = scenario(duration="600 s", endpoints=[], satellite=fast, isl=fast, **load)
    summary = skein.run(settings, "--workers", 1, expect=LATE).summary
    assert any("behind" in reason for reason in summary["reasons"])
    assert summary["synthetic"]["delivered"] == summary["synthetic"]["offered"]


def test_a_failed_application_shows_in_the_exit_status(skein):
    app = {"on": "london", "name": "bad", "command": "echo said; echo kept > $SKEIN_OUT/file; exit 7"}
    run = skein.start_run(scenario(duration="2 s", apps=[app]))
    result = run.result((APP_FAILED, LATE))
    assert run.status == (LATE if result.summary["verdict"] == "late" else APP_FAILED)
    assert result.app_output("bad") == "said\n"
    assert [path.read_text() for path in (result.folder / "apps").rglob("file")] == ["kept\n"]


@pytest.mark.parametrize("hosts", [1, 3])
def test_ctrl_c_saves_what_there_is_and_leaves_nothing(skein, hosts):
    logs = skein.folder / "probes"
    run = skein.start_run(long_scenario(logs, hosts), "--hosts", hosts)
    wait_for_traffic(run, logs)
    run.signal(signal.SIGINT)
    result = run.result(timeout=60)
    assert len(assert_promises_kept(result, logs).trips) > 50
    assert not skein.processes()
    skein("fetch", result.summary["run"], "--out", "again", expect=FINISHED)
    assert file_digests(skein.folder / "again") == file_digests(result.folder)


@pytest.mark.parametrize("hosts", [1, 3])
def test_killing_a_run_on_this_machine_leaves_nothing_running_for_good(skein, hosts):
    logs = skein.folder / "probes"
    run = skein.start_run(long_scenario(logs, hosts), "--hosts", hosts)
    wait_for_traffic(run, logs)
    with ending(skein.processes()):
        run.process.kill()
    wait_until(lambda: not skein.processes(), "its hosts and applications to end")
    assert skein.run(scenario(duration="1 s"), "--hosts", hosts).summary["hosts"]
    assert len(skein("runs", "--json").json()) == 2


@pytest.mark.parametrize("hosts", [1, 3], ids=["this-machine", "cluster"])
def test_a_run_from_start_to_removal(skein, local_cluster, hosts):
    where = local_cluster(hosts).options if hosts > 1 else ()
    logs = skein.folder / "probes"
    run = skein.start_run(long_scenario(logs, hosts), *where)
    wait_for_traffic(run, logs)
    early = skein.wait_for_run_time(run, 1, *where)
    later = skein.wait_for_run_time(run, early["time_ns"] / 1e9 + 1.5, *where)
    assert later["synthetic"]["delivered"] > early["synthetic"]["delivered"]
    assert [each["state"] for each in skein("runs", "--json", *where).json()] == ["running"]

    script = "cat; echo $SKEIN_ENDPOINT; ping -c 1 london > /dev/null && echo reached >&2; exit 9"
    guest = skein("exec", *where, "new-york", "--", "sh", "-c", script, stdin="hello\n", expect=9)
    assert (guest.stdout, guest.stderr) == ("hello\nnew-york\n", "reached\n")
    assert "atlantis" in skein("exec", *where, "atlantis", "--", "true", expect=BAD_INPUT).stderr
    skein("rm", early["run"], *where, expect=(1, BAD_INPUT))
    assert "has not ended" in skein("report", "last", *where, expect=BAD_INPUT).stderr

    skein("stop", *where, expect=FINISHED)
    result = run.result(timeout=60)
    assert_promises_kept(result, logs)
    assert sum(row["protocol"] == 1 and row["bytes"] == 84 for row in result.packets) == 2
    assert early["run"] in skein("runs", *where).stdout
    skein("fetch", early["run"], "--out", "again", *where, expect=FINISHED)
    assert file_digests(skein.folder / "again") == file_digests(result.folder)

    skein("rm", early["run"], *where)
    assert skein("runs", "--json", *where).json() == []
    assert early["run"] in skein("fetch", early["run"], "--out", "gone", *where, expect=(1, BAD_INPUT)).stderr


@pytest.mark.parametrize("command", ["status", "stop"])
def test_a_run_is_not_denied_on_its_own_endpoint(skein, command):
    run = skein.start_run(scenario(duration="10 min"))
    skein.wait_for_run_time(run, 0)
    assert "cannot be reached from" in skein("exec", "london", "--", PROGRAM, command, expect=1).stderr
    assert "running" in skein("exec", "london", "--", PROGRAM, "runs").stdout


def test_a_view_outlasts_a_run_in_another_network(skein):
    status = skein.start("status", *ANY_PORT)
    View(status)
    skein.prefix = Network(skein, ["away"]).on("away")
    skein.run(scenario(duration="2 s"))
    assert status.status is None, str(status)
