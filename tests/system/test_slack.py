"""background.slack: a result holds its cuts, and what parking would get wrong is refused."""

import signal
import time
import tomllib

import pytest
from support.program import BAD_INPUT, DEGRADED, FINISHED, UNCHECKED
from support.scenario import SHELL, background_load, scenario
from test_background_limits import ring

ESTIMATE = ("--offline", "--unchecked")
OFFLINE = (*ESTIMATE, "--hosts", 3)


def world(**settings):
    return scenario(
        **{
            "shells": [{**SHELL, "planes": 24, "per_plane": 12, "altitude": "1400 km"}],
            "time": {"dilation": 10, "epoch": "100 ms"},
            "background": {"slack": "20 ms"},
            **background_load(),
            **settings,
        }
    )


def with_cuts(*cuts):
    return world(background={"slack": "20 ms", "cuts": [{"at": at, "hosts": hosts} for at, hosts in cuts]})


def digest(result):
    return result.summary["synthetic"]["digest"]


def test_a_result_names_its_slack_and_is_repeated_on_its_own_cut(skein):
    run = skein.start_run(world(), *OFFLINE)
    result = run.result(UNCHECKED)
    assert "slack 20 ms" in run.output
    assert result.summary["background"] == {"slack_ns": 20_000_000}
    assert result.summary["repeatable"] and not result.summary["exact"]
    assert "synthetic digest: identical" in skein("replay", result.folder, expect=UNCHECKED).stdout

    stored = result.folder / "scenario.toml"
    assert digest(skein.run(stored, *ESTIMATE, "--hosts", 4, "--workers", 2)) == digest(result)
    assert "use --hosts 3" in skein("run", stored, *ESTIMATE, expect=BAD_INPUT).stderr

    exact = skein.run(stored, "--offline", "--set", "background.slack=0s")
    assert exact.summary["exact"] and digest(exact) != digest(result)
    ours, theirs = result.summary["synthetic"], exact.summary["synthetic"]
    assert ours["offered"] == theirs["offered"]
    assert ours["mean_delay_ns"] == pytest.approx(theirs["mean_delay_ns"], abs=500_000)


def test_load_along_a_path_is_parked_on_its_way_to_its_keeper(skein):
    along = [
        {"along": ["london", "new-york"], "busy": "1 %"},
        {"along": ["new-york", "london"], "busy": "1 %"},
    ]
    settings = world(traffic=along, duration="500 ms", isl={"rate": "100 Mbit/s"})
    parked, exact = (
        skein.run(settings, *OFFLINE, "--set", f"background.slack={slack}").summary["synthetic"]
        for slack in ("20ms", "0s")
    )
    assert parked["digest"] != exact["digest"] and parked["delivered"] == exact["delivered"] > 0
    assert parked["mean_delay_ns"] == pytest.approx(exact["mean_delay_ns"], abs=500_000)


def test_a_cut_holds_from_the_next_epochs_start(skein):
    first, second = ("0 s", "0*144 1*144"), "0*96 2*96 1*96"
    early, on_time = (skein.run(with_cuts(first, (at, second)), *OFFLINE) for at in ("310 ms", "400 ms"))
    assert {move["time_ns"] for move in early.summary["moves"]} == {400_000_000}
    assert digest(early) == digest(on_time) != digest(skein.run(with_cuts(first), *OFFLINE))


def exact_and_parked(skein, settings):
    """The ring's satellites go to three hosts in turn, so a packet is parked at every hop."""
    cuts = [{"at": "0 s", "hosts": " ".join(["0*1 1*1 2*1"] * 8)}]
    return [
        skein.run({**settings, "background": each}, *OFFLINE).summary["synthetic"]
        for each in ({}, {"slack": "20 ms", "cuts": cuts})
    ]


def across_the_ring(mbps, **settings):
    ends = [{"name": name, "count": 50, "lat": 0, "lon": lon} for name, lon in (("g1", -150), ("g2", 0))]
    return ring(mbps, duration="6 s", isl={"rate": "1 Gbit/s"}, endpoints=[], terminals=ends, **settings)


def test_a_nearly_full_link_loses_and_delays_no_more(skein):
    narrow = {"at": "0 s", "link": ["r/0/23", "r/0/0"], "rate": "200 Mbit/s", "queue": "5 ms"}
    settings = across_the_ring(196, time={"dilation": 1}, handover={"slot": "2 s"}, events=[narrow])
    exact, parked = exact_and_parked(skein, settings)
    assert parked["queue_full"] == pytest.approx(exact["queue_full"], abs=exact["offered"] / 10_000)
    assert parked["mean_delay_ns"] == pytest.approx(exact["mean_delay_ns"], abs=50_000)


def test_a_handover_drops_no_more_packets_in_flight(skein):
    settings = across_the_ring(20, time={"dilation": 100}, handover={"in_flight": "drop"})
    exact, parked = exact_and_parked(skein, settings)
    assert exact["no_link"] > 1000
    assert parked["no_link"] == pytest.approx(exact["no_link"], rel=0.15)


