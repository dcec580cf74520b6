"""The pages show the pair and the moment that they name, and say why where they show none."""

import os
import re
import signal

from support.scenario import endpoint, scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until
from test_live_page import PRESENT, watch
from test_pages import THREE, ping
from test_report import open_report
from test_view import wait_for_text

TO_ALL = """
import socket, time
out = socket.socket(type=socket.SOCK_DGRAM)
while True:
    for number in range(17):
        out.sendto(b"x", (f"10.0.0.{number + 1}", 9))
    time.sleep(0.5)
"""
# Of 1,000 packets, 90 were delivered, and 10 were dropped late.
WITH_LATE_DROPS = """
const ask = fetch;
window.fetch = async (path, options) => {
  const response = await ask(path, options);
  if (path !== 'state.json') return response;
  const state = await response.json();
  Object.assign(state.summary.real, {offered: 1000, delivered: 90, late: 25, late_drops: 10});
  return new Response(JSON.stringify(state));
};
"""


def test_a_long_drain_leaves_the_figures_of_the_time_that_the_page_names(skein, browser):
    slow = {"up_rate": "10 kbit/s", "down_rate": "5 kbit/s", "queue": "30 s", "access_delay": "10 s"}
    ends = [endpoint("london", **slow), endpoint("new-york", **slow), endpoint("madrid"), endpoint("rome")]
    apps = [
        {"on": "london", "command": "ping -q -l 30 -c 30 -s 1222 new-york"},
        {"on": "madrid", "command": "ping -q -i 0.1 rome"},
    ]
    run = watch(skein, browser, endpoints=ends, apps=apps, duration="3 s", time={"dilation": 0})
    browser.driver.execute_script("location.hash = 'from=madrid&to=rome'")
    wait_for_text(browser, "#pair-name", "madrid")
    run.result(expect=None)
    wait_for_text(browser, "#pair-news", "At 3.0")
    assert "one way" in browser.text("#pair-news"), browser.text("#pair-news")


def test_the_figures_of_a_stop_are_not_called_the_present_in_its_grace(skein, browser):
    lingering = "trap '' INT; touch ready; until [ -e over ]; do sleep 0.1; done"
    apps = [ping("new-york"), {"on": "london", "command": lingering}]
    run = watch(skein, browser, apps=apps, grace="60 s")
    wait_for_text(browser, "#pair-news", "over the last second")
    wait_until((skein.folder / "ready").exists, "the application")
    run.signal(signal.SIGINT)
    wait_for_text(browser, "#pair-news", r"At [\d.]+ s")
    assert "draining" in browser.text("#clock")
    assert not re.search(PRESENT, browser.text("#pair-news") + browser.text("#pairs"))
    (skein.folder / "over").touch()
    run.result()


def test_the_report_follows_its_address(skein, browser):
    result = skein.run(scenario(duration="3 s", endpoints=THREE, apps=[ping("madrid"), ping("new-york")]))
    page, choices = (result.folder / "report.html").as_uri(), "#from=london&to=madrid&filter=mad&zoom=1_2"

    def shown():
        return browser.text("body"), browser.all("#filter")[0].get_property("value")

    browser.open(page + choices)
    expected, plot = shown(), browser.export("Loss")
    browser.open("about:blank")
    browser.open(f"{page}#from=london&to=new-york")
    browser.driver.execute_script("location.hash = arguments[0]", choices)
    wait_until(lambda: shown() == expected, "the other pair")
    assert browser.export("Loss") == plot


def test_a_click_on_a_burst_takes_the_map_there(skein, browser):
    fade = {"at": "4 s", "until": "6 s", "node": "london", "loss": 1}
    open_report(browser, skein.run(scenario(duration="6 s", events=[fade], apps=[ping("new-york", 0.05)])))
    button = browser.all("#bursts button")[0]
    button.click()
    burst_s, map_s = float(button.text.split()[0]), float(re.search(r"At (\S+) s", browser.text("#map"))[1])
    assert 2 < map_s <= burst_s + 0.1


def test_a_sweep_in_which_no_run_counts_says_why(skein):
    apps = [{"on": "london", "name": "probe", "command": "exit 9"}]
    skein("sweep", skein.write(scenario(duration="3 s", apps=apps)), "--out", "study", expect=None)
    assert "probe exited with status 9" in (skein.folder / "study/sweep.html").read_text()


def test_the_tile_of_late_packets_divides_as_the_verdict_does(skein, browser):
    run = watch(skein, browser)
    assert skein.wait_for_run_time(run, 0.1)["real"]["late_drops"] == 0
    browser.driver.execute_script(WITH_LATE_DROPS)
    wait_for_text(browser, "#headline", r"Late real packets\s+25(\.0)?%")


def test_a_pair_that_is_not_followed_is_not_called_quiet(skein, browser):
    (skein.folder / "send.py").write_text(TO_ALL)
    names = [f"e{number}" for number in range(17)]
    endpoints = [{**endpoint("london"), "name": name} for name in names]
    apps = [{"on": names, "command": "/usr/bin/python3 send.py"}]
    view = View(watch(skein, browser, endpoints=endpoints, apps=apps))
    wait_for_text(browser, "#pair-note", "Only 256 pairs")
    followed = {(pair["from"], pair["to"]) for pair in view.json("traffic.json")["pairs"]}
    other = next((a, b) for a in names for b in names if a != b and (a, b) not in followed)
    browser.driver.execute_script("location.hash = arguments[0]", "#from={}&to={}".format(*other))
    wait_for_text(browser, "#pair-news", "Not among the pairs")


def test_a_late_views_counters_have_no_losses_without_their_deliveries(skein, local_cluster):
    cluster = local_cluster(3)
    endpoints = [endpoint("london", host="h0", loss=0.5), endpoint("new-york", host="h2")]
    run = skein.start_run(
        scenario(duration="600 s", endpoints=endpoints, apps=[ping("new-york", 0.02)]), *cluster.options
    )

    def summary():
        return skein.wait_for_run_time(run, 0.1, *cluster.options)

    delivered = wait_until(lambda: (count := summary()["real"]["delivered"]) > 100 and count, "pings")
    skein.wait_for_run_time(run, summary()["time_ns"] / 1e9 + 1, *cluster.options)
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    down_ns = wait_until(lambda: summary()["hosts"][2]["down_at_ns"], "the loss")
    opened_ns = skein.wait_for_run_time(run, down_ns / 1e9 + 3, *cluster.options)["time_ns"]
    view = View(skein.start("status", *cluster.options, *ANY_PORT))
    wait_until(lambda: (view.json("traffic.json") or {}).get("pairs"), "the pair")
    assert view.metric("skein_packets_total", kind="real", fate="delivered") >= delivered
    pair = {"from": "london", "to": "new-york"}

    def losses():
        fates = ("no_link", "host_lost")
        return sum(view.metric("skein_pair_packets_total", fate=fate, **pair) for fate in fates)

    counted = wait_until(losses, "the losses")
    skein("stop", *cluster.options, expect=None)
    rows = [row for row in run.result(expect=None).packets if row["from"] == "london"]
    assert view.metric("skein_pair_packets_total", fate="delivered", **pair) == 0
    assert counted <= sum(row["sent_ns"] >= down_ns for row in rows)
    # Each host reports its own losses. No more come now, so later ones cannot stand in for the earlier.
    earlier = sum(down_ns <= row["sent_ns"] < opened_ns for row in rows)
    later = sum(row["sent_ns"] >= opened_ns for row in rows)
    wait_until(lambda: losses() >= 0.8 * earlier + later > later, "the losses from before the view opened")
