"""skein sweep: pairs, resuming, runs side by side, and the table."""

import contextlib
import csv
import json
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

import pytest
from support.processes import ending
from support.program import (
    APP_FAILED,
    BAD_INPUT,
    DEGRADED,
    FINISHED,
    INCOMPLETE,
    LATE,
    PROGRAM,
    REPOSITORY,
    VALID,
)
from support.scenario import background_load, endpoint, scenario
from support.waiting import wait_until

RATES = ("--vary", "isl.rate=1 Mbit/s,1 Gbit/s")
PING = {"on": "london", "name": "ping", "command": "ping -i 0.1 new-york"}
MARK = {"on": "london", "name": "mark", "command": 'touch "$MARKS/started-$(date +%s%N)"'}


@pytest.fixture(autouse=True)
def marks(skein):
    """Each run leaves a file there. It would keep one in the scenario's folder or in /tmp to itself."""
    with tempfile.TemporaryDirectory(dir="/run/lock") as folder:
        skein.environment["MARKS"] = folder
        yield


def loaded(**settings):
    return scenario(**{"duration": "1 s", **background_load(2000, 200), **settings})


def start_sweep(skein, file, *options):
    return skein.start("sweep", file, "--out", "study", *options)


def sweep(skein, file, *options, expect=FINISHED):
    return start_sweep(skein, file, *options).wait(expect)


def table(skein):
    with (skein.folder / "study/sweep.csv").open(newline="") as file:
        return list(csv.DictReader(file))


def column(skein, name):
    return [row[name] for row in table(skein)]


def summary(skein, row):
    return json.loads((skein.folder / "study" / row["folder"] / "summary.json").read_text())


def starts(skein):
    return len(list(Path(skein.environment["MARKS"]).glob("started-*")))


def assert_all_whole(skein, count):
    assert len(table(skein)) == count
    for row in table(skein):
        assert row["verdict"] in ("valid", "usable", "late")
        assert summary(skein, row)["stopped"] is None


def test_each_row_is_the_run_that_skein_run_would_make(skein):
    file = skein.write(loaded())
    output = sweep(skein, file, *RATES, "--seeds", "1-2", "--offline", "--hosts", 2, expect=VALID).stdout
    rows = table(skein)
    assert [(row["seed"], row["isl.rate"]) for row in rows] == [
        (seed, rate) for seed in "12" for rate in ("1 Mbit/s", "1 Gbit/s")
    ]
    for row, line in zip(rows, output.splitlines()[1:]):
        sets = ("--set", f"seed={row['seed']}", "--set", f"isl.rate={row['isl.rate']}")
        alone = skein.run(file, "--offline", *sets).summary["synthetic"]
        assert {key: row[f"synthetic_{key}"] for key in ("offered", "delivered", "digest")} == {
            key: str(alone[key]) for key in ("offered", "delivered", "digest")
        }
        assert (row["verdict"], row["hosts"]) == ("valid", "2")
        assert line.split()[3:5] == ["valid", row["synthetic_offered"]] and line.endswith(row["folder"])
    assert len(set(column(skein, "synthetic_digest"))) == 4


def test_a_pair_sees_the_same_handovers_and_traffic_and_another_seed_does_not(skein):
    handover = {"slot": "500 ms", "outage": "10 ms", "outage_max": "50 ms", "outage_every_slot": True}
    file = skein.write(loaded(duration="2 s", handover=handover, apps=[PING]))
    sweep(skein, file, "--vary", "terminal.access_delay=0,50 ms", "--seeds", "1,2", "--jobs", 2)
    for name in ("handovers_digest", "synthetic_offered"):
        first, its_pair, second, other_pair = column(skein, name)
        assert first == its_pair != second == other_pair and first
    quick, slow = map(int, column(skein, "real_mean_delay_ns")[:2])
    assert slow - quick == pytest.approx(100e6, abs=10e6)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_it_resumes_and_does_again_only_the_run_that_was_cut_short(skein, number):
    file = skein.write(scenario(apps=[MARK]))
    options = ("--seeds", "1-3", "--jobs", 1)
    first = start_sweep(skein, file, *options)
    wait_until(lambda: starts(skein) == 2, "the second run")
    with ending(skein.processes()):
        first.signal(number)
    first.wait(INCOMPLETE if number == signal.SIGINT else -number)
    finished = column(skein, "run")[0]
    assert column(skein, "verdict")[1:] == ["stopped" if number == signal.SIGINT else "not_run", "not_run"]
    wait_until(lambda: not skein.processes(), "the hosts to exit")

    sweep(skein, file, *options)
    assert_all_whole(skein, 3)
    assert column(skein, "run")[0] == finished and starts(skein) == 4


