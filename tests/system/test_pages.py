"""What a reader does with the report and the live view: finding a pair, reading it, and taking it away."""

import os
import re
import signal
from statistics import median
from xml.etree import ElementTree

import pytest
from selenium.webdriver import ActionChains

from support.program import BAD_INPUT, DEGRADED
from support.scenario import endpoint, scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until
from test_report import BLUE, SVG, drawn_top, drawn_values, open_report, texts
from test_view import APART, stop, wait_for_text

GREEN, DARK, PURPLE = "#009e73", "#333333", "#cc79a7"
SLOTS = {
    "time": {"dilation": 15},
    "handover": {"slot": "15 s", "outage": "60 ms", "outage_every_slot": True},
}
THREE = [endpoint("london"), endpoint("new-york"), endpoint("madrid")]


def ping(target, interval=0.2):
    return {"on": "london", "name": target, "command": f"ping -q -i {interval} {target}"}


def pick(browser, words):
    browser.all("#filter")[0].send_keys(words)
    wait_until(lambda: len(browser.all("#pairs tbody tr")) == 2, "the filter")
    next(row for row in browser.all("#pairs tbody tr") if row.text.startswith(words)).click()


def marks(svg, colour, dash):
    """The top and the length of each mark."""
    paths = ElementTree.fromstring(svg).findall(
        f"{SVG}g/{SVG}path[@stroke='{colour}'][@stroke-dasharray='{dash}']"
    )
    return [
        tuple(map(float, each)) for path in paths for each in re.findall(r",([\d.]+)v([\d.]+)", path.get("d"))
    ]


def test_a_pings_throughput_is_what_it_sends(skein, browser):
    open_report(browser, skein.run(scenario(duration="4 s", apps=[ping("new-york")])))
    svg = browser.export("Throughput")
    assert median(drawn_values(svg, GREEN, "stroke")) == pytest.approx(5 * 84 * 8 / 1e6, rel=0.21)
    assert {"Throughput, london → new-york", "Run time (s)", "Throughput (Mbit/s)"} <= set(texts(svg))


def test_both_ends_marks_show_and_an_outage_is_no_handover(skein, browser):
    result = skein.run(scenario(duration="10 s", apps=[ping("new-york")], **SLOTS))
    open_report(browser, result)
    svg = browser.export("One-way delay")
    rows = result.table("handovers") + result.table("handovers_after_end")
    rows = [row for row in rows if row["time_ns"] <= result.summary["time_ns"]]
    for name, colour in (("london", DARK), ("new-york", PURPLE)):
        kept = [row["from"] == row["to"] for row in rows if row["endpoint"] == name]
        assert len(marks(svg, colour, "1 2")) == kept.count(True) > 0
        assert len(marks(svg, colour, "4 3")) == kept.count(False) > 0
    (top, length), (lower_top, _) = marks(svg, DARK, "1 2")[0], marks(svg, PURPLE, "1 2")[0]
    assert top + length <= lower_top


