"""A sweep's tolerance, and its attempts."""

import csv
import json

from support.program import APP_FAILED, LATE, VALID
from support.scenario import background_load, scenario

HOPELESS = {"subject": "all pairs", "measure": "throughput", "min": "1 Mbit/s"}


def sweep(skein, file, *options, expect=VALID):
    return skein("sweep", file, "--out", "study", *options, expect=expect)


def table(skein, name):
    with (skein.folder / f"study/{name}.csv").open() as file:
        return list(csv.DictReader(file))


def make_late(skein, errors_ms=()):
    """Turns the first run's result into one that a stall has left, which no test could time."""
    folder = skein.folder / "study" / table(skein, "sweep")[0]["folder"]
    summary = json.loads((folder / "summary.json").read_text())
    (folder / "summary.json").write_text(json.dumps({**summary, "verdict": "late", "reasons": ["a stall"]}))
    with (folder / "packets.csv").open("r+") as file:
        writer = csv.DictWriter(file, file.readline().strip().split(","))
        for error in errors_ms:
            ends = {"from": "london", "to": "new-york"}
            writer.writerow({**ends, "sent_ns": 0, "due_ns": 1, "released_ns": 1 + error * 10**6})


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