def test_a_run_that_outlives_its_sweep_on_a_cluster_is_taken_up(skein, local_cluster):
    options = (skein.write(scenario(apps=[MARK])), "--seeds", "1-2", "--hosts", 2, *local_cluster(2).options)
    first = start_sweep(skein, *options)
    wait_until(lambda: starts(skein), "the first run")
    first.signal(signal.SIGKILL)
    first.wait()
    sweep(skein, *options)
    assert_all_whole(skein, 2)
    assert starts(skein) == 2 and column(skein, "hosts") == ["2", "2"]


def test_a_wider_grid_keeps_its_runs_and_a_changed_scenario_does_not(skein):
    places = skein.folder / "places.csv"
    places.write_text("lat,lon\n10,10\n20,20\n")
    file = skein.write(loaded(terminals=[{"name": "users", "file": "places.csv"}]))
    sweep(skein, file, *RATES, "--offline")
    before = set(column(skein, "run"))

    file.write_text("# A comment changes nothing.\n" + file.read_text())
    wider = sweep(skein, file, *RATES, "--seeds", "1-2", "--offline", "--hosts", 2)
    assert before < set(column(skein, "run")) and "2 of 4 runs to do" in wider.stderr
    assert "changed" not in wider.stderr

    places.write_text("lat,lon\n10,10\n30,30\n")
    changed = sweep(skein, file, *RATES, "--offline")
    assert not before & set(column(skein, "run")) and "has changed: 4" in changed.stderr
    assert len(list((skein.folder / "study/runs").iterdir())) == 6


def test_editing_the_scenario_does_not_reach_a_sweep_under_way(skein):
    file = skein.write(scenario(duration="1 s", apps=[MARK]))
    running = start_sweep(skein, file, "--seeds", "1-2", "--jobs", 1)
    wait_until(lambda: starts(skein), "the first run")
    file.write_text("broken")
    running.wait(FINISHED)
    assert_all_whole(skein, 2)


def assert_side_by_side(skein):
    first, second = (summary(skein, row) for row in table(skein))
    assert abs(first["start_unix_ns"] - second["start_unix_ns"]) < first["duration_ns"]
    return first, second


def test_runs_side_by_side_here_keep_to_cores_of_their_own(skein):
    if len(os.sched_getaffinity(0)) < 2:
        pytest.skip("needs two cores")
    app = {
        "on": "london",
        "name": "cores",
        "command": "python3 -c 'import os; print(*os.sched_getaffinity(0))'",
    }
    sweep(skein, skein.write(scenario(duration="5 s", apps=[app])), "--seeds", "1-2", "--jobs", 2)
    assert_side_by_side(skein)
    first, second = (set(out.read_text().split()) for out in skein.folder.glob("study/runs/*/apps/cores.out"))
    assert first and second and not first & second


def test_a_cluster_is_split_into_groups_that_run_side_by_side(skein, local_cluster):
    cluster = local_cluster(4)
    sweep(skein, skein.write(loaded(duration="5 s", apps=[PING])), *RATES, *cluster.options, "--hosts", 2)
    groups = sorted([host["name"] for host in run["hosts"]] for run in assert_side_by_side(skein))
    assert groups == [["h0", "h1"], ["h2", "h3"]]
    assert all(int(count) > 0 for count in column(skein, "real_delivered"))
    assert all(run in skein("runs", *cluster.options).stdout for run in column(skein, "run"))


def hosts_of_runs(skein):
    return [[host["name"] for host in summary(skein, row)["hosts"]] for row in table(skein)]


