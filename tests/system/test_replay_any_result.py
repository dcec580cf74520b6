"""Whatever was run can be replayed, and the replay's files do not depend on the wall clock."""

import json

import pytest
from support.offline import send
from support.program import FINISHED, VALID
from support.scenario import endpoint, scenario
from support.waiting import wait_until


@pytest.mark.parametrize("text", ["'''a'''\nb\n", 'a"""\n\\b\'', "\ta\r\nb\x01", "'\n"])
def test_any_command_is_replayed_without_its_endpoints_host(skein, text):
    ends = [endpoint("london", host="h0"), endpoint("rome")]
    settings = scenario(duration="1 s", endpoints=ends, apps=[{"on": "london", "command": f"true {text}"}])
    result = skein.run(settings, "--offline", "--hosts", 1)
    skein("replay", result.folder, "--out", "again")
    assert "command = " in (again := (skein.folder / "again/scenario.toml").read_text())
    assert [line for line in again.splitlines() if line.startswith("command")] == [
        line for line in result.scenario_text.splitlines() if line.startswith("command")
    ]


def test_a_result_of_another_release_that_differs_is_told_of_both_versions(skein):
    result = skein.run(scenario(duration="1 s"), "--offline")

    def reasons(version, digest, status):
        summary = {**result.summary, "version": version}
        summary["synthetic"] = {**summary["synthetic"], "digest": digest}
        (result.folder / "summary.json").write_text(json.dumps(summary))
        return skein("replay", result.folder, "--json", expect=status).json()["reasons"]

    own = result.summary["version"]
    assert reasons("0.3.0", result.summary["synthetic"]["digest"], VALID) == []
    assert f"between skein 0.3.0, which made the run, and {own}" in reasons("0.3.0", "1" * 16, 7)[-1]
    assert reasons(own, "1" * 16, 7) == ["the run says that it was exact, but its synthetic digest differs"]


def test_a_result_of_an_earlier_build_of_this_version_that_differs_is_told_so(skein):
    result = skein.run(scenario(duration="1 s", background={"lead": "500 ms"}), "--offline", "--unchecked")
    summary = {**result.summary, "part_format": 9, "verdict": "valid", "reasons": []}
    summary["synthetic"] = {**summary["synthetic"], "digest": "1" * 16}
    (result.folder / "summary.json").write_text(json.dumps(summary))
    differs, why = skein("replay", result.folder, "--json", expect=7).json()["reasons"]
    assert differs == "the run says that it was repeatable, but its synthetic digest differs"
    assert f"between skein {summary['version']} (part format 9), which made the run, and" in why


def test_a_results_scenario_may_be_longer_than_a_users_file(skein):
    head = skein.write(scenario(duration="1 s", format=5)).read_text()  # It rounds such short events.
    rows = "".join(
        f'{{at="{4 * n}us",until="{4 * n + 4}us",node="london",loss="1%",rate="{10 + n % 9}Mbps"}},\n'
        for n in range(195_000)
    )
    file = skein.write(f"events = [\n{rows}]\n{head}")
    result = skein.run(file, "--offline", expect=VALID)
    assert file.stat().st_size < 16e6 < (result.folder / "scenario.toml").stat().st_size
    skein("check", result.folder / "scenario.toml")
    skein("replay", result.folder)


def test_a_replay_samples_the_paths_that_its_run_did(skein):
    apps = [
        {"on": "london", "command": "ping -q -i 0.1 new-york"},
        {"on": "london", "name": "late", "start": "3.5 s", "command": "ping -q -c 1 rome"},
    ]
    ends = [endpoint("london"), endpoint("new-york"), endpoint("rome")]
    run = skein.run(scenario(duration="8 s", endpoints=ends, apps=apps, time={"dilation": 15}))

    def samples(folder):
        rows = (folder / "paths.csv").read_text().splitlines()[1:]
        return sorted(row for row in rows if int(row.split(",")[0]) <= 8e9)

    for hosts in (1, 2):
        skein("replay", run.folder, "--hosts", hosts, "--out", f"replay{hosts}", expect=FINISHED)
    replayed = samples(skein.folder / "replay1")
    assert replayed == samples(skein.folder / "replay2")
    assert replayed == samples(run.folder) or not run.summary["exact"]
    assert len(set(replayed)) == len(replayed)
    sent = {(row["sent_ns"] // 10**9 + 1) * 10**9 for row in run.packets if row["sent_ns"] < 8e9}
    assert {int(row.split(",")[0]) for row in replayed} == sent and len(sent) > 4


@pytest.mark.parametrize("duration_ms, epoch", [(2000, "100 ms"), (950, "100 ms"), (3000, "5 s")])
def test_a_pair_that_sends_only_after_the_last_sample_has_a_path(skein, duration_ms, epoch):
    settings = scenario(duration=f"{duration_ms} ms", time={"epoch": epoch})
    sent_ns = (duration_ms - 1) * 10**6
    for hosts in (1, 2):
        result = send(skein, settings, [(sent_ns, "london", "new-york", 100)], hosts)
        assert {row["time_ns"] for row in result.table("paths")} == {duration_ms * 10**6}


def test_the_last_sample_has_its_satellites_where_they_are_at_its_time(skein):
    """A run that ends at 1 s takes it in the epoch before. A longer one has an epoch that starts then."""

    def places(duration):
        settings = scenario(duration=duration, time={"dilation": 10, "epoch": "250 ms"})
        rows = send(skein, settings, [(1, "london", "new-york", 100)]).table("paths")
        assert {row["time_ns"] for row in rows} == {10**9}
        return [(row["node"], row["lat"], row["lon"]) for row in rows]

    last = places("1 s")
    assert len(last) > 3
    assert last == places("2 s")


@pytest.mark.parametrize("hosts", [1, 2])
def test_a_run_that_is_stopped_has_its_last_paths(skein, hosts):
    answered = skein.folder / "answered"
    ping = {"on": "london", "command": f"until ping -c 1 new-york; do :; done; touch {answered}"}
    run = skein.start_run(scenario(duration="24 h", apps=[ping]), "--hosts", hosts)
    wait_until(answered.exists, "an answer")
    skein("stop")
    result = run.result()
    rows = result.table("paths")
    assert {(row["from"], row["to"]) for row in rows} == {("london", "new-york"), ("new-york", "london")}
    assert min(row["time_ns"] for row in rows) >= result.summary["stopped"]["time_ns"]


@pytest.mark.parametrize("name", ["Madrid ", " Madrid", " Madrid, Spain ", " =1", " "])
def test_a_gateways_name_keeps_its_spaces(skein, name):
    gateways = [{"name": "Madrid", "lat": -30, "lon": 100}, {"name": name, "lat": 40.4, "lon": -3.7}]
    ends = [endpoint("london"), {"name": "server", "gateway": name}]
    pings = "for ttl in 1 2 3 4 5 6 7 8 9; do ping -c 1 -W 1 -t $ttl server & done; wait"
    apps = [{"on": "london", "command": pings}]
    result = skein.run(scenario(duration="2 s", gateways=gateways, endpoints=ends, apps=apps))
    assert any(str(row["from"]).endswith(name) for row in result.packets)
    skein("replay", result.folder, expect=FINISHED)
