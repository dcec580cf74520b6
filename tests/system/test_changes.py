"""Changes during a run: `skein event`, applications that steer, and routing round a lost host."""

import json
import random
import time

import pytest
from promises.result import Result
from support.congestion import congested_scenario, whole_epochs_ms
from support.program import BAD_INPUT, DEGRADED, FINISHED, INCOMPLETE, REPOSITORY, VALID
from support.scenario import SHELL, background_load, scenario
from support.trial import Trial

PINGS = [{"on": "london", "command": "ping -q -i 0.01 new-york"}]
EPOCH_NS = 100e6


def event(skein, *words):
    return skein("event", "--json", *words).json()["at_ns"]


def digests(result, host="h0"):
    """Later epochs are listed only as far as real packets went."""
    rows = [row for row in result.table("epochs") if row["due_ns"] < result.summary["duration_ns"]]
    return [row["digest"] for row in rows if row["host"] == host]


def assert_rerun_has_the_same_sky(skein, result, host="h0"):
    again = skein.run(
        result.folder / "scenario.toml", "--offline", "--hosts", len(result.hosts), expect=VALID
    )
    assert digests(again) == digests(result, host)
    return again


@pytest.mark.parametrize("hosts", [1, 3])
def test_an_event_holds_from_the_time_that_it_answers(skein, hosts):
    run = skein.start_run(scenario(duration="5 s", apps=PINGS), "--hosts", hosts)
    skein.wait_for_run_time(run, 1)
    down_at = event(skein, "node=new-york", "down=true", "for=500ms")
    assert event(skein, "node=london", "rate=1Mbit/s", "at=4450ms") == 4.5e9
    result = run.result()

    links = {(row["endpoint"], row["time_ns"]): row for row in result.table("links")}
    assert [time for (name, time), row in links.items() if name == "new-york" and not row["satellite"]] == [
        down_at + step * EPOCH_NS for step in range(5)
    ]
    assert [links["london", time]["up_bps"] == 1e6 for time in (4.4e9, 4.5e9)] == [False, True]
    lost = [row["sent_ns"] for row in result.packets if row["fate"] != "delivered"]
    assert len(lost) > 10 and down_at - 0.1e9 < min(lost) and max(lost) < down_at + 0.5e9
    told = [(row["kind"], row["at_ns"]) for row in result.table("notices") if row["endpoint"] == "new-york"]
    assert {(kind, at) for kind in ("planned", "done") for at in (down_at, down_at + 0.5e9)} == set(told)
    assert [change["by"] for change in result.scenario["changes"]] == ["skein event"] * 2
    assert_rerun_has_the_same_sky(skein, result)


def test_an_event_that_cannot_happen_is_refused_and_leaves_no_trace(skein):
    assert "no scenario is running" in skein("event", "node=london", "down=true", expect=1).stderr
    run = skein.start_run(scenario(duration="60 s"), "--hosts", 2)
    skein.wait_for_run_time(run, 0.5)
    for words, cause in (
        ("node=londn down=true", "london"),
        ("node=london down", "KEY=VALUE"),
        ("node=london", "changes nothing"),
        ("node=london rate=fast", "rate"),
        ("node=london dwon=true", "down"),
        ("node=london down=true at=100ms", "too soon"),
        ("node=london down=true at=61s", "over by then"),
        ("node=london down=true known=50s", "leave it out"),
        ("link=[s/0/0,s/9/9] down=true", "never have a link"),
        ("node=london handover_to=s/0/0", "it can use"),
    ):
        assert cause in skein("event", *words.split(), expect=BAD_INPUT).stderr, words
    skein("stop")
    assert "changes" not in run.result().scenario


def test_an_event_that_would_hold_only_after_the_end_is_not_bad_input(skein):
    """A change to a satellite waits for what may be queued there."""
    run = skein.start_run(scenario(duration="29 s", isl={"queue": "30 s"}))
    skein.wait_for_run_time(run, 0)
    assert "the run is ending" in skein("event", "link=[s/0/0,s/0/1]", "rate=1Mbit/s", expect=1).stderr
    skein("stop")
    assert "changes" not in run.result().scenario