def test_by_default_each_host_of_a_cluster_takes_a_run_and_each_result_has_three_copies(skein, local_cluster):
    cluster = local_cluster(4)
    sweep(skein, skein.write(scenario(duration="3 s", apps=[PING])), "--seeds", "1-8", *cluster.options)
    assert_all_whole(skein, 8)
    assert sorted(hosts_of_runs(skein)[:4]) == [[name] for name in cluster.names]
    assert [summary(skein, row)["copies"] for row in table(skein)] == [3] * 8

    cluster.down()
    for name in ("h0", "h1"):
        shutil.rmtree(cluster.folder / name)
    cluster.up()
    for row in table(skein):
        skein("fetch", row["run"], "--out", row["run"], *cluster.options, expect=FINISHED)
        assert json.loads((skein.folder / row["run"] / "summary.json").read_text()) == summary(skein, row)


def test_an_endpoint_that_names_its_host_gets_the_whole_cluster(skein, local_cluster):
    pinned = skein.write(loaded(endpoints=[endpoint("london", host="h1")]))
    sweep(skein, pinned, "--offline", *local_cluster(2).options)
    assert hosts_of_runs(skein) == [["h0", "h1"]]


def test_a_run_whose_only_host_dies_is_done_again_on_another(skein, local_cluster):
    cluster = local_cluster(3)
    file = skein.write(scenario(duration="3 s", apps=[MARK]))
    running = start_sweep(skein, file, "--seeds", "1-3", *cluster.options)
    wait_until(lambda: starts(skein) == 3, "a run on every host")
    os.kill(cluster.pid("h0"), signal.SIGKILL)
    assert "no host answers" in running.wait(FINISHED).stderr
    assert_all_whole(skein, 3)
    assert ["h0"] not in hosts_of_runs(skein) and starts(skein) == 4


def test_a_host_that_restarts_in_a_run_is_taken_back(skein, local_cluster):
    cluster = local_cluster(1)
    running = start_sweep(skein, skein.write(scenario(apps=[MARK])), "--seeds", "1-2", *cluster.options)
    wait_until(lambda: starts(skein), "the first run")
    os.kill(cluster.pid("h0"), signal.SIGKILL)
    wait_until(lambda: "skein: no host answers" in running.stderr, "the sweep to miss its host")
    cluster.up()
    running.wait(FINISHED)
    assert_all_whole(skein, 2)
    assert starts(skein) == 3


@pytest.mark.parametrize(
    "hosts, settings, number",
    [(1, {}, signal.SIGTERM), (3, {"on_host_loss": "stop"}, signal.SIGKILL)],
    ids=["its only host is shut down", "it stops on a loss"],
)
def test_a_run_that_a_host_cuts_short_is_done_again(skein, local_cluster, hosts, settings, number):
    cluster = local_cluster(hosts)
    file = skein.write(scenario(duration="4 s", apps=[MARK], **settings))
    running = start_sweep(skein, file, "--hosts", hosts, *cluster.options)
    wait_until(lambda: starts(skein), "the run")
    os.kill(cluster.pid(cluster.names[-1]), number)
    wait_until(lambda: "will try again" in running.stderr, "the sweep to find its run cut short")
    cluster.up()
    running.wait(FINISHED)
    assert_all_whole(skein, 1)

    # Release 0.3.0 kept such a run.
    (row,) = table(skein)
    (cut,) = {run["run"] for run in skein("runs", "--json", *cluster.options).json()} - {row["run"]}
    shutil.rmtree(folder := skein.folder / "study" / row["folder"])
    skein("fetch", cut, "--out", folder, *cluster.options)
    sweep(skein, file, "--hosts", hosts, *cluster.options)
    assert_all_whole(skein, 1)
    assert column(skein, "run") != [cut]


def test_groups_are_formed_from_the_hosts_that_are_up(skein, local_cluster):
    cluster = local_cluster(4)
    for name in ("h1", "h2"):
        os.kill(cluster.pid(name), signal.SIGKILL)
    sweep(skein, skein.write(loaded()), "--seeds", "1-3", "--offline", "--hosts", 2, *cluster.options)
    assert hosts_of_runs(skein) == [["h0", "h3"]] * 3


