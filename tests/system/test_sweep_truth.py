"""A sweep mixes no programs, and hides nothing of its runs."""

import csv
import os
import shutil
import signal

import pytest
from support import program
from support.processes import ending
from support.program import BAD_INPUT, FINISHED, INCOMPLETE, REPOSITORY
from support.scenario import endpoint, scenario
from support.waiting import wait_until


def with_command(skein, command, **settings):
    return skein.write(
        scenario(duration="1 s", apps=[{"on": "london", "name": "a", "command": command}], **settings)
    )


def sweep(skein, file, seeds, expect=FINISHED):
    return skein("sweep", file, "--seeds", seeds, "--jobs", 1, "--out", "study", expect=expect)


def table(skein, name):
    with (skein.folder / f"study/{name}.csv").open() as file:
        return list(csv.DictReader(file))


def test_a_sweep_does_not_resume_with_another_program(skein):
    script = skein.folder / "my app.sh"
    script.write_text('echo 10 >"$SKEIN_OUT/score"\n')
    file = with_command(skein, "sh 'my app.sh'")
    sweep(skein, file, "1-2")
    script.touch()
    sweep(skein, file, "1-3")
    before, original = table(skein, "sweep"), script.read_text()
    script.write_text(original.replace("10", "90"))
    assert "my app.sh" in sweep(skein, file, "1-4", BAD_INPUT).stderr
    assert table(skein, "sweep") == before
    script.write_text(original)
    sweep(skein, file, "1-4")
    assert [row["value"] for row in table(skein, "sweep-values") if row["subject"] == "a/score"] == ["10"] * 4


def test_a_run_that_sent_nothing_has_its_zeros_among_the_values(skein):
    sweep(skein, with_command(skein, '[ "$SKEIN_SEED" = 2 ] || exec ping -i 0.1 new-york'), "1-2")
    rows = [row for row in table(skein, "sweep-values") if row["subject"] == "london → new-york"]
    assert {row["measure"]: row["value"] for row in rows if row["seed"] == "2"} == {
        "throughput": "0",
        "volume delivered": "0",
    }


def test_an_arm_with_no_endpoints_has_no_throughput_of_all_pairs(skein):
    arms = [{"name": "pings"}, {"name": "empty", "set": {"endpoints": [], "apps": []}}]
    sweep(skein, with_command(skein, "ping -c 1 new-york", arms=arms), "1")
    assert {row["arm"] for row in table(skein, "sweep-values") if row["subject"] == "all pairs"} == {"pings"}


def test_a_wider_grid_under_slack_keeps_its_runs(skein):
    groups = [{"name": "users", "count": 200, "lat": 45, "lon": 0, "radius": "2000 km"}]
    traffic = [{"from": "users", "to": "users", "rate": "10 Mbit/s"}]
    file = skein.write(scenario(duration="100 ms", endpoints=[], terminals=groups, traffic=traffic))
    options = (
        "--hosts",
        2,
        "--set",
        "background.slack=5ms",
        "--set",
        "background.lead=100ms",
        "--out",
        "study",
    )
    skein("sweep", file, *options, "--vary", "terminals.users.lon=100", expect=FINISHED)
    wider = skein("sweep", file, *options, "--vary", "terminals.users.lon=0,100", expect=FINISHED)
    assert "1 of 2 runs to do" in wider.stderr


def test_a_number_that_one_run_lacks_has_no_mean(skein):
    command = """cd $SKEIN_OUT; case $SKEIN_SEED in 1) t=20s n=12;; *) t=1m30s n=;; esac; echo 1 >sure
        echo took $t >space.txt; printf '{"took": "%s"}' $t >go.json
        printf "n,rtt\\n1,$n\\n" | tee a.csv >b.csv"""
    measures = [{"file": "a.csv", "column": "rtt"}, {"file": "b.csv", "column": "rtt", "skip": ""}]
    apps = [{"on": "london", "name": "a", "command": command, "measures": measures}]
    tolerance = {"error": "10 s", "share": "100 %"}
    sweep(skein, skein.write(scenario(duration="20 s", end_with="a", apps=apps, tolerance=tolerance)), "1-2")
    means = {(row["subject"], row["measure"]) for row in table(skein, "sweep-means")}
    assert {each for each in means if each[0].startswith("a/") and each[1] != "n"} == {
        ("a/sure", "value"),
        ("a/b.csv", "rtt"),
    }


