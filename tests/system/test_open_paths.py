"""No table, page or command shows a path that a packet could not take."""

import csv
import io
import os
import signal

import pytest
from support.offline import MS, event, send, stream, world
from support.program import DEGRADED
from support.scenario import endpoint, scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until
from test_pages import ping
from test_report import open_report
from test_view import stop, wait_for_text

SECOND = 10**9
GROUND = {
    "time": {"dilation": 0},
    "gateways": [{"name": "hub", "lat": 40, "lon": -4}],
    "endpoints": [endpoint("london"), {"name": "server", "gateway": "hub"}],
}


def sender(on, to):
    """It does not stop for want of answers. Untrapped, bash ignores a SIGINT that comes as `sleep` ends."""
    return {
        "on": on,
        "name": f"{on}-{to}",
        "command": f"bash -c 'trap exit INT; while sleep 0.05; do echo >/dev/udp/{to}/9; done'",
    }


def routes(view):
    return {
        (pair["from"], pair["to"]): pair["route"]
        for pair in (view.json("traffic.json") or {}).get("pairs", [])
    }


def sampled(result, ends):
    return {row["time_ns"] for row in result.table("paths") if (row["from"], row["to"]) == ends}


@pytest.mark.parametrize("subject", ["node=server", "node=hub", 'link=["server", "hub"]'])
def test_a_server_that_is_taken_down_in_mid_run_has_no_path(skein, subject):
    ways = [("server", "london"), ("london", "server")]
    run = skein.start_run(
        scenario(duration="600 s", apps=[sender(*way) for way in ways], **GROUND), *ANY_PORT
    )
    view = View(run)
    wait_until(lambda: all(routes(view).get(way) for way in ways), "both paths")
    skein.wait_for_run_time(run, 1.1)
    skein("event", subject, "down=true")
    wait_until(lambda: not any(routes(view).values()), "the paths to go")
    wait_until(lambda: view.json("state.json")["down"] == ["server"], "the view to say why")
    down_ns = view.json("state.json")["summary"]["time_ns"]
    skein.wait_for_run_time(run, down_ns / SECOND + 1.1)
    result = stop(run)
    assert all(max(sampled(result, way), default=0) <= down_ns for way in ways)


def test_the_live_page_says_that_a_server_is_down(skein, browser):
    run = skein.start_run(scenario(duration="600 s", apps=[sender("server", "london")], **GROUND), *ANY_PORT)
    browser.open(View(run).url + "#from=server&to=london")
    wait_for_text(browser, "#route", "server › hub")
    skein("event", "node=server", "down=true", "for=5s")
    wait_for_text(browser, "#pair-news", "server: a server, and is down")
    wait_for_text(browser, "#reasons", "^down: server")
    wait_for_text(browser, "#route", "^$")
    wait_for_text(browser, "#pair-news", "server: a server, with no satellite")
    wait_for_text(browser, "#route", "server › hub")
    browser.assert_no_errors()


@pytest.mark.faults
def test_no_path_leads_to_an_endpoint_that_was_lost_with_its_host(skein, local_cluster):
    cluster, way = local_cluster(3), ("london", "server")
    settings = {
        **GROUND,
        "endpoints": [endpoint("london", host="h0"), {**GROUND["endpoints"][1], "host": "h2"}],
    }
    run = skein.start_run(
        scenario(duration="600 s", apps=[sender(*way)], **settings), *cluster.options, *ANY_PORT
    )
    view = View(run)
    wait_until(lambda: routes(view).get(way), "the path")
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    down_ns = wait_until(lambda: view.json("state.json")["summary"]["hosts"][2]["down_at_ns"], "the loss")
    skein.wait_for_run_time(run, down_ns / SECOND + 2.5, *cluster.options)
    assert routes(view)[way] == []
    assert max(sampled(stop(run, DEGRADED), way), default=0) <= down_ns


