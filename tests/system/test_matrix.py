"""Demand matrices, and demands.csv."""

import csv
import os
import runpy
import shlex
import signal
from types import SimpleNamespace

import pytest
from support.cluster import LocalCluster
from support.program import BAD_INPUT, DEGRADED, REPOSITORY
from support.scenario import scenario
from test_python_package import package  # noqa: F401

leocraft, optimum = (
    SimpleNamespace(**runpy.run_path(str(REPOSITORY / f"bench/validation/{name}.py")))
    for name in ("leocraft", "matrix_optimum")
)

MATRIX = """\ufeffSource,Destination,Rate (Mbit/s),Start (s),Stop (s)\r
Tokyo,"London, United Kingdom",60,,\r
west,east,5,0,1\r
west,east,15,1,\r
europe,New York,3,,\r
gateway,Europe,3,,\r
Paris,Paris,0,,\r
Paris,west,1,5,6\r
McMurdo Station,east,1,,\r
"""
FATES = ["offered", "delivered", "queue_full", "no_link"]


def with_matrix(skein, **settings):
    (skein.folder / "tm.csv").write_text(MATRIX, encoding="utf-8")
    return scenario(
        **{
            "duration": "2 s",
            "endpoints": [],
            "gateways": [{"name": "west", "lat": 39, "lon": -77}, {"name": "east", "lat": 50, "lon": 9}],
            "terminals": [{"name": "europe", "count": 200, "lat": 47, "lon": 10, "radius": "500 km"}],
            "traffic": [{"matrix": "tm.csv"}, {"from": "europe", "to": "gateway", "rate": "10 Mbit/s"}],
            **settings,
        }
    )


def read(path):
    return list(csv.DictReader(path.read_text().splitlines()))


def demands(result):
    return read(result.folder / "demands.csv")


def test_each_demand_and_each_entry_has_a_row_and_they_add_up(skein):
    result = skein.run(with_matrix(skein), "--offline")
    rows, totals = demands(result), result.summary["synthetic"]
    listed = [("0", *row[:2]) for row in csv.reader(MATRIX.splitlines()[1:])] + [("1", "europe", "gateway")]
    assert [(row["entry"], row["from"], row["to"]) for row in rows] == listed
    assert [sum(int(row[fate]) for row in rows) for fate in FATES] == [totals[fate] for fate in FATES]
    delay_ns = sum(int(row["delivered"]) * int(row["mean_delay_ns"] or 0) for row in rows)
    assert delay_ns / totals["delivered"] == pytest.approx(totals["mean_delay_ns"], abs=2)

    tokyo, early, late, *_, idle, never, polar, _ = rows
    assert int(tokyo["delivered_bps"]) == pytest.approx(50e6, rel=0.03)  # Its terminal's uplink.
    assert int(tokyo["distance_m"]) == pytest.approx(9_560_000, rel=0.002)
    assert [int(row["offered_bps"]) for row in (early, late)] == pytest.approx([5e6, 15e6], rel=0.15)
    assert (idle["offered"], never["offered"], never["offered_bps"]) == ("0", "0", "")
    assert polar["no_link"] == polar["offered"] != "0" and polar["stretch"] == ""
    manual = (REPOSITORY / "docs/matrices.md").read_text()
    assert [column for column in tokyo if f"`{column}`" not in manual] == []


@pytest.mark.parametrize(
    "options", [("--hosts", 3), ("--set", "background.lead=200ms", "--unchecked")], ids=["hosts", "lead"]
)
def test_the_table_is_the_same_however_it_is_run(skein, options):
    settings = with_matrix(skein, host_timeout="60 s")
    assert demands(skein.run(settings, "--offline", *options)) == demands(skein.run(settings, "--offline"))


def test_a_scaled_result_runs_again_without_its_matrix(skein):
    result = skein.run(with_matrix(skein), "--offline", "--scale", 0.5)
    (skein.folder / "tm.csv").unlink()
    assert demands(result)[0]["rate_bps"] == "30000000"
    assert demands(skein.run(result.folder / "scenario.toml", "--offline")) == demands(result)


@pytest.mark.parametrize("background", [{"sample": 0.2}, {"slack": "20 ms"}], ids=["sample", "slack"])
def test_a_sample_or_slack_runs_the_matrix_and_its_check_gives_the_demands_figures(skein, background):
    settings = with_matrix(skein, host_timeout="60 s", terminal={"queue": "1 s", "up_rate": "100 Mbit/s"})
    whole = skein.run(settings, "--offline")
    result = skein.run(settings | {"background": background}, "--offline", "--unchecked", "--hosts", 2)
    assert result.summary["synthetic"]["offered"] == pytest.approx(
        background.get("sample", 1) * whole.summary["synthetic"]["offered"], rel=0.05
    )
    assert not (result.folder / "demands.csv").exists()
    skein("replay", result.folder, "--exact")
    assert demands(result) == demands(whole)


def test_without_a_matrix_it_is_recorded_only_if_asked_for_and_changes_no_answer(skein):
    settings = with_matrix(skein, traffic=[{"from": "europe", "to": "gateway", "rate": "10 Mbit/s"}])
    plain, asked = (
        skein.run(settings, "--offline", *more) for more in ((), ("--set", "record.demands=true"))
    )
    assert not (plain.folder / "demands.csv").exists()
    assert plain.summary["synthetic"] == asked.summary["synthetic"]
    assert [int(row["delivered"]) for row in demands(asked)] == [plain.summary["synthetic"]["delivered"]]


