"""A sweep averages what it is told to, and of the rest only what needs no guess."""

import csv
import json
import tomllib

import pytest
from support.program import APP_FAILED, FINISHED, LATE
from support.scenario import scenario


def sweep_of(skein, app, *options, expect=FINISHED):
    file = skein.write(scenario(duration="2 s", apps=[{"on": "london", "name": "a", **app}]))
    return skein("sweep", file.replace(skein.folder / "s.toml"), "--out", "study", *options, expect=expect)


def values(skein):
    with (skein.folder / "study/sweep-values.csv").open(newline="") as file:
        return {row["measure"]: row["value"] for row in csv.DictReader(file) if row["subject"][:2] == "a/"}


def test_the_page_has_the_line_that_gives_a_mean_and_it_repeats_no_run(skein, browser):
    (skein.folder / "q.txt").write_text("rtt 10\nkeine Antwort\nrtt 30\n")
    (skein.folder / "q.csv").write_text("flow,<b>n\na,15\nb,30\nSumme,45\n")
    app = {"command": "cp q.txt q.csv $SKEIN_OUT; echo 7 >$SKEIN_OUT/score"}
    assert "2 numbers with no mean" in sweep_of(skein, app).stderr
    assert values(skein) == {"value": "7"}

    browser.open((skein.folder / "study/sweep.html").as_uri())
    assert "Summe" in browser.text("#unsure") and "keine Antwort" in browser.text("#unsure")
    table, text = (tomllib.loads(line.text)["measures"][0] for line in browser.all("#unsure td code"))
    app["measures"] = [table | {"skip": "Summe"}, text]
    assert "0 of 1 runs to do" in sweep_of(skein, app).stderr
    assert values(skein) == {"value": "7", "<b>n": "22.5", "rtt": "20"}


def test_a_run_whose_iperf3_could_not_connect_does_not_count(skein):
    app = {"command": "iperf3 --client 127.0.0.1 --json >$SKEIN_OUT/iperf3.json; true"}
    sweep_of(skein, app, expect=(APP_FAILED, LATE))
    (report,) = skein.folder.glob("study/runs/*/apps/a/iperf3.json")
    page = (skein.folder / "study/sweep.html").read_text()
    assert "0 of 1 runs count" in page and json.loads(report.read_text())["error"] in page

    (saved,) = skein.folder.glob("study/runs/*/summary.json")
    saved.write_text(json.dumps(json.loads(saved.read_text()) | {"verdict": "valid"}))  # It may be late.
    sweep_of(skein, app, expect=APP_FAILED)
    sweep_of(skein, app | {"measures": [{"file": "iperf3.json", "failure": ""}]}, expect=0)


@pytest.mark.parametrize(
    "command", ["iperf3 --client 127.0.0.1 --json", "curl --silent --write-out '%{json}' http://127.0.0.1:1/"]
)
def test_a_run_that_prints_its_failed_download_does_not_count(skein, command):
    sweep_of(skein, {"command": f"{command}; true"}, expect=(APP_FAILED, LATE))
    page = (skein.folder / "study/sweep.html").read_text()
    assert "0 of 1 runs count" in page and "a.out reports error" in page
