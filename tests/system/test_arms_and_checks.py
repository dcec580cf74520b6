"""Named arms, checks and `run --json`."""

import csv
import signal

import pytest
from support.offline import world
from support.program import APP_FAILED, BAD_INPUT, LATE, VALID
from support.scenario import background_load, scenario, to_toml
from support.waiting import wait_until

CHECK_FAILED = 8
LOST = {"subject": "whole run", "measure": "synthetic packets lost"}
ARMS = """
[[arms]]
name = "plain"

[[arms]]
name = "=lossy, <b>"
set = { terminal.loss = "${loss} %", "endpoints.london.lat" = 50.1, variables.loss = 20 }

[[arms]]
name = "slow"
set.terminal.access_delay = "10 ms"
set.events = [{ at = "100 ms", node = "london", down = true }]

[[arms.checks]]
subject = "whole run"
measure = "synthetic packets' mean delay"
of = "difference"
min = "0.019 s"
"""


def study(skein, arms=ARMS, **settings):
    keys = scenario(duration="300 ms", variables={"loss": 1}, **background_load(5000, 100), **settings)
    (skein.folder / "study.toml").write_text(to_toml(keys) + arms)
    return "study.toml"


def sweep(skein, file, *options, expect=VALID):
    return skein("sweep", file, "--offline", "--seeds", "1-2", "--out", "study", *options, expect=expect)


def table(skein, name):
    with (skein.folder / f"study/{name}.csv").open() as file:
        return list(csv.DictReader(file))


def test_arms_are_paired_by_seed_and_judged_again_without_a_run(skein):
    assert "1 of 1 checks passed" in sweep(skein, study(skein)).stdout
    runs = table(skein, "sweep")
    names = ["plain", "'=lossy, <b>", "slow"]
    assert [(row["seed"], row["arm"]) for row in runs] == [(seed, arm) for seed in "12" for arm in names]
    assert len({(row["seed"], row["synthetic_offered"]) for row in runs}) == 2
    lost = {row["arm"]: row for row in table(skein, "sweep-means") if row["measure"] == LOST["measure"]}
    assert lost[names[1]]["pairs"] == "2" and 30 < float(lost[names[1]]["difference"]) < 42

    alone = skein("run", "study.toml", "--offline", "--arm", "slow", "--hosts", 2, "--json").json()
    assert alone["synthetic"]["digest"] == runs[2]["synthetic_digest"] != runs[0]["synthetic_digest"]

    file = study(skein, checks=[{**LOST, "max": "25 %"}, {**LOST, "of": "mean", "max": "50 %"}])
    again = sweep(skein, file, expect=CHECK_FAILED)
    assert table(skein, "sweep") == runs and "8 of 10 checks passed" in again.stdout
    failed = [row for row in table(skein, "sweep-checks") if row["passed"] == "0"]
    assert [(row["seed"], row["arm"], row["failure"]) for row in failed] == [
        (seed, names[1], "over 25 %") for seed in "12"
    ]
    page = (skein.folder / "study/sweep.html").read_text()
    assert "6 of 6 runs count" in page and "8 of 10" in page and "lossy, <b>" not in page

    sweep(skein, file, "--arm", "plain", "--arm", "slow", "--vary", "name=test")
    assert [row["run"] for row in table(skein, "sweep")] == [
        row["run"] for row in runs if row["arm"] != names[1]
    ]
    unjudged = sweep(skein, file, "--arm", "slow", expect=CHECK_FAILED)
    assert "difference is not judged" in unjudged.stderr and "has no earlier arm" in unjudged.stdout


def test_a_run_is_held_to_its_checks(skein):
    (skein.folder / "packets.csv").write_text("sent_ns,from,to,bytes\n" + "5000000,a,v,1250\n" * 8)
    user = {"up_rate": "10 Mbit/s", "queue": "3 packets"}

    def run(limit, *options, expect):
        checks = [
            {"subject": "a->v", "measure": "packets lost", "max": limit},
            {"subject": "a → v", "measure": "volume delivered", "of": "mean", "max": "5 kB"},
        ]
        file = skein.write(world(user, checks=checks, tolerance={"error": "5 ms"}))
        return skein("run", file, "--offline", "--packets", "packets.csv", *options, expect=expect)

    assert "check failed: a → v: packets lost is 50 %, over 49 %" in run("49%", expect=CHECK_FAILED).stdout
    said = run("50 %", "--json", "--out", "result", expect=VALID).json()
    assert [(check["value"], check["passed"]) for check in said["checks"]] == [(50, True), (0.005, True)]
    assert (said["verdict"], said["saved"], said["exit_status"]) == ("valid", True, 0)
    assert said["folder"] == str(skein.folder / "result")
    assert said["tolerance"]["within"] and said["tolerance"]["packets"] == 4
    skein("replay", "result")
    # The result's scenario has the checks too, and with no packets there is no loss to hold to them.
    assert "has no number" in skein("run", "result/scenario.toml", "--offline", expect=CHECK_FAILED).stdout