def random_event(draw, settings):
    def satellite():
        return f"s/{draw.randrange(SHELL['planes'])}/{draw.randrange(SHELL['per_plane'])}"

    terminal = draw.choice(settings["endpoints"][:3])["name"]
    return draw.choice(
        [
            [f"node={terminal}", "down=true"],
            [f"node={terminal}", f"rate={draw.choice([200, 900, 20_000])}kbit/s"],
            ["node=hub", f"rate={draw.choice([1, 30])}Mbit/s"],
            ["node=hub", "down=true"],
            [f"node={terminal}", "loss=20%", "delay=30ms"],
            ["group=users", "up_rate=100kbit/s", "loss=5%"],
            ["region={lat=40,lon=0,radius='6000 km'}", "down=true"],
            [f"node={satellite()}", "down=true"],
            [f"node={satellite()}", "rate=1Mbit/s"],
        ]
    ) + [f"for={whole_epochs_ms(settings['time'], draw.randint(50, 600))}ms"]


@pytest.mark.alone
@pytest.mark.parametrize("hosts", [1, 2, 5])
def test_a_changed_run_equals_its_replay(skein, hosts):
    """Queues are so long that packets wait through the changes. Several clients ask at once."""
    draw = random.Random(hosts)
    settings = congested_scenario(draw, SHELL, seconds=6)
    settings["isl"]["queue"] = settings["gateway"]["queue"] = settings["terminal"]["queue"] = "400 ms"
    settings["handover"]["in_flight"] = ["forward", "drop"][hosts % 2]
    run = skein.start_run(settings, "--hosts", hosts, "--sync", "exact")
    skein.wait_for_run_time(run, 0.2)
    asked = []
    for _ in range(8):
        asked += [skein.start("event", *random_event(draw, settings)) for _ in range(3)]
        time.sleep(draw.uniform(0.05, 0.4))
    made = sum(command.wait((0, 1)).status == 0 for command in asked)
    result = run.result()
    assert len(result.scenario["changes"]) == made > 10
    assert result.summary["exact"] and result.summary["synthetic"]["queue_full"] > 0

    report = skein("replay", result.folder, "--json", "--out", "again", "--hosts", 3, expect=FINISHED).json()
    assert report["identical"] and report["real"]["packets"] > 1000, report
    if report["judged_until_ns"] is None:
        again = Result(skein.folder / "again")
        assert again.summary["synthetic"] == result.summary["synthetic"]
        assert digests(again) == digests(result)


@pytest.mark.parametrize("hosts", [1, 2])
def test_a_fade_of_an_idle_satellite_can_be_ended_at_once(skein, hosts):
    """Had its queue been full, that would take a minute to drain."""
    run = skein.start_run(scenario(duration="60 s"), "--hosts", hosts)
    skein.wait_for_run_time(run, 0.5)
    faded_at = event(skein, "node=s/0/0", "rate=1Mbit/s")
    skein.wait_for_run_time(run, faded_at / 1e9 + 0.3)
    restored_at = event(skein, "node=s/0/0", "rate=200Gbit/s")
    skein("stop")
    known = run.result().scenario["changes"][1]["known"]
    assert restored_at == int(known.split()[0]) * 10**6 + EPOCH_NS


def lose_by_kill(trial):
    trial.kill(["h2"])
    return {"h2"}


def lose_in_silence(trial):
    trial.cut(["h0"], ["h1", "h2", "h3", "h4"])
    return {"h0"}


def lose_two_in_a_row(trial):
    trial.kill(["h1"])
    time.sleep(trial.random.uniform(0, 1))
    trial.kill(["h3"])
    return {"h1", "h3"}


def lose_a_side(trial):
    trial.cut(["h1", "h4"], ["h0", "h2", "h3"])
    return {"h1", "h4"}


