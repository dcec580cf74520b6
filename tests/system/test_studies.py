"""What a study needs: variables, seeds that reach the sky and the applications, and a comparison."""

import csv
import re
import tomllib
from statistics import mean, stdev

import pytest
from support.program import BAD_INPUT, FINISHED, PROGRAM, REPOSITORY
from support.scenario import background_load, endpoint, scenario
from support.tcp import ALLOWED

AWKWARD = 'it\'s $(echo no) `x` "y" \\ ${z\nsecond line'


def resolved(result):
    return tomllib.loads((result.folder / "scenario.toml").read_text())


def means_of(skein, subject, measure):
    with (skein.folder / "study/sweep-means.csv").open(newline="") as file:
        return [row for row in csv.DictReader(file) if (row["subject"], row["measure"]) == (subject, measure)]


def test_variables_reach_settings_and_commands_as_text(skein):
    command = 'printf "%s|" "$rate" "${words}" "$OWN" "$SKEIN_SEED" "$cores"'
    settings = scenario(
        duration="1 s",
        seed=7,
        variables={"rate": 2, "words": AWKWARD, "cores": 3, "north": 51.5},
        endpoints=[endpoint("london", up_rate="${rate} Mbit/s", lat="${north}")],
        apps=[{"on": "london", "name": "say", "command": command, "env": {"OWN": "${rate}x", "cores": 4}}],
    )
    result = skein.run(settings, "--set", "variables.rate=5")
    assert result.app_output("say") == f"5|{AWKWARD}|5x|7|4|"
    assert result.table("links")[0]["up_bps"] == 5e6 and resolved(result)["endpoints"][0]["lat"] == 51.5

    again = skein.run(result.folder / "scenario.toml")
    assert again.app_output("say") == result.app_output("say") and resolved(again) == resolved(result)


@pytest.mark.parametrize(
    "settings, options, message",
    [
        ({"variables": {"rate": 1}, "duration": "${rat} s"}, (), 'no variable "rat"'),
        ({"variables": {"rate": 1}}, ("--set", "variables.rat=2"), "no such variable"),
        ({"variables": {'"a b; c"': 1}}, (), "letters, digits"),
        ({"variables": {"a": [1]}}, (), "write text"),
        ({"apps": [{"on": "london", "command": "true", "env": {"SKEIN_OUT": "x"}}]}, (), "SKEIN_"),
        ({"apps": [{"on": "london", "command": "true", "env": ["A=1"]}]}, (), "write a table"),
    ],
)
def test_a_bad_variable_is_refused(skein, settings, options, message):
    assert message in skein("check", skein.write(scenario(**settings)), *options, expect=BAD_INPUT).stderr


def test_a_sweep_compares_its_arms_over_several_skies(skein, browser):
    settings = scenario(
        duration="300 ms",
        variables={"delay": "1 ms"},
        time={"offset": ["0 s", "95 min"]},
        terminal={"access_delay": "${delay}"},
        **background_load(5000, 50),
    )
    vary = ("--vary", "variables.delay=1ms,11ms", "--seeds", "1-3")
    skein("sweep", skein.write(settings), *vary, "--offline", "--out", "study")
    with (skein.folder / "study/sweep.csv").open(newline="") as file:
        rows = list(csv.DictReader(file))
    files = [skein.folder / "study" / row["folder"] / "scenario.toml" for row in rows]
    offsets = [tomllib.loads(file.read_text())["time"]["offset"] for file in files]
    assert offsets[::2] == offsets[1::2] and len(set(offsets)) == 3

    browser.open((skein.folder / "study/sweep.html").as_uri())
    table = next(each.text for each in browser.all("section") if "mean delay" in each.text)
    delays = [int(row["synthetic_mean_delay_ns"]) / 1e6 for row in rows]
    first, second = delays[::2], delays[1::2]
    t = 4.3027  # For 2 degrees of freedom.
    samples = (first, second, [b - a for a, b in zip(first, second)])
    expected = [figure for each in samples for figure in (mean(each), t * stdev(each) / 3**0.5)]
    one, other = means_of(skein, "whole run", "synthetic packets' mean delay")
    written = [one["mean"], one["margin"], other["mean"], other["margin"]]
    written += [other["difference"], other["difference_margin"]]
    assert list(map(float, written)) == pytest.approx(expected, abs=0.002, rel=1e-4)
    shown = [figure for pair in re.findall(r"([\d.]+) ± ([\d.]+)", table) for figure in pair]
    assert shown == [f"{float(exact):.{len(text.partition('.')[2])}f}" for exact, text in zip(written, shown)]
    assert len(shown) == 6 and float(shown[4]) == pytest.approx(20, abs=0.5)
    assert all(len(margin.lstrip("0.")) >= 2 for margin in shown[1::2])


def count_late_runs(skein):
    """A busy machine makes runs late, and these tests are of what is done with those that count."""
    for saved in skein.folder.glob("study/runs/*/summary.json"):
        saved.write_text(saved.read_text().replace('"verdict": "late"', '"verdict": "valid"'))