def test_check_refuses_an_arm_whose_traffic_a_run_refuses(skein):
    file = study(skein, 'arms = [{ name = "a" }, { name = "b", set = { traffic.0.rate = "50 Tbit/s" } }]')
    options = "--offline", "--set", "terminals.0.count=2"
    refusal = skein("run", file, "--arm", "b", *options, expect=BAD_INPUT).stderr
    assert refusal.split(": ")[-1] in skein("check", file, *options, expect=BAD_INPUT).stderr


def test_an_empty_name_does_not_skip_the_arms_and_their_checks(skein):
    assert "--arm" in sweep(skein, study(skein), "--arm", "", expect=BAD_INPUT).stderr


def test_a_pair_that_sent_nothing_passes_no_check(skein):
    subjects = ("london -> new-york", "london -> london", "all pairs")
    checks = [{"subject": each, "measure": "throughput", "max": "1 Mbit/s"} for each in subjects]
    file = skein.write(scenario(duration="100 ms", checks=checks))
    said = skein("run", file, "--offline", "--json", expect=CHECK_FAILED).json()
    assert [(check["value"], check["passed"]) for check in said["checks"]] == [(None, False)] * 3


@pytest.mark.parametrize(
    "then", ["exit 1", """echo '{"error": "refused"}' > $SKEIN_OUT/log.json""", "touch ready; sleep 9999"]
)
def test_a_single_run_that_would_not_count_passes_no_check(skein, then):
    apps = [{"name": "call", "on": "london", "command": f"echo freezes 0 > $SKEIN_OUT/score; {then}"}]
    checks = [{"subject": "call/score", "measure": "freezes", "max": 3}]
    run = skein.start_run(scenario(duration="1 h", apps=apps, checks=checks, end_with="call"))
    if "ready" in then:
        wait_until((skein.folder / "ready").exists, "the score")
        run.signal(signal.SIGTERM)
    run.result((APP_FAILED if "exit" in then else CHECK_FAILED, LATE))
    assert "check failed: call/score: freezes is 0, but the run does not count" in run.stdout


@pytest.mark.parametrize(
    "text, cause",
    [
        ('arms = [{ name = "a" }, { name = "a" }]', "arm"),
        ('arms = [{ name = "a", set = { seed = 2 } }]', "paired by seed"),
        ('arms = [{ name = "a" }, { name = "b", set = { handover.polcy = "sticky" } }]', 'arm "b"'),
        ('checks = [{ subject = "london -> newyork", measure = "throughput", min = 0 }]', '"new-york"?'),
        ('checks = [{ subject = "all pairs", measure = "packet lost", max = 0 }]', '"packets lost"?'),
        ('checks = [{ subject = "all pairs", measure = "packets lost", max = 0.01 }]', '"1 %"'),
        ('checks = [{ subject = "all pairs", measure = "mean delay", max = "1 MB" }]', '"1 ms"'),
        (
            'checks = [{ subject = "all pairs", measure = "mean delay", min = "1 s", max = "9 ms" }]',
            "over max",
        ),
        ('checks = [{ subject = "all pairs", measure = "mean delay" }]', "needs a limit"),
        ('checks = [{ subject = "call/stats.json", measure = "x", max = 1 }]', "no application"),
        ('checks = [{ subject = "traffic.0", measure = "loss", max = 0 }]', "is no subject"),
        ('checks = [{ subject = "call/a->b", measure = "x", max = 1 }]', "no application"),
        ('arms = [{ name = "a", set.checks = [], checks = [{ subject = "x" }] }]', "would replace these"),
        ('tolerance = { share = "1 %" }', "tolerance.error"),
    ],
)
def test_a_mistake_is_refused_before_any_run(skein, text, cause):
    file = study(skein, text)
    assert cause in sweep(skein, file, expect=BAD_INPUT).stderr
    assert cause in skein("check", file, expect=BAD_INPUT).stderr
    assert not (skein.folder / "study").exists()


def test_an_arm_keeps_any_text_within_a_list(skein):
    apps = [{"on": "a", "command": "echo '''a\nb'''"}]
    skein("check", skein.write(world(arms=[{"name": "one", "set": {"apps": apps}}])))
