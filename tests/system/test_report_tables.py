"""The report's tables: bursts of loss, events, and the busiest nodes and links."""

import os
import re
import signal
from collections import Counter

import pytest

from support.program import DEGRADED
from support.scenario import background_load, endpoint, scenario
from test_report import PING, open_report, texts


def cells(browser, rows):
    return browser.driver.execute_script(
        "return [...document.querySelectorAll(arguments[0])]"
        ".map((row) => [...row.cells].map((cell) => cell.textContent))",
        rows,
    )


def test_each_burst_of_loss_names_its_queue(skein, browser):
    squeeze = {"queue": "10 ms", "up_rate": "10 kbit/s", "down_rate": "10 kbit/s"}
    events = [
        {"at": "0.5 s", "until": "1.5 s", "node": "london", **squeeze},
        {"at": "2.5 s", "until": "3 s", "node": "new-york", **squeeze},
    ]
    result = skein.run(scenario(duration="4 s", events=events, apps=[PING]))
    open_report(browser, result)

    full = [row for row in result.packets if row["from"] == "london" and row["fate"] == "queue_full"]
    counts = Counter(row["bucket"] for row in full)
    bursts = cells(browser, "#bursts tbody tr")
    for bucket, queue in (("uplink", "london's uplink to s/"), ("downlink", "new-york's downlink")):
        named = [burst for burst in bursts if f"the queue of {queue}" in burst[0]]
        assert sum(int(burst[3]) for burst in named) == counts[bucket] > 0
        assert named[0][0] in skein("explain", result.folder, named[0][4]).stdout

    later = next(at for at, burst in enumerate(bursts) if "downlink" in burst[0])
    browser.all("#bursts button")[later].click()
    ticks = [float(text[:-2]) for text in texts(browser.export("Loss")) if re.fullmatch(r"[\d.]+ s", text)]
    assert 1.5 < min(ticks) < max(ticks) < 3.6


def test_choosing_a_pair_does_not_move_the_table(skein, browser):
    endpoints = [endpoint(name) for name in ("london", "new-york", "sydney")]
    apps = [PING, {"on": "london", "command": "ping -q -i 0.1 sydney"}]
    browser.driver.set_window_size(1280, 1800)
    open_report(browser, skein.run(scenario(endpoints=endpoints, apps=apps)))
    rows = browser.all("#pairs tbody tr")
    tops = [row.location["y"] for row in rows]
    assert len(rows) == 4
    for row in rows:
        row.click()
        assert [each.location["y"] for each in rows] == tops


@pytest.mark.no_moves
def test_an_event_is_one_short_line(skein, browser, local_cluster):
    cluster = local_cluster(3)
    rain = {"at": "0.5 s", "until": "1 s", "region": {"lat": 51, "lon": 0, "radius": "99 km"}, "loss": "20 %"}
    endpoints = [endpoint("london", host="h0"), endpoint("new-york", host="h1")]
    settings = scenario(duration="5 s", endpoints=endpoints, events=[rain], apps=[PING])
    run = skein.start_run(settings, *cluster.options)
    skein.wait_for_run_time(run, 1, *cluster.options)
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    result = run.result(DEGRADED)
    open_report(browser, result)

    region, loss = (row[0] for row in cells(browser, "#events tbody tr"))
    assert region == "region = {lat = 51, lon = 0, radius = 99 km}, loss = 20 %"
    more = len(result.summary["hosts"][2]["nodes_down"]) - 3
    assert re.fullmatch(
        rf"satellites = \[\S+ \S+ \S+ and {more} more\], down = true, by = the loss of h2", loss
    )
    text = skein("explain", result.folder, "--to", "new-york").stdout
    assert f": {region}\n" in text and f": {loss}\n" in text


def test_satellites_gateways_and_links_are_each_ranked(skein, browser):
    settings = scenario(
        time={"dilation": 0},
        gateways=[{"name": "hub", "lat": 40, "lon": -4}],
        endpoints=[endpoint("london"), {"name": "new-york", "gateway": "hub"}],
        apps=[{**PING, "command": "ping -q -c 10 -i 0.2 -s 22 new-york"}],
        record={"hops": True},
        **background_load(),
    )
    result = skein.run(settings)
    open_report(browser, result)

    satellites, gateways, links = (cells(browser, f"#nodes table:nth-child({n}) tbody tr") for n in (1, 2, 3))
    ranked = sorted(result.table("nodes"), key=lambda row: -row["packets"])
    assert [row[0] for row in satellites] == [row["node"] for row in ranked if row["node"] != "hub"][:8]
    assert [row[0] for row in gateways] == ["hub"]
    sizes = {row["id"]: row["bytes"] for row in result.packets if row["fate"] == "delivered"}
    carried = Counter()
    for hop in result.table("hops"):
        if not {hop["from"], hop["to"]} & {"london", "new-york"}:
            carried[f"{hop['from']} › {hop['to']}"] += sizes.get(hop["id"], 0)
    assert len(links) == min(8, len(carried)) > 0
    for link, _bar, size in links:
        assert float(size.removesuffix(" B")) == pytest.approx(carried[link])


def test_an_event_that_a_stopped_run_never_reached_is_left_out(skein, browser):
    events = [{"at": at, "node": "london", "delay": "1 ms"} for at in ("0 s", "500 s")]
    apps = [{"on": "london", "name": "brief", "command": "sleep 0.2"}]
    open_report(browser, skein.run(scenario(duration="600 s", events=events, apps=apps, end_with="brief")))
    assert len(cells(browser, "#events tbody tr")) == 1
