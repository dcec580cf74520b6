"""A sweep's tolerance, and its attempts."""

import csv
import json

import pytest
from support.program import APP_FAILED, LATE, VALID
from support.scenario import background_load, scenario

HOPELESS = {"subject": "all pairs", "measure": "throughput", "min": "1 Mbit/s"}


def sweep(skein, file, *options, expect=VALID):
    return skein("sweep", file, "--out", "study", *options, expect=expect)


def table(skein, name):
    with (skein.folder / f"study/{name}.csv").open() as file:
        return list(csv.DictReader(file))


def make_late(skein, errors_ms=(), reason="3% of real packets (3 of 100) were over 1 ms late"):
    """Turns the first run's result into one that a stall has left, which no test could time."""
    folder = skein.folder / "study" / table(skein, "sweep")[0]["folder"]
    summary = json.loads((folder / "summary.json").read_text())
    (folder / "summary.json").write_text(json.dumps({**summary, "verdict": "late", "reasons": [reason]}))
    with (folder / "packets.csv").open("r+") as file:
        writer = csv.DictWriter(file, file.readline().strip().split(","))
        for second, error in enumerate(errors_ms):
            ends = {"from": "london", "to": "new-york"}
            due = second * 10**9
            writer.writerow({**ends, "sent_ns": due, "due_ns": due, "released_ns": due + error * 10**6})


def test_a_late_run_counts_within_the_tolerance_and_keeps_its_verdict(skein):
    file = skein.write(scenario(duration="200 ms", **background_load(1000, 50)))
    offline = ("--offline", "--seeds", "1-2")
    sweep(skein, file, *offline)
    ids = [row["run"] for row in table(skein, "sweep")]
    make_late(skein, [0] * 97 + [3, 5, 9])
    assert "--until-counted" in sweep(skein, file, *offline, expect=LATE).stderr

    tolerant = (*offline, "--set", "tolerance.share=1%")
    sweep(skein, file, *tolerant, "--set", "tolerance.error=4ms", expect=LATE)
    assert "2% of real packets exceeded it" in table(skein, "sweep")[0]["reasons"]
    sweep(skein, file, *tolerant, "--set", "tolerance.error=5ms", "--strict", expect=LATE)
    sweep(skein, file, *tolerant, "--set", "tolerance.error=5ms", "--until-counted", 3)
    runs = [(row["run"], row["verdict"], row["counts"]) for row in table(skein, "sweep")]
    assert runs == [(ids[0], "late", "1"), (ids[1], "valid", "1")]
    assert {row["runs"] for row in table(skein, "sweep-means") if row["subject"] == "whole run"} == {"2"}
    first = table(skein, "sweep-attempts")[0]
    assert [first[key] for key in ("packets", "packets_over", "error_max_ns")] == ["100", "1", "9000000"]
    page = (skein.folder / "study/sweep.html").read_text()
    assert all(text in page for text in ("2 of 2 runs count", "of 1% over 5 ms: 1", "1 of 100", "9.00 ms"))


@pytest.mark.parametrize(
    "lateness, cause",
    [({"errors_ms": [0] * 199 + [9000]}, "of the time"), ({"reason": "it rained"}, "since it rained")],
)
def test_few_late_packets_are_not_enough(skein, lateness, cause):
    file = skein.write(scenario(duration="100 ms", tolerance={"error": "5 ms", "share": "1 %"}))
    sweep(skein, file, "--offline")
    make_late(skein, **lateness)
    sweep(skein, file, "--offline", expect=LATE)
    assert cause in table(skein, "sweep")[0]["reasons"]


@pytest.mark.parametrize("is_late", [False, True])
def test_a_brief_stall_with_no_packet_in_flight_is_held_against_the_tolerance(skein, is_late):
    file = skein.write(scenario(duration="1 s", tolerance={"error": "5 ms", "share": "1 %"}))
    sweep(skein, file, "--offline")
    if is_late:
        make_late(skein)
    with (skein.folder / "study" / table(skein, "sweep")[0]["folder"] / "stalls.csv").open("a") as stalls:
        stalls.write("100000000,h0,305000000,2\n")
    sweep(skein, file, "--offline", expect=LATE)
    assert "stalled beyond it for 30% of the time" in table(skein, "sweep")[0]["reasons"]
    sweep(skein, file, "--offline", "--set", "tolerance.error=300ms")


def test_no_check_passes_that_rests_on_a_run_that_does_not_count(skein):
    lost = {"subject": "whole run", "measure": "synthetic packets lost", "max": "100 %"}
    checks = [{**lost, "of": of} for of in ("run", "mean", "difference")]
    file = skein.write(scenario(duration="100 ms", checks=checks, **background_load(1000, 50)))
    options = ("--offline", "--seeds", "1-2", "--vary", "terminal.loss=0%,1%")
    assert "7 of 7 checks passed" in sweep(skein, file, *options).stdout
    make_late(skein)
    assert "4 of 7 checks passed" in sweep(skein, file, *options, expect=LATE).stdout
    assert [row["failure"] for row in table(skein, "sweep-checks") if row["passed"] == "0"] == [
        "but the run does not count (late)",
        "but it leaves out seed 1 (late)",
        "but it leaves out the first arm's seed 1 (late)",
    ]


def test_every_attempt_is_kept_and_counts_toward_the_limit(skein):
    # It never starts, so no run counts, whatever its verdict.
    apps = [{"on": "london", "command": "true", "start": "1 h", "status_counts": True}]
    file = skein.write(scenario(duration="100 ms", apps=apps))

    def attempts(*options):
        sweep(skein, file, *options, expect=(APP_FAILED, LATE))
        return table(skein, "sweep-attempts")

    assert len(attempts()) == 1
    three = attempts("--until-counted", 3)
    assert [(row["attempt"], row["counts"]) for row in three] == [("1", "0"), ("2", "0"), ("3", "0")]
    assert attempts("--until-counted", 3) == attempts() == three
    four = attempts("--until-counted", 1, "--redo")
    assert len({row["run"] for row in four}) == 4 and four[-1]["run"] == table(skein, "sweep")[0]["run"]
    for row in four:
        summary = json.loads((skein.folder / "study" / row["folder"] / "summary.json").read_text())
        assert (summary["run"], summary["verdict"]) == (row["run"], row["verdict"])
        assert f'{row["folder"]}/report.html' in (skein.folder / "study/sweep.html").read_text()


def test_a_run_is_not_tried_again_once_it_counts(skein):
    file = skein.write(scenario(duration="100 ms", checks=[HOPELESS]))
    sweep(skein, file, "--offline", "--until-counted", 5, expect=8)
    assert [row["counts"] for row in table(skein, "sweep-attempts")] == ["1"]
