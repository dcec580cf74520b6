"""Ways of looking at a result: report.html in a browser, `skein explain`, tshark and pandas."""

import os
import re
import signal
import runpy
import subprocess
import sys
import time
from collections import defaultdict
from statistics import mean
from xml.etree import ElementTree

import pytest
from selenium.webdriver import ActionChains

from support.offline import MS, send, stream, world
from support.program import BAD_INPUT, DEGRADED, LATE, REPOSITORY
from support.scenario import SHELL, background_load, endpoint, scenario
from support.waiting import wait_until
from test_background_limits import ring

SVG = "{http://www.w3.org/2000/svg}"
BLUE, PALE_BLUE, ORANGE, RED = "#0072b2", "#bfe0f5", "#e69f00", "#d55e00"
PING = {"on": "london", "name": "ping", "command": "ping -q -i 0.01 new-york"}
HANDOVERS = {
    "time": {"dilation": 100, "epoch": "100 ms"},
    "handover": {"slot": "50 s", "outage": "60 ms"},
}


def open_report(browser, result):
    browser.open((result.folder / "report.html").as_uri())
    assert browser.text("#verdict") == result.summary["verdict"]
    lost = [
        f"endpoints lost with {host['name']}: {', '.join(each['name'] for each in host['endpoints_down'])}"
        for host in result.summary["hosts"]
        if host["endpoints_down"]
    ]
    blame = [result.summary["blame"]["text"]] if result.summary.get("blame") else []
    expected = lost + result.summary["reasons"] + blame + result.summary["warnings"]
    assert [item.text for item in browser.all("#reasons li")] == expected


def texts(svg):
    return [element.text for element in ElementTree.fromstring(svg).iter(f"{SVG}text")]


def drawn_values(svg, colour, attribute="fill"):
    """The values along an exported curve, read off the figure's own vertical axis."""
    root = ElementTree.fromstring(svg)
    ticks = [(float(tick.get("y")) - 4, float(tick.text)) for tick in root.findall("*[@text-anchor='end']")]
    (zero_y, _), (top_y, top) = ticks[0], ticks[-1]
    curve = root.find(f"{SVG}g/{SVG}path[@{attribute}='{colour}']").get("d")
    return [top * (zero_y - float(y)) / (zero_y - top_y) for y in re.findall(r",([\d.]+)", curve)]


def drawn_top(svg, colour, attribute="fill"):
    return max(drawn_values(svg, colour, attribute))


COUNT_PURPLE_BARS = """
const canvas = arguments[0].querySelector('canvas');
const row = canvas.getContext('2d').getImageData(0, canvas.height / 2, canvas.width, 1).data;
const isPurple = (x) => row[4 * x] > row[4 * x + 1] + 20;
return [...Array(canvas.width).keys()].filter((x) => isPurple(x) && !isPurple(x - 1)).length;
"""


def test_the_plot_of_a_long_run_shows_every_brief_loss(skein, browser):
    packets = stream("a", "v", 200 * MS, 300_000 * MS)
    packets += stream("a", "v", 31_700 * MS, 300_000 * MS, 17_300 * MS, ttl=1)
    open_report(
        browser, send(skein, world(duration="300 s", time={"dilation": 0, "epoch": "100 ms"}), packets)
    )
    figure = browser.figure("Loss")
    wait_until(lambda: browser.driver.execute_script(COUNT_PURPLE_BARS, figure) == 9, "a bar for each loss")