@pytest.mark.faults
@pytest.mark.busy
@pytest.mark.parametrize("lose", [lose_by_kill, lose_in_silence, lose_two_in_a_row, lose_a_side])
@pytest.mark.no_moves
def test_survivors_carry_every_packet_after_a_loss(skein, machines, lose):
    """Gateways join what is left of the shell, whichever planes are lost."""
    grid = [(lat, lon) for lat in (-45, -15, 15, 45) for lon in range(-180, 180, 20)]
    trial = Trial(
        machines(5),
        11,
        shells=[SHELL, {**SHELL, "name": "t", "altitude": "1100 km", "inclination": 70, "planes": 24}],
        terminal={"min_elevation": 10},
        gateway={"min_elevation": 10},
        gateways=[{"name": f"g{at}", "lat": lat, "lon": lon} for at, (lat, lon) in enumerate(grid)],
    ).wait_for_traffic()
    victims = lose(trial)
    result = trial.finish(DEGRADED)
    evidence = trial.check(result)
    assert result.lost_hosts == victims
    losses = [change for change in result.scenario["changes"] if "no_births_until" not in change]
    log = {change["by"]: change["satellites"] for change in losses}
    assert log.keys() == {f"the loss of {victim}" for victim in victims}
    down = {name for names in log.values() for name in names}
    assert down <= {node for victim in victims for node in result.hosts[victim]["nodes_down"]}

    since = result.run_time(evidence.record.faults[-1].unix_ns) + 5e9
    survivors = {host: name for host, name in trial.endpoint_of.items() if host not in victims}
    for sender in survivors.values():
        for receiver in set(survivors.values()) - {sender}:
            pair = (row for row in result.packets if (row["from"], row["to"]) == (sender, receiver))
            fates = [row["fate"] for row in pair if row["sent_ns"] > since]
            assert fates.count("delivered") > 0.99 * len(fates) > 0, (sender, receiver, set(fates))
    links = [row for row in result.table("links") if row["endpoint"] in survivors.values()]
    for loss in losses:
        start, end = (int(loss[key].removesuffix(" ms")) * 10**6 for key in ("known", "until"))
        used = {row["satellite"] for row in links if start <= row["time_ns"] < end}
        assert used and not used.intersection(loss["satellites"])
    counts = (run["count"] for host in survivors for run in result.hosts[host]["satellites"])
    assert sum(counts) == result.summary["nodes"]["satellites"]
    first, *others = survivors
    assert all(digests(result, host) == digests(result, first) for host in others)
    assert_rerun_has_the_same_sky(skein, result, first)


@pytest.mark.faults
@pytest.mark.parametrize("hosts, cut_off, ending", [(3, "h0", DEGRADED), (2, "h1", INCOMPLETE)])
def test_only_the_side_that_is_up_takes_changes(skein, machines, hosts, cut_off, ending):
    """The client reaches every host, and finds h0 first. One host of two has too few copies to save a run."""
    trial = Trial(machines(hosts), 60, handover={"by_apps": True}).wait_for_traffic()
    options = trial.machines.options
    trial.cut([cut_off], [host for host in trial.endpoint_of if host != cut_off])
    assert trial.ask_status_at_deadline() == {cut_off}
    times = [event(skein, *options, "node=s/0/0", "down=true", f"for={n}s") for n in (1, 2, 3)]

    endpoint = trial.endpoint_of[cut_off]
    status, answer = ask(skein, endpoint, "/handover", '{"satellite": "s/0/0"}', options)
    assert status == 503 and "lost too many" in answer["error"]
    skein("stop", *options)
    log = trial.finish(ending).scenario["changes"]
    assert [(change["at"], change["for"]) for change in log if change["by"] == "skein event"] == [
        (f"{time // 10**6} ms", f"{n}s") for n, time in enumerate(times, 1)
    ]


