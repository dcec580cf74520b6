"""Survivors take over a lost host's satellites, and skip births to catch up."""

import time

import pytest
from promises.result import Result
from support.program import DEGRADED
from support.scenario import background_load, scenario
from support.trial import Trial
from support.waiting import wait_until

FROZEN = {"time": {"dilation": 0}}
STORM = {
    "time": {"dilation": 200, "epoch": "100 ms"},
    "handover": {"slot": "20 s"},
    "terminal": {"min_elevation": 10},
}
# They last through the takeover, on satellites of every host.
OUTAGES = [{"at": "500 ms", "node": f"s/{plane}/3", "down": True} for plane in range(0, 72, 4)]
CATCHING_UP = "catching up after a loss"


def ns(text):
    return int(text.removesuffix(" ms")) * 10**6


def cut_off(trial, victim):
    trial.cut([victim], [name for name in [*trial.machines.names, "client"] if name != victim])


def finish_soon_after(trial, victims):
    """Stops the run once the others have carried packets for two seconds more."""
    for victim in victims:
        wait_until(lambda: f"routes avoid {victim}" in trial.machines.hosts["h0"].output, "the takeover")
    now = trial.ask("status", "--json").json()["time_ns"] / 1e9
    trial.skein.wait_for_run_time(trial.run, now + 2, *trial.machines.options)
    trial.ask("stop")
    result = trial.finish(DEGRADED)
    trial.check(result)
    assert result.lost_hosts == set(victims)
    return result


def assert_the_sky_is_back(result):
    survivors = [host for name, host in result.hosts.items() if name not in result.lost_hosts]
    counts = (run["count"] for host in survivors for run in host["satellites"])
    assert sum(counts) == result.summary["nodes"]["satellites"]
    for each in result.summary["takeovers"]:
        assert 0 < each["lost_ns"] <= each["down_ns"] < each["back_ns"] < each["down_ns"] + 10**9
        assert each["first"] in result.hosts[each["from"]]["nodes_down"]


def assert_a_replay_agrees_after_the_gap(trial, result):
    """The replay loses no host, and has only the log to go by."""
    out = trial.skein.folder / "replayed"
    trial.skein("replay", trial.run.out, "--out", out, expect=DEGRADED)
    lost = {trial.endpoint_of[name] for name in result.lost_hosts}
    start = max(each["back_ns"] for each in result.summary["takeovers"]) + 3 * 10**8
    end = result.summary["stopped"]["time_ns"] - 3 * 10**8

    def endings(packets):
        return {
            row["id"]: (row["fate"], row["due_ns"], row["hops"], row["wait_ns"])
            for row in packets
            if start < row["sent_ns"] < end and not lost & {row["from"], row["to"]}
        }

    assert endings(result.packets) == endings(Result(out).packets)
    assert {ending[0] for ending in endings(result.packets).values()} == {"delivered"}


@pytest.mark.faults
@pytest.mark.parametrize(
    "fault, settings",
    [("kill", FROZEN), ("cut", STORM)],
    ids=["kill-under-a-frozen-sky", "cut-among-handovers"],
)
@pytest.mark.no_moves
def test_survivors_run_a_lost_hosts_satellites(machines, fault, settings):
    trial = Trial(machines(3), 600, "--sync", "exact", events=OUTAGES, **settings).wait_for_traffic()
    trial.kill(["h2"]) if fault == "kill" else cut_off(trial, "h2")
    event = trial.ask("event", "--json", "node=london", "delay=3ms")
    result = finish_soon_after(trial, ["h2"])
    assert event.status == 0
    assert_the_sky_is_back(result)
    assert trial.endpoint_of["h2"] in result.hosts["h2"]["nodes_down"]
    assert_a_replay_agrees_after_the_gap(trial, result)
    late_hops = (hop for hop in result.table("hops") if hop["arrived_ns"] > 10**9)
    assert not {each["node"] for each in OUTAGES} & {hop["from"] for hop in late_hops}

    lost_ns = result.summary["takeovers"][0]["lost_ns"]
    assert all(row["off_ns"] is None for row in result.packets if row["sent_ns"] > lost_ns)
    assert result.summary["emulator"]["dropped_packets"] == 0
    if fault == "cut":
        gaps = [change for change in result.scenario["changes"] if change["by"] == CATCHING_UP]
        assert ns(gaps[0]["known"]) < result.hosts["h2"]["down_at_ns"] < ns(gaps[-1]["no_births_until"])
        assert result.summary["synthetic"]["skipped"] > 0


@pytest.mark.faults
@pytest.mark.no_moves
def test_no_epoch_of_births_is_skipped_that_is_longer_than_the_standstill(machines):
    long_epochs = {"time": {"dilation": 1, "epoch": "7500 ms"}, "host_timeout": "1 s"}
    trial = Trial(machines(3), 8, "--sync", "exact", **long_epochs).wait_for_traffic()
    cut_off(trial, "h2")
    result = trial.finish(DEGRADED)
    trial.check(result)
    assert result.summary["synthetic"]["skipped"] == 0


@pytest.mark.faults
@pytest.mark.no_moves
def test_a_second_host_is_lost_while_the_others_agree_on_the_first(machines):
    trial = Trial(machines(5), 600, "--sync", "exact").wait_for_traffic()
    cut_off(trial, "h3")
    trial.kill(["h4"])
    result = finish_soon_after(trial, ["h3", "h4"])
    assert_the_sky_is_back(result)
    assert_a_replay_agrees_after_the_gap(trial, result)


@pytest.mark.faults
@pytest.mark.no_moves
def test_a_host_is_lost_as_it_takes_satellites_over(machines):
    trial = Trial(machines(4), 600).wait_for_traffic()
    trial.kill(["h3"])
    while "routes avoid h3" not in trial.machines.hosts["h0"].output:
        assert trial.run.status is None
        time.sleep(0.002)
    trial.kill(["h2"])
    result = finish_soon_after(trial, ["h3", "h2"])
    assert_the_sky_is_back(result)
    assert_a_replay_agrees_after_the_gap(trial, result)


def test_skipped_births_are_counted_apart_on_any_hosts(skein):
    def synthetic(*options, **settings):
        whole = scenario(duration="1 s", **background_load(), **settings)
        return skein.start_run(whole, "--offline", *options).result().summary["synthetic"]

    gap = [{"known": "300 ms", "by": CATCHING_UP, "no_births_until": "700 ms"}]
    plain, alone = synthetic(), synthetic(changes=gap)
    assert plain["skipped"] == 0 and alone["skipped"] == pytest.approx(0.4 * plain["offered"], rel=0.05)
    assert alone["offered"] + alone["skipped"] == plain["offered"]
    assert synthetic("--hosts", 3, changes=gap) == alone
