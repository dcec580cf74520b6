"""routing.controller: a program that is shown the network, and changes it."""

import itertools
import json
import os
import signal
import sys

import pytest
from support.cluster import LocalCluster
from support.offline import MS, send, stream
from support.program import APP_FAILED, BAD_INPUT, DEGRADED, FINISHED, LATE, REPOSITORY, VALID
from support.ring import LONG, SHORT, loads_of, ring
from support.scenario import background_load, scenario
from support.waiting import wait_until

CLOSE = {"weights": [{"from": "s/0/0", "to": "s/0/1", "weight": 100_000}]}
REOPEN = {"weights": [{"from": "s/0/0", "to": "s/0/1", "weight": None}]}
STAR = [(0, other % 40) for other in range(-16, 17) if other]
MESH = [(one, (one + step) % 40) for one, step in itertools.product(range(40), range(1, 5))]
PROGRAM = """
import json, os, pathlib, sys, time
CLOSE, REOPEN = {close}, {reopen}
for number, line in enumerate(sys.stdin):
    view, answer = json.loads(line), {{}}
    with open(os.environ["SKEIN_OUT"] + "/views", "a") as file:
        file.write(line)
{body}
    print(json.dumps(answer), flush=True)
    pathlib.Path(f"{{os.path.basename(os.environ['SKEIN_OUT'])}}-{{number}}").touch()
"""


def controller(skein, *lines, **settings):
    """The `routing` table. The lines of Python set `answer`, given `view` and its `number`."""
    body = "\n".join(f"    {line}" for line in lines)
    (skein.folder / "control.py").write_text(PROGRAM.format(close=CLOSE, reopen=REOPEN, body=body))
    return {"controller": f"{sys.executable} control.py", **settings}


def views(result, name="controller"):
    return [json.loads(line) for line in (result.folder / "apps" / name / "views").read_text().splitlines()]


def links(pairs, up=True):
    return [{"a": f"s/0/{a}", "b": f"s/0/{b}", "up": up} for a, b in pairs]


def high_ring(**settings):
    """40 satellites with no grid, each in sight of the 18 on either side."""
    shell = {"name": "s", "altitude": "35000 km", "inclination": 0, "planes": 1, "per_plane": 40}
    return ring(shells=[{**shell, "isl": "none"}], **settings)


def assert_replays_without_it(skein, result, *options):
    (skein.folder / "control.py").unlink(missing_ok=True)
    assert skein("replay", result.folder, "--json", *options, expect=FINISHED).json()["identical"]


def test_the_view_has_an_endpoint_on_board_where_its_satellite_is(skein):
    time, endpoints = {"dilation": 30, "epoch": "100 ms"}, [{"name": "camera", "satellite": "s/0/2"}]
    settings = ring(duration="3 s", routing=controller(skein), time=time, endpoints=endpoints)
    seen = views(skein.run(settings, "--offline"))
    for view in seen:
        place = {key: view["nodes"][2][key] for key in ("lat", "lon", "altitude_m")}
        assert view["terminals"] == [{"name": "camera", **place, "satellite": "s/0/2"}]
    assert seen[0]["terminals"] != seen[1]["terminals"]


def test_answers_hold_at_their_times_and_replay(skein):
    routing = controller(
        skein, "answer = {1: CLOSE, 3: REOPEN}.get(number, {})", period="500 ms", lag="200 ms"
    )
    packets = stream("a", "v", every=100 * MS, until=3000 * MS)
    result = send(skein, ring(20, routing=routing), packets, hosts=3)
    assert [row["hops"] for row in result.packets] == [6] * 7 + [20] * 10 + [6] * 13
    assert result.summary["controller"] == {"answers": 6, "late": 0}
    assert_replays_without_it(skein, result, "--hosts", 2)

    seen = views(result)
    assert [(view["time_ns"], view["holds_from_ns"]) for view in seen[:2]] == [(0, 2e8), (5e8, 7e8)]
    assert seen[0]["terminals"][0] == {"name": "a", "lat": 0, "lon": 0, "altitude_m": 0, "satellite": "s/0/0"}
    assert (seen[0]["nodes"][3]["lon"], seen[0]["nodes"][3]["altitude_m"]) == (54, 1e6)
    for view, row in zip(seen[1:], loads_of(result, LONG)):
        (link,) = (link for link in view["links"] if (link["from"], link["to"]) == LONG)
        assert link.pop("delay_ns") == pytest.approx(7.69 * MS, rel=0.01) and link.items() <= row.items()

    answers = result.folder / "answers.bin"
    answers.write_bytes(answers.read_bytes()[:-1])
    assert "answers.bin is damaged" in skein("replay", result.folder, expect=BAD_INPUT).stderr