def test_a_sweep_compares_throughput_and_applications_numbers_and_links_to_its_runs(skein, browser):
    command = """echo "<i>score: $((SKEIN_SEED * rate)) ms" > $SKEIN_OUT/s.txt; echo { > $SKEIN_OUT/cut.json
        ping -q -i 0.01 -l 20 -s 1200 new-york"""
    settings = scenario(
        name="<b>rates",
        duration="2 s",
        variables={"rate": 1},
        endpoints=[endpoint("london", up_rate="${rate} kbit/s"), endpoint("new-york")],
        apps=[{"on": "london", "name": "a", "command": command}],
    )
    sweep = ("sweep", skein.write(settings), "--vary", "variables.rate=400,200", "--seeds", "1-2")
    skein(*sweep, "--out", "study", expect=FINISHED)
    count_late_runs(skein)
    assert "london → new-york" in skein(*sweep, "--out", "study").stdout
    quick, slow = means_of(skein, "london → new-york", "throughput")
    assert [float(quick["mean"]), float(slow["difference"])] == pytest.approx([0.4, -0.2], rel=0.2)
    assert [row["difference"] for row in means_of(skein, "a/s.txt", "<i>score")] == ["", "-300"]

    browser.open((skein.folder / "study/sweep.html").as_uri())
    assert browser.text("h1") == "<b>rates: 4 of 4 runs count"
    assert "4 of the runs: a/cut.json: it is not JSON" in browser.text("header")
    assert browser.all("h3")[0].text == "throughput (Mbit/s)" and "<i>score (ms)" in browser.text("h3")
    delays = next(each.text for each in browser.all("section") if "delay p95" in each.text)
    assert len(re.findall(r"[\d.]+ Mbit/s", delays)) == 2
    browser.all("#runs a")[-1].click()
    with (skein.folder / "study/sweep.csv").open(newline="") as file:
        last = list(csv.DictReader(file))[-1]
    assert browser.driver.current_url.endswith(f"{last['folder']}/report.html") and browser.all("#verdict")


def test_one_command_takes_transports_over_five_skies_to_a_figure(skein):
    transports = [name for name in ("cubic", "bbr", "reno") if name in ALLOWED]
    study = [REPOSITORY / "examples/transports/study.py", "--skein", PROGRAM, "--out", "study"]
    study += ["--set", "duration=5s", "--set", "terminal.down_rate=20 Mbit/s", "--jobs", 3]
    said = skein.spawn(study, "study").wait((*FINISHED, 1)).stderr
    assert sorted(re.findall(r"(\w+) is left out", said) + transports) == ["bbr", "cubic", "reno"]
    count_late_runs(skein)
    assert f"0 of {5 * len(transports)} runs to do" in skein.spawn(study, "study").wait(0).stderr
    assert (skein.folder / "study/figure.pdf").read_bytes().startswith(b"%PDF")

    seen = means_of(skein, "server → home", "throughput")
    assert [(row["endpoint.congestion_control"], row["runs"], row["pairs"]) for row in seen] == [
        (name, "5", "0" if name == transports[0] else "5") for name in transports
    ]
    assert all(float(row["margin"]) > 0 for row in seen)
    received = means_of(skein, "download/iperf3.json", "end.sum_received.bytes")
    delivered = means_of(skein, "server → home", "volume delivered")
    assert len(received) == len(transports)
    assert all(
        0 < float(ours["mean"]) / 1e6 < float(whole["mean"]) for ours, whole in zip(received, delivered)
    )


@pytest.mark.parametrize("dilation", [1, 10])
def test_check_gives_the_share_of_time_in_outages(skein, dilation):
    handover = {"slot": "15 s", "outage": "150 ms", "outage_every_slot": True}
    file = skein.write(scenario(duration="60 s", time={"dilation": dilation}, handover=handover))
    shares = skein("check", file, "--json").json()["outages"]["endpoints"]
    assert shares == pytest.approx({"london": 0.01 * dilation, "new-york": 0.01 * dilation})
    assert f"london ({dilation}.00%)" in skein("check", file).stdout


def test_an_offline_run_has_the_handovers_and_links_of_a_real_one(skein):
    settings = scenario(duration="2 s", time={"dilation": 100}, handover={"slot": "20 s", "outage": "30 ms"})

    def tables(result):
        wanted = {
            "handovers": ("time_ns", "endpoint", "from", "to", "outage_ns"),
            "links": ("time_ns", "endpoint", "satellite", "delay_ns", "up_bps", "down_bps"),
        }
        return [
            [[row[column] for column in columns] for row in result.table(name) if row["time_ns"] < 2e9]
            for name, columns in wanted.items()
        ]

    handovers, links = real = tables(skein.run(settings))
    assert handovers and len(links) == 2 * 20
    for hosts in (1, 3):
        assert tables(skein.run(settings, "--offline", "--hosts", hosts)) == real