def test_no_run_starts_on_too_few_hosts(skein, local_cluster):
    cluster = local_cluster(3)
    file = skein.write(scenario(duration="2 s", apps=[MARK]))
    running = start_sweep(skein, file, "--seeds", "1-2", "--hosts", 3, *cluster.options)
    wait_until(lambda: starts(skein), "the first run")
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    wait_until(lambda: "too few hosts are up" in running.stderr, "the sweep to wait for its host")
    assert starts(skein) == 1
    cluster.up()
    running.wait(FINISHED)
    assert_all_whole(skein, 2)
    assert hosts_of_runs(skein) == [cluster.names] * 2


def test_a_run_outlasts_the_loss_of_many_hosts(skein, local_cluster):
    cluster = local_cluster(1)
    wait = {"on": "london", "name": "wait", "command": 'until [ -e "$MARKS/go" ]; do sleep 0.1; done'}
    file = skein.write(scenario(duration="600 s", end_with="wait", apps=[MARK, wait]))
    running = start_sweep(skein, file, *cluster.options)
    for loss in range(4):
        wait_until(lambda: starts(skein) > loss, "another try")
        os.kill(cluster.pid("h0"), signal.SIGKILL)
        cluster.up(expect=None)
    Path(skein.environment["MARKS"], "go").touch()
    running.wait(FINISHED)
    assert starts(skein) == 5


def test_a_host_that_is_added_takes_the_next_run(skein, local_cluster):
    cluster = local_cluster(3)
    cluster.down()
    whole = cluster.file.read_text()
    cluster.file.write_text(whole[: whole.rindex("[[hosts]]")])
    cluster.up()
    wait = {
        "on": "london",
        "name": "wait",
        "command": 'until [ -e "$MARKS/go$SKEIN_SEED" ]; do sleep 0.1; done',
    }
    file = skein.write(scenario(duration="600 s", end_with="wait", apps=[MARK, wait]))
    running = start_sweep(skein, file, "--seeds", "1-5", "--ignore", "*-cluster", *cluster.options)
    wait_until(lambda: starts(skein) == 2, "a run on both hosts")
    cluster.file.write_text(whole)
    assert "h0 restarts with this cluster file" in skein("cluster", "up", cluster.file).stderr
    wait_until(lambda: starts(skein) == 3, "a run on the new host")

    # The others take runs again, once they have restarted.
    for seed in 1, 2:
        Path(skein.environment["MARKS"], f"go{seed}").touch()
        wait_until(lambda: starts(skein) == 3 + seed, "the next run")
    for seed in 3, 4, 5:
        Path(skein.environment["MARKS"], f"go{seed}").touch()
    running.wait(FINISHED)
    assert starts(skein) == 5 and hosts_of_runs(skein)[2] == ["h2"]
    assert [(cluster.folder / f"{name}.log").read_text().count("ready: ") for name in cluster.names] == [
        3,
        3,
        2,
    ]
    cluster.up()
    assert [run["copies"] for run in skein("runs", "--json", *cluster.options).json()] == [3] * 5


def test_a_sweep_of_named_hosts_does_without_another(skein, local_cluster):
    cluster = local_cluster(3)
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    pinned = skein.write(loaded(endpoints=[endpoint("london", host="h1")]))
    sweep(skein, pinned, "--offline", *cluster.options)
    assert hosts_of_runs(skein) == [["h0", "h1"]]


@pytest.mark.parametrize("hosts, named", [(3, True), (2, False)], ids=["named", "one copy is not saved"])
def test_a_sweep_waits_for_a_host_that_its_runs_need(skein, local_cluster, hosts, named):
    cluster = local_cluster(hosts)
    endpoints = [endpoint("london", host="h0"), endpoint("new-york", host="h1")]
    file = skein.write(scenario(duration="2 s", apps=[MARK], **({"endpoints": endpoints} if named else {})))
    running = start_sweep(skein, file, "--seeds", "1-2", "--jobs", 1, *cluster.options)
    wait_until(lambda: starts(skein), "the first run")
    os.kill(cluster.pid("h1" if named else "h0"), signal.SIGKILL)
    wait_until(lambda: running.stderr.count("[will try again]") > 4, "more tries than two runs have")
    cluster.up()
    running.wait((*FINISHED, DEGRADED))
    assert all(column(skein, "folder"))