def test_the_report_draws_no_pair_on_a_path_that_it_has_lost(skein, browser):
    ends = [*GROUND["endpoints"], endpoint("madrid")]
    apps = [ping("madrid", 0.01), sender("server", "london")]
    events = [{"at": "1.5 s", "node": "server", "down": True}]
    result = skein.run(scenario(duration="4 s", apps=apps, events=events, **{**GROUND, "endpoints": ends}))
    open_report(browser, result)
    slider = browser.all("#map input")[0]
    browser.driver.execute_script("arguments[0].value = arguments[0].max; arguments[0].oninput()", slider)
    assert "At 4.0 s" in browser.text("#map")
    (others,) = browser.all("#map path[stroke='#0072b2']")
    assert others.get_attribute("d").count("M") == 2, "london and madrid, each way"


@pytest.mark.parametrize("ends", [("london", "new-york"), ("new-york", "london")])
def test_the_command_gives_no_path_over_a_link_that_loses_everything(skein, ends):
    events = [{"at": "1 s", "until": "2 s", "node": "london", "loss": "100 %"}]
    text = skein("path", skein.write(scenario(events=events)), *ends, "--step", "1 s").stdout
    rows = list(csv.DictReader(io.StringIO(text)))
    assert [(bool(row["delay_ns"]), ">" in row["path"]) for row in rows] == [
        (True,) * 2,
        (False,) * 2,
        (True,) * 2,
    ]


@pytest.mark.faults
def test_no_path_crosses_a_host_that_is_dead_but_not_yet_cut(skein, local_cluster):
    cluster, way = local_cluster(3), ("london", "server")
    ends = [endpoint("london", host="h0"), {**GROUND["endpoints"][1], "host": "h2"}]
    settings = scenario(duration="600 s", apps=[sender(*way)], **{**GROUND, "endpoints": ends})
    run = skein.start_run(settings, *cluster.options, *ANY_PORT)
    view = View(run)
    skein.wait_for_run_time(run, 2.1, *cluster.options)
    os.kill(cluster.pid("h2"), signal.SIGSTOP)  # Its connections stay open, so only its silence tells.
    try:
        down_ns = wait_until(lambda: view.json("state.json")["summary"]["hosts"][2]["down_at_ns"], "the loss")
    finally:
        os.kill(cluster.pid("h2"), signal.SIGKILL)
    times = sampled(stop(run, DEGRADED), way)
    assert times and max(times) < down_ns - SECOND, "a host is cut after 2 s of silence"


def world_with_outages(length):
    return world(
        time={"epoch": "20 ms"}, handover={"slot": "1 s", "outage": length, "outage_every_slot": True}
    )


def world_with_a_trace(skein):
    (skein.folder / "loss.csv").write_text("time,loss\n0 s,0 %\n1 s,100 %\n1.007 s,0 %\n9 s,0 %\n")
    return world({"trace": "loss.csv"})


@pytest.mark.parametrize(
    "settings, opens_ms",
    [
        (lambda _: world(events=[event(1000 * MS, 1007 * MS, node="a", down=True)]), 1007),
        (lambda _: world(events=[event(1000 * MS, 1007 * MS, node="a", loss="100 %")]), 1007),
        (lambda _: world_with_outages("7 ms"), 1007),
        (lambda _: world_with_outages("130 ms"), 1130),
        (world_with_a_trace, 1007),
    ],
    ids=["down", "loss", "handover", "long-handover", "trace"],
)
def test_a_pair_that_is_in_an_outage_is_sampled_as_that_ends(skein, settings, opens_ms):
    result = send(skein, settings(skein), stream("a", "v", every=10 * MS, until=1500 * MS), hosts=2)
    assert sampled(result, ("a", "v")) == {opens_ms * MS, 1600 * MS}


def test_a_run_whose_packets_expire_is_not_told_to_look_for_a_missing_path(skein):
    (skein.folder / "packets.csv").write_text("sent_ns,from,to,bytes,ttl\n1000,a,v,100,1\n")
    done = skein("run", skein.write(world()), "--offline", "--packets", skein.folder / "packets.csv")
    assert "1 whose TTL ran out" in done.stdout and "skein path" not in done.stderr