@pytest.mark.alone
def test_the_report_draws_what_the_tables_hold(skein, browser):
    result = skein.run(scenario(apps=[PING], **HANDOVERS, **background_load()), "--hosts", 2)
    open_report(browser, result)

    assert browser.text("#pair-name") == "london → new-york"
    there = [row for row in result.packets if row["from"] == "london" and row["to"] == "new-york"]
    assert f"london → new-york {len(there)} " in browser.text("#pairs")
    delay = browser.export("One-way delay")
    intervals = defaultdict(list)
    for row in there:
        if row["fate"] == "delivered":
            intervals[row["sent_ns"] // 100_000_000].append(row)
    layers = {
        PALE_BLUE: lambda row: row["propagation_ns"],
        ORANGE: lambda row: row["due_ns"] - row["sent_ns"],
        RED: lambda row: row["released_ns"] - row["sent_ns"] + row["lag_ns"],
    }
    # Each interval is a step of two points, placed to a tenth of a pixel.
    resolution = drawn_top(delay, BLUE, "stroke") / 1000
    for colour, height_ns in layers.items():
        means = [mean(map(height_ns, rows)) / 1e6 for _, rows in sorted(intervals.items())]
        assert drawn_values(delay, colour)[::2] == pytest.approx(means, abs=resolution)
    assert {"propagation", "queueing", "emulator error", "london handover"} <= set(texts(delay))
    assert {"h0", "h1"} <= set(texts(browser.export("Late releases")))
    assert max(result.table("nodes"), key=lambda row: row["packets"])["node"] in browser.text("#nodes")
    assert re.search(r"london › s/\d+/\d+ › .*new-york", browser.text("#map"))
    first_s = next(row["time_ns"] for row in result.table("paths") if row["from"] == "london") / 1e9
    title = f"Paths, london → new-york, at {first_s:.1f} s"
    assert texts(browser.export("Paths")) == [title, "london", "new-york"]

    browser.all("#pairs tbody tr")[1].click()
    assert browser.text("#pair-name") == "new-york → london"
    assert re.search(r"new-york › .* › london", browser.text("#map"))
    browser.assert_no_errors()


def test_zooming_one_plot_zooms_the_others_and_their_exports(skein, browser):
    open_report(browser, skein.run(scenario(apps=[PING])))
    assert "0 s" in texts(browser.export("Loss"))
    plot = browser.all("#pair-plots .u-over")[0]
    ActionChains(browser.driver).drag_and_drop_by_offset(plot, 100, 0).perform()
    assert "0 s" not in texts(browser.export("Loss"))
    ActionChains(browser.driver).double_click(plot).perform()
    assert "0 s" in texts(browser.export("Loss"))


@pytest.mark.alone
def test_a_late_run_shows_its_stall(skein, browser):
    run = skein.start_run(scenario(duration="600 s", apps=[PING], **background_load()))
    skein.wait_for_run_time(run, 1)
    stalled = skein.processes()
    for number in (signal.SIGSTOP, signal.SIGCONT):
        for pid in stalled:
            os.kill(pid, number)
        time.sleep(0.3)
    skein.wait_for_run_time(run, skein.wait_for_run_time(run, 1)["time_ns"] / 1e9 + 2)
    run.signal(signal.SIGINT)
    open_report(browser, run.result(LATE))
    assert drawn_top(browser.export("Late releases"), BLUE, "stroke") > 1


def test_a_run_with_a_lead_shows_what_was_left_of_it(skein, browser):
    settings = scenario(duration="2 s", apps=[PING], background={"lead": "3 s"}, **background_load())
    open_report(browser, skein.run(settings))
    assert 0 < drawn_top(browser.export("Lead left"), BLUE, "stroke")


def test_a_run_with_a_lead_shows_its_rough_packets_and_its_check(skein, browser):
    overload = stream("e0", "e5", 100_000, 300_000_000)
    result = send(skein, ring(45, background={"lead": "500 ms"}), overload, expect=(0, 4))
    open_report(browser, result)
    assert result.summary["real"]["rough"] > 0 and " rough" in browser.text("#headline")
    assert "e0 → e5" in browser.text("#check-table")


def test_a_degraded_run_shows_the_lost_host(skein, browser, local_cluster):
    cluster = local_cluster(3)
    # Only a packet that is inside a host when it dies is unconfirmed. The delay always keeps some there.
    endpoints = [endpoint("london", host="h0"), endpoint("new-york", host="h1", access_delay="400 ms")]
    run = skein.start_run(scenario(duration="6 s", apps=[PING], endpoints=endpoints), *cluster.options)
    skein.wait_for_run_time(run, 1, *cluster.options)
    os.kill(cluster.pid("h1"), signal.SIGKILL)
    result = run.result(DEGRADED)
    open_report(browser, result)

    assert "h1 down at" in browser.text("#hosts")
    loss = browser.export("Loss")
    assert "h1 down" in texts(loss) and drawn_top(loss, RED) == pytest.approx(100, rel=0.01)
    lost = next(row for row in result.packets if row["detail"] == "unconfirmed")
    assert "may have arrived" in skein("explain", result.summary["run"], lost["id"], *cluster.options).stdout


def test_names_stay_text(skein, browser):
    name = "</script></title><script>document.title='run'</script> {{data}} <!-- &amp;"
    gateway = '=1+1, "<img src=x onerror=alert(1)>"'
    result = skein.run(
        scenario(
            name=name,
            gateways=[{"name": gateway, "lat": 48, "lon": 2}],
            endpoints=[endpoint("london"), {"name": "new-york", "gateway": gateway}],
            apps=[PING],
        )
    )
    open_report(browser, result)

    assert browser.text("#name") == name and browser.driver.title.startswith(name)
    assert gateway in browser.text("#map") and gateway in browser.text("#nodes")
    assert browser.all("img") == []
    assert result.table("nodes")[-1]["node"] == f"'{gateway}"


def test_report_writes_the_same_page_from_an_id_or_a_folder(skein, browser):
    result = skein.run(scenario(**background_load()), "--offline")
    open_report(browser, result)
    assert "No real packet" in browser.text("#pair-note")

    page = (result.folder / "report.html").read_bytes()
    (result.folder / "report.html").unlink()
    for run in (result.summary["run"], result.folder):
        assert (skein.folder / skein("report", run).stdout.strip()).read_bytes() == page
    assert "summary.json" in skein("report", skein.folder, expect=BAD_INPUT).stderr
    skein("report", "no-such-run", expect=BAD_INPUT)


def assert_hops_add_up(text, packet):
    hops = re.findall(r"^ *\d+  (\S+) > (\S+) .* ([\d.]+) ms +([\d.]+) ms(?:  <-.*)?$", text, re.MULTILINE)
    assert len(hops) == packet["hops"]
    assert [packet["from"], *(hop[1] for hop in hops)] == [*(hop[0] for hop in hops), packet["to"]]
    total_ms = sum(float(wait) + float(delay) for _, _, wait, delay in hops)
    assert total_ms == pytest.approx((packet["due_ns"] - packet["sent_ns"]) / 1e6, abs=0.001 * len(hops))


def test_explain_accounts_for_a_delay_and_a_loss(skein):
    result = skein.run(scenario(apps=[PING], record={"hops": True}, **HANDOVERS), "--hosts", 2)

    packet = next(row for row in result.packets if row["fate"] == "delivered" and row["protocol"] == 1)
    text = skein("explain", result.folder, packet["id"]).stdout
    assert text == skein("explain", result.summary["run"], packet["id"]).stdout
    assert_hops_add_up(text, packet)

    lost = next(row for row in result.packets if row["detail"] == "handover")
    text = skein("explain", result.folder, lost["id"]).stdout
    assert f"Dropped at {lost['node']}" in text and "with an outage of 60.000 ms" in text
    assert "no packet 1" in skein("explain", result.folder, 1, expect=BAD_INPUT).stderr


def test_a_relay_costs_its_delay_but_leaves_the_links_alone(skein):
    settings = scenario(
        duration="1 s",
        time={"dilation": 0},
        shells=[{**SHELL, "isl": "none"}],
        gateway={"delay": "7 ms", "min_elevation": 10, "antennas": 64},
        gateways=[{"name": "relay", "lat": 46, "lon": 11}],
        endpoints=[endpoint("london"), {"name": "tirana", "lat": 41.33, "lon": 19.82}],
        apps=[{"on": "london", "command": "ping -q -c 3 -i 0.1 tirana"}],
        record={"hops": True},
    )
    result = skein.run(settings)

    packet = next(row for row in result.packets if row["fate"] == "delivered" and row["protocol"] == 1)
    into, out_of = (
        next(hop for hop in result.table("hops") if hop["id"] == packet["id"] and hop[end] == "relay")
        for end in ("to", "from")
    )
    assert into["delay_ns"] < 7_000_000, "light's time to a satellite in view"
    assert out_of["arrived_ns"] == into["left_ns"] + into["delay_ns"] + 7_000_000
    assert_hops_add_up(skein("explain", result.folder, packet["id"]).stdout, packet)


@pytest.mark.alone
def test_tshark_reads_each_capture_as_packets_csv_has_it(skein):
    result = skein.run(scenario(apps=[PING], record={"pcap": True}), "--hosts", 2)
    for name in ("london", "new-york"):
        fields = ["-Y", "icmp", "-T", "fields", "-e", "frame.time_epoch"]
        command = ["tshark", "-n", "-r", result.folder / "pcap" / f"{name}.pcap", *fields]
        stamps = subprocess.run(command, capture_output=True, text=True, check=True).stdout.split()
        pings = [row for row in result.packets if row["protocol"] == 1]
        sent = [row["sent_ns"] for row in pings if row["from"] == name]
        received = [row["released_ns"] for row in pings if row["to"] == name and row["fate"] == "delivered"]
        assert len(sent) > 50
        assert [result.run_time(int(stamp.replace(".", ""))) for stamp in stamps] == sorted(sent + received)


def test_the_pandas_example_counts_a_packets_lag(tmp_path):
    (tmp_path / "packets.csv").write_text(
        "from,to,sent_ns,released_ns,lag_ns\na,b,5000000,25000000,3000000\n"
    )
    (tmp_path / "handovers.csv").write_text("time_ns,endpoint\n0,a\n")
    flow, _ = runpy.run_path(str(REPOSITORY / "examples/analysis/figure.py"))["load"](tmp_path, "a", "b")
    assert list(flow["delay_ms"]) == [23]


def test_the_pandas_example_draws_a_figure(skein, tmp_path):
    result = skein.run(scenario(apps=[PING], **HANDOVERS))
    script, figure = REPOSITORY / "examples/analysis/figure.py", tmp_path / "delay.svg"
    subprocess.run([sys.executable, script, result.folder, "london", "new-york", figure], check=True)
    lost = sum(row["from"] == "london" and row["fate"] != "delivered" for row in result.packets)
    assert f"lost ({lost})" in figure.read_text() and "near a handover" in figure.read_text()
