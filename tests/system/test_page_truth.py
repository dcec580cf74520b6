"""The live page and the rankings when things go wrong, or go only one way."""

import os
import signal
import time

import pytest
from support.scenario import background_load, endpoint, scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until
from test_live_page import listed, watch
from test_pages import ping
from test_view import APART, wait_for_text


@pytest.mark.alone
def test_a_suspended_skein_is_not_live_and_a_click_mixes_no_pairs(skein, browser):
    run = watch(skein, browser, apps=[ping("new-york")])
    names = wait_until(lambda: len(listed(browser)) == 2 and listed(browser), "pairs")
    browser.figure("Loss")
    run.process.send_signal(signal.SIGSTOP)
    since = time.monotonic()
    browser.all("#pairs tbody tr")[1].click()
    assert browser.text("#pair-name") == names[1] and not browser.all("#pair-plots")[0].is_displayed()
    wait_for_text(browser, "#verdict", "disconnected")
    assert time.monotonic() - since < 8, "it waited as long as for a large document"

    run.process.send_signal(signal.SIGCONT)
    wait_for_text(browser, "#clock", r"^\d")
    assert f"Loss, {names[1]}" in browser.export("Loss")


def test_an_endpoint_that_is_down_says_so(skein, browser):
    watch(skein, browser, apps=[ping("new-york")], time={"dilation": 0})
    wait_for_text(browser, "#pair-news", "london: no handover so far")
    skein("event", "node=london", "down=true", "for=10s")
    wait_for_text(browser, "#pair-news", r"london: lost s/\d+/\d+ [\d.]+ s ago, and has no satellite")
    wait_for_text(browser, "#pair-news", r"london: gained s/\d+/\d+ [\d.]+ s ago")


def test_a_terminal_that_never_had_a_satellite_says_so(skein, browser):
    watch(
        skein,
        browser,
        endpoints=[endpoint("london"), {"name": "pole", "lat": 85, "lon": 0}],
        apps=[ping("pole")],
    )
    wait_for_text(browser, "#pair-news", "pole: has no satellite")
    assert "london: has no" not in browser.text("#pair-news")


@pytest.mark.alone
def test_a_view_that_opens_after_a_loss_shows_no_loss_before_it(skein, local_cluster):
    cluster = local_cluster(3)
    endpoints = [{**APART[0], "loss": "20 %"}, APART[1]]
    sender = "import socket, time\nwhile time.sleep(0.01) is None:"
    sender += " socket.socket(type=socket.SOCK_DGRAM).sendto(b'x', ('new-york', 9))"
    apps = [{"on": "london", "command": f'/usr/bin/python3 -c "{sender}"'}]
    run = skein.start_run(scenario(duration="600 s", endpoints=endpoints, apps=apps), *cluster.options)
    skein.wait_for_run_time(run, 3, *cluster.options)
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    view = View(skein.start("status", *cluster.options, *ANY_PORT))

    def sent():
        pairs = (view.json("traffic.json") or {"pairs": []})["pairs"]
        ends = [pair["ends"] for pair in pairs if pair["from"] == "london"]
        return ends and view.json("pair/{}/{}.json".format(*ends[0]))["pair"]["time_ns"]

    assert min(wait_until(sent, "london's packets")) >= 2e9


@pytest.mark.parametrize("hosts", [1, 2])
def test_a_gateway_counts_what_comes_down_to_it(skein, hosts):
    settings = scenario(
        time={"dilation": 0},
        gateways=[{"name": "hub", "lat": 40, "lon": -4}],
        endpoints=[endpoint("london"), {"name": "new-york", "gateway": "hub"}],
        apps=[{"on": "london", "command": "ping -q -c 10 -i 0.1 new-york"}],
        terminals=background_load()["terminals"],
        traffic=[{"from": "users", "to": "gateway", "rate": "800 kbit/s", "size": "100 B"}],
    )
    result = skein.run(settings, "--hosts", hosts)
    (hub,) = (row for row in result.table("nodes") if row["node"] == "hub")
    synthetic, real = (result.summary[kind]["delivered"] for kind in ("synthetic", "real"))
    assert synthetic > 1000 and real > 0
    assert (hub["packets"], hub["bytes"]) == (synthetic + real, 100 * synthetic + 84 * real)