def test_rates_are_over_the_time_until_a_stop(skein):
    run = skein.start_run(with_matrix(skein, duration="600 s"))
    skein.wait_for_run_time(run, 1)
    skein("stop", expect=None)
    tokyo = demands(run.result())[0]
    assert int(tokyo["stop_ns"]) < 500e9 and int(tokyo["offered_bps"]) == pytest.approx(60e6, rel=0.05)


def test_a_run_that_lost_a_host_has_no_figures_for_its_demands(skein):
    cluster = LocalCluster(skein, 3)
    run = skein.start_run(with_matrix(skein, duration="600 s"), *cluster.options)
    skein.wait_for_run_time(run, 0.5, *cluster.options)
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    skein("stop", *cluster.options, expect=None)
    result = run.result(DEGRADED)
    assert demands(result) == [] and any(
        "demands.csv has no rows" in each for each in result.summary["warnings"]
    )


def test_a_sweep_compares_demands_and_checks_them(skein, package):  # noqa: F811
    def sweep(subject):
        checks = [{"subject": subject, "measure": "throughput", "max": "20 Mbit/s"}]
        file = skein.write(with_matrix(skein, checks=checks))
        return package.sweep(file, "study", vary={"traffic.0.rate_scale": [0.5, 1]}, offline=True)

    study = sweep("traffic.0: west -> east at 1 s")
    assert study.exit_status == 0
    values = study.table("values")
    for row, result in study.results():
        own = (
            values[values["traffic.0.rate_scale"] == row["traffic.0.rate_scale"]]
            .set_index(["subject", "measure"])
            .value
        )
        table = result.table("demands")
        late, matrix = table.iloc[2], table[table.entry == 0]
        assert own["traffic.0: west → east at 1 s", "delay p99"] == pytest.approx(
            late.p99_delay_ns / 1e6, rel=1e-4
        )
        assert own["traffic.0: west → east at 1 s", "stretch"] == pytest.approx(late.stretch, rel=1e-4)
        assert own["traffic.0", "throughput"] == pytest.approx(matrix.delivered.sum() * 9600 / 2e6, rel=1e-4)
        lost = 100 * (1 - matrix.delivered.sum() / matrix.offered.sum())
        assert own["traffic.0", "packets lost"] == pytest.approx(lost, rel=1e-4)
        assert own["traffic.1", "mean delay"] == pytest.approx(table.mean_delay_ns.iloc[-1] / 1e6, rel=1e-4)
    with pytest.raises(package.BadInput, match="largest demands"):
        sweep("traffic.0: east -> west")


def test_a_sweep_measures_the_demands_that_send_within_the_run(skein):
    checks = [{"subject": "traffic.0: west -> east", "measure": "delay p99", "max": "1 s"}]
    file = skein.write(with_matrix(skein, checks=checks))
    later = "".join(f"west,east,9,{at},{at + 1}\n" for at in range(30, 50))
    (skein.folder / "tm.csv").write_text("from,to,rate_mbps,start_s,stop_s\nwest,east,1,0,30\n" + later)
    skein("sweep", file, "--offline", "--out", "study")
    [table] = skein.folder.glob("study/runs/*/demands.csv")
    assert {(row["start_ns"], row["stop_ns"]) for row in read(table)[1:21]} == {("2000000000",) * 2}


def test_a_check_on_a_matrixs_own_p99_is_refused(skein):
    checks = [{"subject": "traffic.0", "measure": "delay p99", "max": "1 s"}]
    assert (
        "name one" in skein("check", skein.write(with_matrix(skein, checks=checks)), expect=BAD_INPUT).stderr
    )


def test_check_names_the_line_of_a_mistake(skein):
    file = skein.write(with_matrix(skein))
    assert "Tokyo" in skein("check", file).output
    (skein.folder / "tm.csv").write_text(MATRIX.replace("New York", "New Yrok"), encoding="utf-8")
    assert "tm.csv:5:" in skein("check", file, expect=BAD_INPUT).stderr


@pytest.mark.parametrize("inclination, elevation", [(53, 26), (53, 41), (80, 25)])
def test_stretch_is_what_leocraft_publishes(skein, inclination, elevation):
    [design] = [one for one in leocraft.designs() if (one["S0_i"], one["S0_e"]) == (inclination, elevation)]
    result = skein.run(leocraft.write_scenario(skein.folder, design), "--offline")
    published = {kind: design[f"{kind}_sth"] for kind in leocraft.CLASSES}
    assert leocraft.medians(result.folder) == pytest.approx(published, rel=0.005)


@pytest.mark.parametrize("mbps, balance, share", [(10, False, 0.99), (400, False, 0.4), (400, True, 0.5)])
def test_no_more_is_delivered_than_a_linear_program_allows(skein, mbps, balance, share):
    result = skein.run(optimum.write_scenario(skein.folder, mbps, balance, seconds=3), "--offline")
    most = optimum.optimum_mbps(result.folder)
    assert share * most < optimum.delivered_mbps(result.folder) <= most * (1 + 1e-6)


def test_the_recipe_shows_what_balancing_gains(skein):
    [line] = [
        line
        for line in (REPOSITORY / "docs/recipes.md").read_text().splitlines()
        if "examples/matrix/cities.toml --" in line
    ]
    command = shlex.split(line.replace("examples/", f"{REPOSITORY}/examples/"))[1:]
    skein(*command, "--set", "duration=2s")
    rows = read(skein.folder / "out/matrix/sweep-values.csv")
    lost = {
        row["routing.balance"]: float(row["value"])
        for row in rows
        if (row["subject"], row["measure"], row["traffic.0.rate_scale"]) == ("traffic.0", "packets lost", "2")
    }
    assert lost["true"] < 0.7 * lost["false"]
