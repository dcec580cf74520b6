"""Stores that earlier releases wrote open whole, with the verdicts that they were saved with."""

import csv
import json
import re
import shutil
import subprocess

import pytest
from promises.result import Result
from support.program import BAD_INPUT, FINISHED, REPOSITORY

OLD = REPOSITORY / "tests/data/store-0.1.0"
REMOVED = "20270105-110519-f85855"
# Each run's verdict, and its revisions with the saved one first.
SAVED = {
    "20270105-110520-a79d7b": ("late", ["4ea755f6438e"]),
    "20270105-110523-ac9d3d": ("degraded", ["5639751ba420", "5860f3370b1d"]),
    "20270105-110529-d7db09": ("incomplete", ["9c180f6e73d6"]),
}


def assert_keeps(new, old):
    """Later releases may add keys and columns, and no more."""
    if isinstance(old, dict):
        for key, value in old.items():
            assert_keeps(new[key], value)
    elif isinstance(old, list):
        for pair in zip(new, old, strict=True):
            assert_keeps(*pair)
    else:
        assert new == old


def rows_of(folder, table="packets.csv"):
    return list(csv.DictReader((folder / table).read_text().splitlines()))


@pytest.mark.parametrize("hosts", [0, 3], ids=["local", "cluster"])
def test_it_opens_whole(skein, local_cluster, hosts):
    cluster = local_cluster(hosts) if hosts else None
    where = cluster.options if cluster else ()
    store = cluster.folder / "h1/store" if cluster else skein.folder / "data/skein/store"
    shutil.copytree(OLD / "runs", store / "runs", dirs_exist_ok=True)

    for run, (verdict, revisions) in SAVED.items():
        out = skein.folder / run
        assert (
            f"saved: run {run}, revision {revisions[0]}" in skein("fetch", run, "--out", out, *where).stdout
        )
        assert Result(out).summary["verdict"] == verdict
        if (told := OLD / "told" / run).exists():
            assert_keeps(Result(out).summary, json.loads((told / "summary.json").read_text()))
            assert_keeps(rows_of(out), rows_of(told))

    listed = skein("runs", "--json", *where).json()
    assert {row["run"]: (row["verdict"], row["revisions"]) for row in listed} == SAVED
    assert {row["state"] for row in listed} == {"saved"}
    skein("fetch", REMOVED, "--out", "removed", *where, expect=BAD_INPUT)


def assert_keeps_every_file(result, told, at_least):
    names = [path.relative_to(told) for path in told.rglob("*") if path.is_file()]
    assert len(names) >= at_least
    for name in names:
        if name.suffix == ".csv":
            assert_keeps(rows_of(result, name), rows_of(told, name))
        elif name.suffix == ".json":
            assert_keeps(*(json.loads((folder / name).read_text()) for folder in (result, told)))
        elif name.name == ".skein.sums":  # The report holds this release's scripts.
            ours, theirs = (
                re.sub(rb"\w+ +report.html", b"", (folder / name).read_bytes()) for folder in (result, told)
            )
            assert ours == theirs
        else:
            assert (result / name).read_bytes() == (told / name).read_bytes(), name


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_every_file_has_the_values_that_it_had(skein, release):
    stored = REPOSITORY / f"tests/data/store-{release}"
    shutil.copytree(stored / "runs", skein.folder / "data/skein/store/runs")
    skein("fetch", "last", "--out", "result")
    assert_keeps_every_file(skein.folder / "result", stored / "told", at_least=17)


def unpack(skein, name):
    archive = REPOSITORY / f"tests/data/{name}.tar.gz"
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", archive], cwd=skein.folder, check=True)