def test_it_gives_next_hops_links_and_satellites(skein):
    answers = [
        {"links": [{"a": "s/0/0", "b": "s/0/2"}]},
        {"next_hops": [{"node": "s/0/0", "destination": "g", "next": "s/0/1"}]},
        {"terminals": [{"terminal": name, "satellite": "s/0/1"} for name in ("a", "town/7")]},
    ]
    routing = controller(skein, f"answer = dict(enumerate({answers})).get(number, {{}})", show_terminals=True)
    settings = ring(1, duration="5 s", routing=routing, terminal={"min_elevation": 5})
    result = send(
        skein, settings, stream("a", "v", every=1000 * MS, until=4000 * MS, start=500 * MS), hosts=2
    )
    assert [row["hops"] for row in result.packets] == [6, 5, 6, 5]
    moved = [each["name"] for each in views(result)[3]["terminals"] if each["satellite"] == "s/0/1"]
    assert moved == ["a", "town/7"]
    assert_replays_without_it(skein, result)


def test_weights_by_load_give_one_answer_on_any_hosts(skein):
    weigh = "{'from': x['from'], 'to': x['to'], 'weight': 500 + x['packets'] + x['queue_ns'] // 10**5}"
    routing = controller(
        skein, f"answer = dict(weights=[{weigh} for x in view['links']])", period="200 ms", lag="100 ms"
    )
    settings = scenario(
        **background_load(),
        duration="1200 ms",
        time={"dilation": 50, "epoch": "100 ms"},
        isl={"rate": "300 kbit/s", "queue": "400 ms"},
        changes=[{"known": "500 ms", "node": "s/3/3", "down": True}],
        routing=routing,
    )
    one = skein.run(settings, "--offline", "--workers", 1, expect=VALID)
    many = skein.run(settings, "--offline", "--hosts", 3, "--workers", 2, expect=VALID)
    plain = skein.run(settings, "--offline", "--set", "routing.controller=", expect=VALID)
    digests = [each.summary["synthetic"]["digest"] for each in (one, many, plain)]
    assert digests[0] == digests[1] != digests[2] and views(one) == views(many)
    assert_replays_without_it(skein, many)


@pytest.mark.parametrize(
    "line, cause",
    [
        ("sys.exit(3)", "exited with status 3"),
        ("print('hello')", "is not a JSON object"),
        ("print('{}')", "more answers than it had views"),
        (
            "answer = {'next_hops': [{'node': 's/0/0', 'destination': 'g', 'next': 's/0/1', 'share': 0}]}",
            "next_hops[0]: every share",
        ),
        (
            "answer = {'weights': [{'from': 's/0/0', 'to': 'x', 'weight': 1}]}",
            "at 1 s: weights[0]: no endpoint",
        ),
    ],
)
def test_one_that_fails_leaves_its_routes_in_force(skein, line, cause):
    routing = controller(skein, "answer = CLOSE", f"if number == 1: {line}")
    run = skein.start_run(ring(5, duration="4 s", routing=routing, grace="20 s"), "--offline", "--hosts", 2)
    result = run.result(APP_FAILED)
    assert cause in run.output and [app["name"] for app in result.summary["apps"]] == ["controller"]
    assert [row["packets"] > 0 for row in loads_of(result, SHORT)] == [True, False, False, False]


@pytest.mark.parametrize(
    "most, limit", [(STAR, "32 ordered links on one satellite"), (MESH, "160 ordered links in all")]
)
def test_links_past_a_limit_are_a_bad_answer(skein, most, limit):
    swap = links([(0, 17)]) + links([(1, 0)], up=False)
    answers = [links(most), links(most), swap, links([(0, 1)])]
    # With this lag, no view shows the links of the answer before it.
    routing = controller(skein, f"answer = dict(links={answers}[min(number, 3)])", lag="4 s")
    run = skein.start_run(high_ring(duration="9 s", routing=routing), "--offline", "--hosts", 2)
    result = run.result(APP_FAILED)
    (app,) = result.summary["apps"]
    assert "the view at 3 s" in app["cause"] and limit in app["cause"]
    last = {(row["from"], row["to"]) for row in result.table("loads") if row["time_ns"] == 8e9}
    wanted = links({*most, (0, 17)} - {(0, 1)})
    assert SHORT not in last and all((link["a"], link["b"]) in last for link in wanted)
    assert_replays_without_it(skein, result)


@pytest.mark.faults
def test_the_links_of_a_lost_controller_count_for_the_next(skein):
    cluster = LocalCluster(skein, 3)
    routing = controller(
        skein,
        "is_first = os.environ['SKEIN_OUT'].endswith('controller')",
        f"answer = dict(links={links(STAR)} if is_first else {links([(0, 17)])})",
        "if is_first and number == 1: open('asked-again', 'w'); time.sleep(600)",
        timeout="10 min",
    )
    routing["controller"] += "; case $SKEIN_OUT in *@h1) touch ended; esac"
    settings = high_ring(duration="24 h", routing=routing, record={}, host_timeout="30 s", grace="1 min")
    run = skein.start_run(settings, *cluster.options, "--offline")
    wait_until((skein.folder / "asked-again").exists, "the first answer to be agreed")
    os.kill(cluster.pid("h0"), signal.SIGKILL)
    outcomes = [skein.folder / name for name in ("ended", "controller@h1-1")]
    wait_until(lambda: any(path.exists() for path in outcomes), "the second controller", timeout=180)
    run.signal(signal.SIGINT)
    first, app = run.result(DEGRADED).summary["apps"]
    assert first == {"name": "controller", "status": None, "failed": False, "lost": True}
    assert app["name"] == "controller@h1" and app["failed"] and "limit of 32" in app["cause"]