def test_a_sweep_waits_for_hosts_that_worked_and_now_start_nothing(skein, machines):
    lab = machines(2)
    lab.use_small_disk("h1")
    lab.start()
    file = skein.write(scenario(apps=[MARK]))
    running = start_sweep(skein, file, "--seeds", "1-2", "--hosts", 2, *lab.options)
    wait_until(lambda: starts(skein), "the first run")
    lab.keep_disk_full("h1")
    wait_until(lambda: running.stderr.count("[will try again]") > 4, "more tries than two runs have")
    lab.free_disk("h1")
    running.wait((*FINISHED, DEGRADED))
    assert all(column(skein, "folder"))


def test_an_applications_units_are_converted_and_what_is_not_read_is_named(skein):
    times = 'case $SKEIN_SEED in 1) t="900 ms";; *) t=4.1s;; esac'
    command = f'cd $SKEIN_OUT; {times}; echo "load: $t" | gzip > t.txt.gz; echo 1 > t.log'
    file = skein.write(scenario(duration="1 s", apps=[{"on": "london", "name": "a", "command": command}]))
    assert "a/t.log" in sweep(skein, file, "--seeds", "1-2").stderr
    assert "a/t.log" in (skein.folder / "study/sweep.html").read_text()
    with (skein.folder / "study/sweep-values.csv").open(newline="") as values:
        rows = [row for row in csv.DictReader(values) if row["subject"] == "a/t.txt.gz"]
    assert [(row["unit"], round(float(row["value"]))) for row in rows] == [("ms", 900), ("ms", 4100)]


@pytest.mark.alone
def test_a_run_that_goes_on_out_of_reach_is_not_done_again(skein, machines):
    lab = machines(1)
    lab.start()
    running = start_sweep(skein, skein.write(scenario(duration="20 s", apps=[MARK])), *lab.options)
    wait_until(lambda: starts(skein), "the run")
    lab.network.cut(["client"], lab.names)
    wait_until(lambda: "will try again" in running.stderr, "the sweep to lose sight of its run")
    lab.network.heal()
    running.wait(FINISHED)
    assert_all_whole(skein, 1)
    assert starts(skein) == 1


def test_a_host_with_a_full_disk_costs_no_run(skein, machines):
    lab = machines(4)
    lab.use_small_disk("h0")
    lab.start()
    lab.fill_disk("h0")
    done = sweep(skein, skein.write(scenario(duration="1 s")), "--seeds", "1-8", *lab.options)
    assert "h0: the scenario could not be saved" in done.stderr
    assert_all_whole(skein, 8)


def test_a_group_with_a_full_disk_takes_the_spare_host(skein, machines):
    lab = machines(4)
    lab.use_small_disk("h0")
    lab.start()
    lab.fill_disk("h0")
    options = "--offline", "--seeds", "1-2", "--hosts", 3, *lab.options
    sweep(skein, skein.write(loaded()), *options, expect=VALID)
    assert hosts_of_runs(skein) == [["h1", "h2", "h3"]] * 2


def test_an_interrupt_does_not_wait_for_hosts_that_cannot_reach_each_other(skein, machines):
    lab = machines(2)
    lab.start()
    lab.network.cut(["h0"], ["h1"])
    running = start_sweep(skein, skein.write(loaded()), "--offline", "--hosts", 2, *lab.options)
    wait_until(lambda: list(skein.folder.glob("study/.pending/*.id")), "the try")
    running.signal(signal.SIGINT)
    assert "did not join" not in running.wait(INCOMPLETE).stderr


def test_a_host_that_has_another_run_is_passed_over(skein, local_cluster):
    cluster = local_cluster(2)
    long = skein.write(scenario(duration="600 s", apps=[MARK]))
    other = skein.start("sweep", long, "--out", "other", *cluster.options)
    wait_until(lambda: starts(skein), "the other run")
    sweep(skein, skein.write(loaded()), "--offline", *cluster.options)
    assert hosts_of_runs(skein) == [["h1"]]
    other.signal(signal.SIGINT)
    other.wait(INCOMPLETE)