@pytest.mark.parametrize("hosts", [0, 3], ids=["local", "cluster"])
def test_a_store_of_0_5_0_opens_whole(skein, local_cluster, hosts):
    unpack(skein, "store-0.5.0")
    cluster = local_cluster(hosts) if hosts else None
    where = cluster.options if cluster else ()
    if cluster:
        cluster.down()
        shutil.rmtree(cluster.folder / "h1/store")
        shutil.copytree(skein.folder / "store", cluster.folder / "h1/store")
        cluster.up()
    else:
        shutil.copytree(skein.folder / "store", skein.folder / "data/skein/store")

    listed = json.loads((skein.folder / "runs.json").read_text())
    for row in listed:
        for revision in row["revisions"]:
            skein("fetch", row["run"], "--revision", revision, "--out", revision, *where)
            assert_keeps_every_file(skein.folder / revision, skein.folder / "told" / revision, at_least=25)
    assert_keeps(skein("runs", "--json", *where).json(), [{**row, "copies": hosts or 1} for row in listed])
    (removed,) = (skein.folder / "store/removed").iterdir()
    skein("rm", removed.name, *where)  # Without its tombstone it would be an unknown run.


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.3.1"])
def test_partitioned_runs_have_the_values_that_they_had(skein, release):
    unpack(skein, f"partitions-{release}")
    shutil.copytree(skein.folder / "runs", skein.folder / "data/skein/store/runs")
    runs = sorted((skein.folder / "told").iterdir())
    assert len(runs) == 4
    for told in runs:
        skein("fetch", told.name, "--out", told.name)
        assert_keeps_every_file(skein.folder / told.name, told, at_least=10)


def test_a_run_that_was_saved_with_a_proof_opens_whole(skein):
    proved = REPOSITORY / "tests/data/proof-0.2.0"
    shutil.copytree(proved / "runs", skein.folder / "data/skein/store/runs")
    skein("fetch", "last", "--out", "result")
    result = Result(skein.folder / "result")
    assert result.summary["proof"] == "replayed" and any(row["off_ns"] for row in result.packets)
    assert_keeps(result.summary, json.loads((proved / "told/summary.json").read_text()))
    assert_keeps(rows_of(result.folder), rows_of(proved / "told"))


def test_a_run_with_slack_keeps_the_verdict_that_it_had_before_displaced_packets_were_counted(skein):
    unpack(skein, "slack-format-9")
    shutil.copytree(skein.folder / "runs", skein.folder / "data/skein/store/runs")
    skein("fetch", "last", "--out", "result")
    assert_keeps_every_file(skein.folder / "result", skein.folder / "told", at_least=10)
    assert Result(skein.folder / "result").summary["verdict"] == "valid"


def test_a_sample_of_format_11_opens_whole_and_replays_with_no_flow_run_whole(skein):
    unpack(skein, "sample-format-11")
    shutil.copytree(skein.folder / "runs", skein.folder / "data/skein/store/runs")
    skein("fetch", "last", "--out", "result")
    assert_keeps_every_file(skein.folder / "result", skein.folder / "told", at_least=10)
    assert skein("replay", "result", "--json").json()["identical"]


def test_a_loose_run_opens_whole_and_its_scenario_runs_in_exact_order(skein):
    unpack(skein, "loose-0.5.1")
    shutil.copytree(skein.folder / "runs", skein.folder / "data/skein/store/runs")
    skein("fetch", "last", "--out", "result")
    assert_keeps_every_file(skein.folder / "result", skein.folder / "told", at_least=17)
    [slipped] = [row for row in Result(skein.folder / "result").packets if row["slip_ns"]]
    assert "Loose order put it back" in skein("explain", "result", slipped["id"]).stdout
    replay = skein("replay", "result", "--json", expect=None).json()
    assert_keeps(replay["real"], json.loads((skein.folder / "replay.json").read_text())["real"])
    assert (replay["sync"], replay["outcome"]) == ("loose", "differs")

    refusal = skein("run", "result/scenario.toml", "--sync", "loose", expect=BAD_INPUT).stderr
    assert "loose order is gone" in refusal and "background.lead" in refusal
    skein("run", "result/scenario.toml", "--hosts", 2, "--sync", "exact", "--out", "again", expect=FINISHED)
    again = Result(skein.folder / "again").summary
    assert (again["sync"], again["exact"]) == ("exact", True) and again["real"]["delivered"] > 0