def with_silent_controller(store, command, **settings):
    """It gives the command once the scenario is in that store. Its 9 s are over before the run's 10 s."""
    is_stored = f"[ -e {store}/runs/*/scenario ]"
    script = f"read -r _; until {is_stored}; do sleep 0.05; done; {command}; while read -r _; do :; done"
    routing = {"controller": script, "timeout": "9 s"}
    return ring(duration="10 min", routing=routing, endpoints=[], host_timeout="30 s", **settings)


def test_an_interrupt_ends_the_wait_for_the_first_answer(skein):
    run = skein.start_run(with_silent_controller("data/skein/store", "touch waiting"))
    wait_until((skein.folder / "waiting").exists, "the controller")
    run.signal(signal.SIGINT)
    (app,) = run.result().summary["apps"]
    assert not app["failed"]


@pytest.mark.faults
@pytest.mark.parametrize("victim", ["h0", "h1"])
def test_a_host_lost_in_that_wait_is_lost_before_the_start(skein, victim):
    """The controller kills the host, and with no grace it does not outlive the wait."""
    cluster = LocalCluster(skein, 3)
    store, kill = f"{cluster.folder.name}/h0/store", f"kill -KILL {cluster.pid(victim)}"
    run = skein.start_run(with_silent_controller(store, kill, grace="0 s"), *cluster.options)
    wait_until(lambda: run.status is not None or "has started" in run.output, "the start to fail")
    assert "has started" not in run.output
    assert run.status == 1 and victim in run.stderr


@pytest.mark.parametrize(
    "routing, status",
    [({"controller": "echo '{}'"}, VALID), ({"controller": "sleep 600", "timeout": "100 ms"}, APP_FAILED)],
)
def test_it_may_end_early_but_not_hang(skein, routing, status):
    skein.run(ring(routing=routing, grace="0 s"), "--offline", expect=status)
    wait_until(lambda: not skein.processes(), "its processes to end")


@pytest.mark.alone
def test_ping_feels_it_and_a_late_answer_never_holds(skein):
    never = {"next_hops": [{"node": "s/0/0", "destination": "g", "next": "drop"}]}
    close_way_back = {"weights": [{"from": "s/0/1", "to": "s/0/0", "weight": 100_000}]}
    lines = f"if number == 1: time.sleep(1.2); answer = {never}", f"if number > 1: answer = {close_way_back}"
    apps = [{"on": "a", "command": "ping -i 0.05 v >> pings"}]
    pings = skein.folder / "pings"
    pings.touch()
    settings = ring(1, duration="10 min", routing=controller(skein, *lines), apps=apps, host_timeout="30 s")
    run = skein.start_run(settings, "--hosts", 3)
    wait_until(lambda: f"ttl={255 - 19}" in pings.read_text(), "a reply that came the long way", timeout=180)
    skein("event", "node=s/0/10", "rate=50 Mbit/s")
    skein("stop")
    result = run.result(LATE)
    assert any("of the controller's" in reason for reason in result.summary["reasons"])
    assert views(result)[1]["time_ns"] in views(result)[2]["late"]
    assert not any(row["node"] == "s/0/0" for row in result.packets), "the late answer dropped packets"
    assert_replays_without_it(skein, result)


@pytest.mark.faults
@pytest.mark.parametrize("options", [(), ("--offline",)], ids=["real-time", "offline"])
def test_the_next_host_starts_it_anew(skein, options):
    cluster = LocalCluster(skein, 3)
    routing = controller(
        skein,
        "answer = CLOSE if os.environ['SKEIN_OUT'].endswith('controller@h1') else {}",
        "is_moved = any(link['packets'] > 50 for link in view['links'] if link['to'] == 's/0/19')",
        "if is_moved and number > 3: open('moved', 'w')",
        lag="2 s",
    )
    settings = ring(1, duration="24 h", routing=routing, endpoints=[], host_timeout="30 s")
    run = skein.start_run(settings, *cluster.options, *options)
    wait_until((skein.folder / "controller-1").exists, "the first controller")
    os.kill(cluster.pid("h0"), signal.SIGKILL)
    wait_until((skein.folder / "moved").exists, "the second controller's routes", timeout=180)
    skein("stop", *cluster.options)
    result = run.result(DEGRADED)
    assert not any(app["failed"] for app in result.summary["apps"])
    assert any(row["packets"] for row in loads_of(result, LONG))
    assert {row["rate_bps"] for row in loads_of(result, LONG)} <= {100e6, None}


def test_the_example_moves_traffic_off_a_full_link(skein):
    example = REPOSITORY / "examples/controller"
    assert len((example / "controller.py").read_text().splitlines()) < 60
    drops = [
        skein.run(example / "scenario.toml", "--offline", *options, expect=VALID).summary["synthetic"][
            "queue_full"
        ]
        for options in ((), ("--set", "routing.controller="))
    ]
    assert drops[0] < drops[1] / 2