def test_sweeps_that_race_for_a_host_lose_no_try(skein, local_cluster):
    options = (
        skein.write(scenario(duration="100 ms")),
        "--offline",
        "--seeds",
        "1-3",
        *local_cluster(1).options,
    )
    for each in [skein.start("sweep", *options, "--out", out) for out in "abcd"]:
        assert "will try again" not in each.wait(FINISHED).stderr


def test_with_several_runs_on_a_cluster_no_command_guesses_and_down_stops_all(skein, local_cluster):
    cluster = local_cluster(3)
    file = skein.write(scenario(duration="60 s", apps=[MARK]))
    running = start_sweep(skein, file, "--seeds", "1-3", *cluster.options)
    wait_until(lambda: starts(skein) == 3, "a run on every host")
    runs = sorted(path.read_text().strip() for path in skein.folder.glob("study/.pending/*.id"))
    for command, *rest in (["status"], ["stop"], ["event", "node=london", "down=true"], ["exec", "london"]):
        assert ", ".join(runs) in skein(command, *cluster.options, *rest, expect=BAD_INPUT).stderr
    assert runs[1] in skein("stop", *cluster.options, "--run", runs[1]).stdout
    assert "is not running" in skein("stop", *cluster.options, "--run", runs[1], expect=1).stderr

    running.signal(signal.SIGKILL)
    cluster.down()
    cluster.up()
    for run in runs:
        skein("fetch", run, "--out", run, *cluster.options, expect=FINISHED)
        assert json.loads((skein.folder / run / "summary.json").read_text())["stopped"]["reason"] == "asked"


@pytest.mark.parametrize("stated", ["", "format = 2\n", "format = 3\n"])
def test_a_sweep_of_release_0_2_0_is_done_again_beside_its_runs(skein, stated):
    shutil.copytree(REPOSITORY / "tests/data/sweep-0.2.0", skein.folder, dirs_exist_ok=True)
    (skein.folder / "study.toml").write_text(stated + (skein.folder / "study.toml").read_text())
    old = {json.loads(file.read_text())["run"] for file in skein.folder.glob("study/runs/*/summary.json")}
    options = ("--offline", "--scale", 0.5, "--vary", "terminals.users.file=places.csv,weighed.csv")
    resumed = sweep(skein, "study.toml", *options, "--seeds", "1-2")
    assert "4 of 4 runs to do" in resumed.stderr and not old & set(column(skein, "run"))
    assert len(list(skein.folder.glob("study/runs/attempts/*/summary.json"))) == len(old)


@pytest.mark.alone
@pytest.mark.parametrize("least_bytes", [0, 40e6], ids=["before-they-answer", "building-the-sky"])
def test_a_sweep_whose_hosts_die_as_they_start_is_unfinished(skein, least_bytes):
    started = start_sweep(skein, skein.write(loaded(duration="1 h", **background_load(2000, 1_000_000))))
    deadline = time.monotonic() + 120
    while started.status is None and time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            for children in Path(f"/proc/{started.process.pid}/task").glob("*/children"):
                for host in children.read_text().split():
                    pages = int(Path(f"/proc/{host}/statm").read_text().split()[1])
                    is_host = b"\0host\0" in Path(f"/proc/{host}/cmdline").read_bytes()
                    if is_host and pages * os.sysconf("SC_PAGESIZE") >= least_bytes:
                        os.kill(int(host), signal.SIGKILL)
        time.sleep(0.001)
    assert started.status == INCOMPLETE, started


@pytest.mark.parametrize("redirection", ["2>/dev/full", "2>&1 >/dev/null | true"])
def test_progress_that_cannot_be_written_costs_no_run(skein, redirection):
    file = skein.write(loaded(duration="100 ms", apps=[{**PING, "start": "9 s"}]))  # That is warned of.
    for command in (f"sweep {file} --seeds 1-3 --jobs 1 --out study", f"run {file}"):
        shell = ["bash", "-o", "pipefail", "-c", f"{PROGRAM} {command} --offline {redirection}"]
        skein.spawn(shell, "bash").wait(VALID)
    assert_all_whole(skein, 3)