def test_killed_applications_and_runs_warnings_are_shown(skein):
    (skein.folder / "quick.csv").write_text("time_s,delay_ms\n0,2\n")
    ends = [endpoint("london", trace="quick.csv"), endpoint("new-york")]
    command = "trap '' INT; ping -c 3 -i 0.1 new-york; sleep 60"
    said = sweep(skein, with_command(skein, command, endpoints=ends, grace="100 ms"), "1").stderr
    assert "a was killed" in table(skein, "sweep")[0]["reasons"]
    for text in said, (skein.folder / "study/sweep.html").read_text():
        assert "a was killed" in text and "slower than a trace" in text


def test_a_sweep_outlasts_a_new_install(skein):
    installed, fresh = (shutil.copy(program.PROGRAM, skein.folder / name) for name in ("skein", "fresh"))
    file = with_command(skein, "true")
    options = ("--seeds", "1-3", "--jobs", 1, "--out", "s", "--ignore", "fresh", "--ignore", "skein")
    running = skein.spawn([installed, "sweep", file, *options], "sweep")
    wait_until(lambda: "runs to do" in running.stderr, "the sweep to start")
    os.replace(fresh, installed)
    running.wait(FINISHED)


def test_a_run_that_a_shutdown_ends_is_done_again(skein, local_cluster):
    cluster = local_cluster(1)
    file = skein.write(scenario(duration="4 s"))
    running = skein.start("sweep", file, "--out", "study", *cluster.options)
    skein.wait_for_run_time(running, 0.1, *cluster.options)
    with ending([host := cluster.pid("h0")]):
        os.kill(host, signal.SIGTERM)
    cluster.up()
    running.wait(FINISHED)
    assert "will try again" in running.stderr and table(skein, "sweep")[0]["verdict"] in ("valid", "late")


@pytest.mark.parametrize("command", [("event", "node=london", "loss=1%"), ("exec", "london", "--", "true")])
def test_a_run_that_was_changed_by_hand_does_not_count(skein, command):
    file = skein.write(scenario(duration="8 s"))
    started = skein.start("sweep", file, "--out", "study")
    wait_until(lambda: skein(*command, expect=None).status == 0, "a change")
    started.wait(INCOMPLETE)
    (row,) = table(skein, "sweep")
    assert row["counts"] == "0" and f"`skein {command[0]}` changed" in row["reasons"]
    (stored,) = skein.folder.glob("study/runs/**/scenario.toml")
    assert ("[[changes]]" in stored.read_text()) == (command[0] == "event")
    assert "1 of 1 runs to do" in skein("sweep", file, "--out", "study", expect=FINISHED).stderr


def test_a_run_that_failed_with_other_files_is_done_again(skein):
    file = with_command(skein, "sh probe.sh")
    (skein.folder / "probe.sh").write_text("exit 3")
    assert "exited with status 3" in sweep(skein, file, 1, expect=None).stderr
    assert "0 of 1 runs to do" in sweep(skein, file, 1, expect=None).stderr
    (skein.folder / "probe.sh").write_text("true")
    assert "1 of 1 runs to do" in sweep(skein, file, 1).stderr


def test_no_two_values_of_a_setting_share_a_run(skein):
    file = skein.write(scenario(duration="100 ms"))
    skein("sweep", file, "--offline", "--out", "study", "--vary", "isl.queue=20 ms,20 ms or 1 packet")
    assert len({row["run"] for row in table(skein, "sweep")}) == 2


def test_arms_keep_the_scenarios_order(skein):
    arms = [{"name": name, "set": {"grace": f"{at} ms"}} for at, name in enumerate(["old", "other", "new"])]
    file = skein.write(scenario(duration="100 ms", arms=arms))
    skein("sweep", file, "--offline", "--out", "study", "--arm", "new", "--arm", "old")
    assert [row["arm"] for row in table(skein, "sweep")] == ["old", "new"]


def test_the_manual_gives_a_pairs_subject_as_the_tables_do(skein):
    checks = [{"subject": "london -> new-york", "measure": "packets lost", "max": 0}]
    file = skein.write(scenario(duration="100 ms", checks=checks))
    skein("sweep", file, "--offline", "--out", "study", expect=None)
    subject = table(skein, "sweep-checks")[0]["subject"].replace("london", "FROM").replace("new-york", "TO")
    assert f"| `{subject}`" in (REPOSITORY / "docs/sweep.md").read_text()