@pytest.mark.faults
@pytest.mark.no_moves
def test_a_host_that_may_be_outnumbered_refuses_events(skein, machines):
    trial = Trial(machines(2), 60).wait_for_traffic()
    trial.kill(["h0"])
    assert trial.ask_status_at_deadline() == {"h0"}
    assert "lost too many" in trial.ask("event", "node=s/0/0", "down=true", expect=1).stderr
    trial.ask("stop")
    result = trial.finish(INCOMPLETE)
    (loss,) = (change for change in result.scenario["changes"] if "no_births_until" not in change)
    assert loss["by"] == "the loss of h0"
    assert "until" not in loss and not result.summary["takeovers"], "only a majority takes over"


def ask(skein, endpoint, path, body=None, options=()):
    post = f"-d '{body}'" if body is not None else ""
    command = f"curl -s -w '%{{http_code}}' {post} $SKEIN_API{path}"
    text, status = skein("exec", endpoint, *options, "--", "sh", "-c", command).stdout.splitlines()
    return int(status), json.loads(text)


def test_an_application_chooses_its_own_satellite(skein):
    settings = scenario(duration="60 s", handover={"by_apps": True}, terminal={"min_elevation": 10})
    run = skein.start_run({**settings, **background_load()}, "--hosts", 2)
    skein.wait_for_run_time(run, 0.2)
    _, view = ask(skein, "london", "/satellites")
    listed = skein("sky", skein.write(settings), "london", "--at", f"{view['time_ns']} ns", "--json").json()
    assert listed == {**view, "unix_ns": None}
    *_, chosen = (seen["satellite"] for seen in view["satellites"] if (seen["time_left_ns"] or 0) > 80e9)

    for body, status in (
        ("s/0/0", 400),
        ('{"satellite": "new-york"}', 400),
        (json.dumps({"satellite": chosen, "node": "new-york"}), 400),
        ('{"satellite": "s/0/0"}', 409),
        ("x" * 9000, 413),
    ):
        assert ask(skein, "london", "/handover", body)[0] == status, body
    assert ask(skein, "london", "/handover")[0] == 405
    status, answer = ask(skein, "london", "/handover", json.dumps({"satellite": chosen}))
    assert status == 200
    skein.wait_for_run_time(run, answer["at_ns"] / 1e9 + 1)
    assert ask(skein, "london", "/link")[1]["satellite"] == chosen
    skein("stop")
    result = run.result()
    (handover,) = (row for row in result.table("handovers") if row["time_ns"] == answer["at_ns"])
    assert (handover["endpoint"], handover["to"]) == ("london", chosen)


def test_steering_needs_the_scenarios_leave(skein):
    run = skein.start_run(scenario(duration="60 s"))
    skein.wait_for_run_time(run, 0.1)
    status, view = ask(skein, "london", "/satellites")
    assert status == 200 and [seen["serving"] for seen in view["satellites"]].count(True) == 1
    body = json.dumps({"satellite": view["satellites"][-1]["satellite"]})
    assert ask(skein, "london", "/handover", body)[0] == 403
    skein("stop")
    assert "changes" not in run.result().scenario


def test_the_time_left_is_when_the_satellite_sets(skein):
    path = skein.write(scenario(duration="10 min"))

    def view(time_ns):
        listed = skein("sky", path, "london", "--at", f"{time_ns:.0f} ns", "--json").json()
        return {seen["satellite"]: seen for seen in listed["satellites"]}

    for name, seen in view(0).items():
        assert view(seen["time_left_ns"])[name]["elevation_deg"] == pytest.approx(25, abs=0.05)
        assert name not in view(seen["time_left_ns"] + EPOCH_NS)
    assert "serving" in skein("sky", path, "london").stdout


def test_the_example_steers_its_endpoint(skein):
    result = skein.run(REPOSITORY / "examples/steering/scenario.toml", "--set", "duration=8 s")
    chosen = [change["handover_to"] for change in result.scenario["changes"]]
    made = [row["to"] for row in result.table("handovers") if row["endpoint"] == "home"]
    assert len(chosen) >= 2 and set(chosen[:-1]) <= set(made)