def test_a_quota_bounds_the_runs_at_a_time(skein):
    quota = "mount -t tmpfs none /sys/fs/cgroup && echo 100000 100000 > /sys/fs/cgroup/cpu.max"
    command = f"{PROGRAM} sweep {skein.write(loaded())} --offline --seeds 1-4 --out study"
    done = skein.spawn(["unshare", "-rm", "sh", "-c", f"{quota} && {command}"], "sh").wait(VALID)
    assert "1 at a time" in done.stderr


@pytest.mark.parametrize("apps, hosts", [(0, 1), (1, 1), (0, 2)])
def test_a_run_takes_the_cores_that_check_names_and_one_for_each_application(skein, apps, hosts):
    cores = sorted(os.sched_getaffinity(0))[:4]
    skein.prefix = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    file = skein.write(scenario(duration="100 ms", grace="0 s", apps=[MARK] * apps))
    needs = skein("check", file, "--hosts", hosts, "--json").json()["needs"]
    assert [host["cores"] for host in needs] == [1] * hosts
    done = sweep(skein, file, "--seeds", "1-4", "--hosts", hosts)
    assert f"{max(len(cores) // (hosts + apps), 1)} at a time" in done.stderr


def test_a_results_scenario_finds_its_applications_files_again(skein):
    scripts = skein.folder / "my scripts"
    scripts.mkdir()
    (scripts / "say.sh").write_text("echo first")
    file = skein.write(scenario(duration="1 s", apps=[{"on": "london", "name": "a", "command": "sh say.sh"}]))
    second = skein.run(skein.run(file.rename(scripts / "s.toml")).folder / "scenario.toml")
    assert second.app_output("a") == "first\n"
    sweep(skein, second.folder / "scenario.toml")
    assert [out.read_text() for out in skein.folder.glob("study/runs/*/apps/a.out")] == ["first\n"]

    shutil.rmtree(scripts)
    (second.folder / "say.sh").write_text("echo moved")
    assert skein.run(second.folder / "scenario.toml").app_output("a") == "moved\n"


@pytest.mark.parametrize("made_by", [{"version": "0.0.9"}, {"part_format": 9}])
def test_the_runs_of_another_release_are_done_again(skein, made_by):
    file = skein.write(loaded())
    sweep(skein, file, "--offline")
    (first,) = table(skein)
    summary = skein.folder / "study" / first["folder"] / "summary.json"
    summary.write_text(json.dumps(json.loads(summary.read_text()) | made_by))
    assert "another release made 1" in sweep(skein, file, "--offline").stderr
    assert column(skein, "run") != [first["run"]] and column(skein, "version") == [first["version"]]


def test_a_group_that_is_down_leaves_its_runs_to_the_others(skein, local_cluster):
    cluster = local_cluster(3)
    os.kill(cluster.pid("h0"), signal.SIGKILL)
    sweep(skein, skein.write(loaded()), "--seeds", "1-2", "--offline", *cluster.options, "--hosts", 1)
    assert_all_whole(skein, 2)


def test_with_every_host_down_it_says_so_and_resumes_later(skein, local_cluster):
    cluster = local_cluster(2)
    options = (skein.write(loaded()), "--seeds", "1-2", "--offline", *cluster.options)
    cluster.down()
    assert "no host answers" in sweep(skein, *options, expect=INCOMPLETE).stderr
    assert column(skein, "verdict") == ["not_run"] * 2
    cluster.up()
    sweep(skein, *options)
    assert_all_whole(skein, 2)


def test_a_failed_application_is_shown_and_only_redo_tries_it_again(skein):
    file = skein.write(
        scenario(duration="1 s", apps=[{"on": "london", "name": "a", "command": 'test "$MENDED"'}])
    )
    sweep(skein, file, expect=(APP_FAILED, LATE))
    (failed,) = table(skein)
    assert "a exited with status 1" in failed["reasons"]
    skein.environment["MENDED"] = "yes"
    sweep(skein, file, expect=(APP_FAILED, LATE))
    assert table(skein) == [failed]
    sweep(skein, file, "--redo")
    assert column(skein, "run") != [failed["run"]] and "exited" not in column(skein, "reasons")[0]