@pytest.mark.alone
def test_the_report_tells_causes_apart(skein, browser):
    london = endpoint("london", access_jitter="10 ms", loss="10 %")
    events = [{"at": "1 s", "until": "2 s", "node": "london", "rate": "50 kbit/s", "queue": "200 ms"}]
    apps = [{"on": "london", "command": "ping -q -i 0.01 -l 20 -s 500 new-york"}]
    result = skein.run(scenario(endpoints=[london, endpoint("new-york")], events=events, apps=apps))
    open_report(browser, result)

    assert {"jitter", "queueing", "event"} <= set(texts(browser.export("One-way delay")))
    legend = set(texts(browser.export("Loss")))
    assert {"queue full", "random loss"} <= legend and "host lost" not in legend
    assert "node = london, queue = 200 ms, rate = 50 kbit/s 1 s 2 s" in browser.text("#events")
    most = max(row["up_queue_ns"] for row in result.table("links") if row["endpoint"] == "london")
    assert drawn_top(browser.export("Backlog"), BLUE, "stroke") == pytest.approx(most / 1e6, rel=0.01)
    assert drawn_top(browser.export("Distribution of delay"), BLUE, "stroke") == pytest.approx(100, rel=0.01)

    there = [row for row in result.packets if (row["from"], row["to"]) == ("london", "new-york")]
    delays = sorted(
        row["released_ns"] - row["sent_ns"] + row["lag_ns"] for row in there if row["released_ns"]
    )
    bins = [row for row in result.table("delays") if row["from"] == "london"]
    binned = [row["delay_ns"] for row in bins for _ in range(row["packets"])]
    assert binned == pytest.approx(delays, rel=1 / 256)

    options = ("--to", "new-york", "--between", "1s", "2s")
    text = skein("explain", result.folder, *options).stdout
    assert text == skein("explain", "last", *options).stdout
    then = [row for row in there if 1e9 <= row["sent_ns"] < 2e9]
    full = sum(row["fate"] == "queue_full" for row in then)
    assert re.search(rf"packets +{len(then)} +{len(there) - len(then)}\n", text)
    assert re.search(rf" {full} lost, .*the queue of london's uplink", text), text
    assert "event until 2.000000 s: node = london" in text and "london's uplink peaked at" in text
    assert "new-york" in skein("explain", "last", "--to", "new-yrok", expect=BAD_INPUT).stderr
    assert "unit" in skein("explain", "last", "--between", 1, 2, expect=BAD_INPUT).stderr


def test_the_choice_and_the_zoom_survive_a_refresh(skein, browser):
    open_report(browser, skein.run(scenario(endpoints=THREE, apps=[ping("new-york", 0.05), ping("madrid")])))
    plot = browser.all("#pair-plots .u-over")[0]
    ActionChains(browser.driver).drag_and_drop_by_offset(plot, 100, 0).perform()
    pick(browser, "madrid")
    zoomed = texts(browser.export("Loss"))
    assert "0 s" not in zoomed and "Loss, madrid → london" in zoomed

    browser.driver.refresh()
    assert browser.text("#pair-name") == "madrid → london" and len(browser.all("#pairs tbody tr")) == 2
    assert texts(browser.export("Loss")) == zoomed
    browser.assert_no_errors()


def test_the_live_view_says_how_a_pair_is_doing_and_keeps_its_plots(skein, browser):
    apps = [ping("new-york"), ping("madrid")]
    run = skein.start_run(scenario(duration="600 s", endpoints=THREE, apps=apps, **SLOTS), *ANY_PORT)
    browser.driver.set_window_size(960, 1800)
    browser.open(View(run).url)
    wait_for_text(browser, "#pair-news", r"\d ms one way · (2.69|3.36) kbit/s over the last second")
    wait_for_text(
        browser, "#pair-news", r"london: handed over to s/\d+/\d+ [\d.]+ s ago, with an outage of 60 ms"
    )
    wait_for_text(browser, "#pair-news", r"new-york: .* Next (handover, to s/\d+/\d+|outage.*), in [\d.]+ s")
    heights = browser.driver.execute_script(
        "return [...document.querySelectorAll('#nodes td, #hosts td')].map((cell) => cell.offsetHeight)"
    )
    assert max(heights) < 35, "a name is broken over lines"

    stop(run)
    wait_for_text(browser, "#clock", "ended at")
    pick(browser, "madrid")
    wait_for_text(browser, "#pair-name", "madrid → london")
    assert "Loss, madrid → london" in texts(browser.export("Loss"))


def test_failures_are_named_while_the_run_goes_on(skein, browser, local_cluster):
    cluster = local_cluster(3)
    apps = [ping("new-york"), {"on": "london", "name": "broken", "command": "exit 3"}]
    run = skein.start_run(scenario(duration="600 s", endpoints=APART, apps=apps), *cluster.options)
    browser.open(View(skein.start("status", *cluster.options, *ANY_PORT)).url)
    wait_for_text(browser, "#reasons", "application broken failed with status 3")
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    wait_for_text(browser, "#reasons", "lost with h2: new-york\n")
    apps = stop(run, DEGRADED).summary["apps"]
    assert [app["name"] for app in apps] == ["broken", "new-york"]