def test_the_arms_of_a_sweep_share_a_cut(skein):
    """Alone, traffic in the north would be cut otherwise."""
    groups = [{"name": "users", "count": 2000, "lat": 45, "lon": 0, "radius": "2000 km"}]
    ahead = {"slack": "20 ms", "lead": "100 ms"}
    file = skein.write(world(terminals=groups, duration="500 ms", background=ahead))

    def cut_of(folder):
        (cut,) = tomllib.loads((folder / "scenario.toml").read_text())["background"]["cuts"]
        return cut["hosts"]

    alone = [skein.run(file, *OFFLINE, "--set", f"terminals.users.lon={lon}") for lon in (0, 100)]
    assert cut_of(alone[0].folder) != cut_of(alone[1].folder)
    out = skein.folder / "sweep"
    skein("sweep", file, "--hosts", 3, "--vary", "terminals.users.lon=0,100", "--out", out, expect=FINISHED)
    cuts = [cut_of(path.parent) for path in out.glob("runs/*/summary.json")]
    assert len(cuts) == 2 and cuts[0] == cuts[1]


@pytest.mark.faults
def test_planes_leave_a_slow_host_and_a_rerun_follows_them(machines):
    hosts = machines(3)
    hosts.start()
    skein = hosts.skein
    run = skein.start_run(world(duration="24 h"), *ESTIMATE, *hosts.options)
    skein.wait_for_run_time(run, 0, *hosts.options)
    while not (moves := skein("status", "--json", *hosts.options).json()["moves"]):
        for _ in range(10):
            hosts.signal(["h2"], signal.SIGSTOP)
            time.sleep(0.06)
            hosts.signal(["h2"], signal.SIGCONT)
            time.sleep(0.015)
    seconds = moves[0]["time_ns"] // 10**9 + 2
    skein.wait_for_run_time(run, seconds + 1, *hosts.options)
    skein("stop", *hosts.options)
    result = run.result(UNCHECKED)

    # A stopped run's digest is not comparable, but its whole seconds are.
    again = skein.run(result.folder / "scenario.toml", *OFFLINE, "--set", f"duration={seconds + 1}s")
    first, second = (
        [row for row in each.table("seconds") if row["second"] < seconds] for each in (result, again)
    )
    assert first == second and len(first) == 3 * seconds
    assert again.summary["moves"][0] == moves[0]


@pytest.mark.faults
def test_it_outlives_a_host_and_a_rerun_follows_its_changes(machines):
    hosts = machines(3)
    hosts.start()
    skein = hosts.skein
    run = skein.start_run(world(duration="24 h"), *ESTIMATE, *hosts.options)
    skein.wait_for_run_time(run, 1, *hosts.options)
    skein("event", "node=s/1/1", "down=true", *hosts.options)
    hosts.kill(["h1"])
    # No host gets a second ahead of one that is dead and not yet given up.
    settled = skein.wait_for_run_time(run, 1, *hosts.options)["time_ns"] // 10**9 + 6
    skein.wait_for_run_time(run, settled + 3, *hosts.options)
    skein("stop", *hosts.options)
    result = run.result(DEGRADED)
    assert result.lost_hosts == {"h1"}

    stored = result.folder / "scenario.toml"
    assert "1*" not in tomllib.loads(stored.read_text())["background"]["cuts"][-1]["hosts"]
    again = skein.run(stored, *OFFLINE, "--set", f"duration={settled + 3}s")
    first, second = (
        [row for row in each.table("seconds") if row["second"] == settled and row["host"] != "h1"]
        for each in (result, again)
    )
    assert first == second and len(first) == 2


@pytest.mark.faults
def test_a_run_with_given_cuts_stops_when_a_host_is_lost(machines):
    hosts = machines(3)
    hosts.start()
    settings = {**with_cuts(("0 s", "0*96 1*96 2*96")), "duration": "24 h"}
    run = hosts.skein.start_run(settings, *ESTIMATE, *hosts.options)
    hosts.skein.wait_for_run_time(run, 1, *hosts.options)
    hosts.kill(["h1"])
    result = run.result(DEGRADED)
    assert result.lost_hosts == {"h1"} and result.summary["stopped"]["reason"] == "host_loss"


USERS = {"from": "users", "to": "users", "model": "bulk"}


@pytest.mark.parametrize(
    "settings, cause",
    [
        (world(traffic=[USERS]), "users that back off"),
        (world(cells=[{"members": "london", "up_rate": "1 Mbit/s", "down_rate": "1 Mbit/s"}]), "[[cells]]"),
        (world(routing={"controller": "true"}), "controller"),
        (world(routing={"balance": True}), "controller"),
        (world(background={"slack": "20 us"}), "too short"),
        (with_cuts(("1 s", "0*288")), "the first cut is at 0 s"),
        *(
            (with_cuts(("0 s", hosts)), "no cut of these 288")
            for hosts in ("0*287", "0*289", "64*288", "0*288 1", "0*288 x", "0*-1", "")
        ),
    ],
)
def test_what_it_would_get_wrong_is_refused(skein, settings, cause):
    assert cause in skein("run", skein.write(settings), *OFFLINE, expect=BAD_INPUT).stderr


def test_real_packets_are_refused(skein):
    table = skein.folder / "packets.csv"
    table.write_text("sent_ns,from,to,bytes\n0,london,new-york,100\n")
    for options in ((), ("--offline", "--packets", table)):
        for command in ("run", "check"):
            refusal = skein(command, skein.write(world()), "--hosts", 2, *options, expect=BAD_INPUT)
            assert "parks only synthetic packets" in refusal.stderr
    skein("check", skein.write(world()), "--hosts", 2, *ESTIMATE)
    refusal = skein("sweep", skein.write(world()), "--hosts", 2, "--out", "study", expect=BAD_INPUT).stderr
    assert "parks only synthetic packets" in refusal and "runs to do" not in refusal