def test_users_text_stays_text(skein):
    names = ["=1+1", "a, b; $(touch x) ../é", "@SUM(A1)"]
    vary = ("--vary", "name=" + ",".join(json.dumps(name) if "," in name else name for name in names))
    sweep(skein, skein.write(loaded()), *vary, "--vary", "endpoints.london.lat=-33.5", "--offline")
    assert [summary(skein, row)["name"] for row in table(skein)] == names
    assert column(skein, "name") == ["'=1+1", json.dumps(names[1]), "'@SUM(A1)"]
    assert set(column(skein, "endpoints.london.lat")) == {"-33.5"}
    assert not (skein.folder / "x").exists()


def test_a_value_may_be_a_list(skein):
    file = skein.write(loaded())
    sweep(skein, file, "--vary", "terminals.users.lat_range=[-10,10],[20,30]", "--offline")
    assert column(skein, "terminals.users.lat_range") == ["[-10,10]", "[20,30]"]


@pytest.mark.parametrize(
    "options, words",
    [
        (("--vary", "handover.policy=highest,stiky"), "sticky"),
        (("--vary", "handover.polcy=highest"), "policy"),
        (("--vary", "handover.policy"), "KEY=A,B"),
        (("--vary", "duration=1s,1s"), "same scenario"),
        (("--vary", "endpoints.london.host=h0,h7"), "h7"),
        (("--seeds", "5-1"), "1-5,9"),
        (("--seeds", "1-99999999999"), "10000 runs"),
        (("--cores", "1000"), "--cores"),
    ],
)
def test_a_mistake_is_refused_before_anything_starts(skein, options, words):
    assert words in sweep(skein, skein.write(loaded()), *options, expect=BAD_INPUT).stderr
    assert not (skein.folder / "study").exists()


def test_times_that_are_rounded_alike_make_no_two_arms(skein):
    file = skein.write(loaded(duration="10 s", events=[{"at": "5 s", "node": "london", "loss": "1 %"}]))
    assert "same scenario" in sweep(skein, file, "--vary", "events.0.at=5.01s,5.09s", expect=BAD_INPUT).stderr


def test_groups_that_cannot_be_formed_are_refused(skein, local_cluster):
    options = local_cluster(2).options
    assert "too few" in sweep(skein, skein.write(loaded()), *options, "--hosts", 3, expect=BAD_INPUT).stderr
    pinned = skein.write(loaded(endpoints=[endpoint("london", host="h1")]))
    assert "whole cluster" in sweep(skein, pinned, *options, "--hosts", 1, expect=BAD_INPUT).stderr


def test_a_folder_takes_one_sweep_at_a_time(skein):
    file = skein.write(scenario(duration="60 s", apps=[MARK]))
    first = start_sweep(skein, file)
    wait_until(lambda: starts(skein), "the run")
    assert "another sweep" in sweep(skein, file, expect=BAD_INPUT).stderr
    first.signal(signal.SIGINT)
    first.wait(INCOMPLETE)


def test_a_usable_run_counts_unless_the_sweep_is_strict(skein):
    file = skein.write(loaded())
    options = (*RATES, "--seeds", "1-2", "--offline")
    sweep(skein, file, *options, expect=VALID)
    saved = skein.folder / "study" / table(skein)[0]["folder"] / "summary.json"
    saved.write_text(saved.read_text().replace('"verdict": "valid"', '"verdict": "usable"'))
    page = skein.folder / "study/sweep.html"

    assert "leaves out" not in sweep(skein, file, *options, "--redo", expect=VALID).stdout
    assert "4 of 4 runs count" in page.read_text() and "1 usable; 1 valid<td>\n" in page.read_text()
    output = sweep(skein, file, *options, "--strict", expect=LATE).stdout
    assert "1 Mbit/s: sweep.html leaves out seed 1 (usable)" in output
    assert "3 of 4 runs count" in page.read_text() and "<td>seed 1 (usable)" in page.read_text()
