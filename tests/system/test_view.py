"""The live view, in a browser and as Prometheus reads it."""

import os
import re
import signal
import time
from collections import defaultdict
from pathlib import Path
from statistics import mean

import pytest
from selenium.webdriver import ActionChains

from support.program import BAD_INPUT, DEGRADED, FINISHED
from support.scenario import SHELL, background_load, endpoint, scenario
from support.threads import cores_of, threads_of
from support.view import ANY_PORT, View
from support.waiting import wait_until

PING = {"on": "london", "name": "ping", "command": "ping -q -i 0.02 new-york"}
APART = [endpoint("london", host="h1"), endpoint("new-york", host="h2")]
LOST_RED = [0xFF, 0x4D, 0x5E]

COUNT_PIXELS = """
const canvas = document.getElementById('globe');
const {data} = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
let count = 0;
for (let at = 0; at < data.length; at += 4)
  count += data[at + 3] > 200 && arguments[0].every((level, band) => Math.abs(data[at + band] - level) < 4);
return count;
"""


def long_scenario(**settings):
    """Tests stop it when they have seen enough."""
    return scenario(**{"duration": "600 s", "apps": [PING], **background_load(2000), **settings})


def stop(run, expect=FINISHED):
    run.signal(signal.SIGINT)
    return run.result(expect)


def only_host(run):
    return int(Path(f"/proc/{run.process.pid}/task/{run.process.pid}/children").read_text())


def wait_for_text(browser, selector, pattern):
    return wait_until(lambda: re.search(pattern, browser.text(selector)), f"{pattern} in {selector}")


def last_stage(view):
    """Waits until the view is done with its run, and gives that stage and whether h0 is up."""
    wait_until(lambda: view.metric("skein_running") == 0, "the end")
    wait_until(lambda: view.json("state.json")["stage"] != "saving", "the last stage")
    return view.json("state.json")["stage"], view.metric("skein_host_up", host="h0")


def assert_ends_incomplete(view):
    """No host is shown as up, before the run has a result or after."""
    assert last_stage(view)[1] == 0
    wait_until(lambda: view.json("state.json")["stage"] == "ended", "the result")
    summary = view.json("state.json")["summary"]
    assert (summary["verdict"], summary["hosts"][0]["state"]) == ("incomplete", "down")


def picture(browser, selector="#globe"):
    return browser.driver.execute_script("return document.querySelector(arguments[0]).toDataURL()", selector)


@pytest.mark.parametrize("hosts", [1, 3])
def test_the_page_shows_a_run_and_its_end(skein, browser, hosts):
    run = skein.start_run(long_scenario(time={"dilation": 20}), "--hosts", hosts, *ANY_PORT)
    browser.open(View(run).url)

    wait_for_text(browser, "#route", r"^london › s/\d+/\d+ › .*new-york$")
    wait_for_text(browser, "#nodes", r"s/\d+/\d+\s+\d+")
    assert "s · 1,584" in browser.text("#shells")
    assert re.findall(r"^(h\d) up", browser.text("#hosts"), re.MULTILINE) == [f"h{n}" for n in range(hosts)]
    before = picture(browser)
    wait_until(lambda: picture(browser) != before, "the satellites to move")
    wait_for_text(browser, "#pair-name", "london → new-york")
    assert "propagation" in browser.export("One-way delay") and "delivered" in browser.export("Load")

    browser.all("#pairs tbody tr")[1].click()
    wait_for_text(browser, "#route", r"^new-york › .* › london$")
    earth = picture(browser, "#sky canvas")
    ActionChains(browser.driver).drag_and_drop_by_offset(browser.all("#globe")[0], 80, 0).perform()
    wait_until(lambda: picture(browser, "#sky canvas") != earth, "the Earth to turn")
    browser.assert_no_errors()

    result = stop(run)
    wait_for_text(browser, "#clock", "ended at")
    assert browser.text("#verdict") == result.summary["verdict"]
    blame = [result.summary["blame"]["text"]] if result.summary["blame"] else []
    assert [item.text for item in browser.all("#reasons li")] == result.summary["reasons"] + blame


def test_what_it_shows_is_what_the_result_holds(skein):
    settings = {"time": {"dilation": 100}, "handover": {"slot": "50 s", "outage": "60 ms"}}
    run = skein.start_run(long_scenario(endpoints=APART, **settings), "--hosts", 3, *ANY_PORT)
    view = View(run)
    skein.wait_for_run_time(run, 5)
    traffic = wait_until(lambda: (found := view.json("traffic.json")) and found["busiest"] and found, "load")
    shown = view.json("pair/{}/{}.json".format(*traffic["pairs"][0]["ends"]))
    names = view.json("scene.json")["names"]
    sky = view.sky()
    result = stop(run)

    # Packets sent later than this may not have ended yet.
    settled = 3_000_000_000
    sent = defaultdict(list)
    for row in result.packets:
        if (row["from"], row["to"]) == ("london", "new-york") and row["sent_ns"] < settled:
            sent[row["sent_ns"] // 100_000_000 * 100_000_000].append(row)
    assert len(sent) > 15
    for start, rows in sent.items():
        at = shown["pair"]["time_ns"].index(start)
        delays = [row["propagation_ns"] for row in rows if row["fate"] == "delivered"]
        assert (shown["pair"]["packets"][at], shown["pair"]["delivered"][at]) == (len(rows), len(delays))
        assert shown["pair"]["propagation_ns"][at] == (pytest.approx(mean(delays), abs=1) if delays else None)

    handovers = [row["time_ns"] for row in result.table("handovers") if row["endpoint"] == "london"]
    early = [time_ns for time_ns in dict(shown["handovers"])["london"] if time_ns < settled]
    assert early and early == [time_ns for time_ns in handovers if time_ns < settled]

    hosts = {host["name"]: host for host in traffic["seconds"]}
    seconds = [row for row in result.table("seconds") if row["second"] < 3]
    assert len(seconds) == 9
    for row in seconds:
        for column in ("delivered", "dropped", "releases", "late"):
            assert hosts[row["host"]][column][row["second"]] == row[column]

    drawn = [row for row in result.table("paths") if "/" in row["node"] and sky.covers(row["time_ns"])]
    assert drawn
    for row in drawn:
        place = sky.place(names.index(row["node"]), row["time_ns"])
        assert (place[0] - row["lat"], (place[1] - row["lon"] + 180) % 360 - 180) == pytest.approx(
            (0, 0), abs=0.05
        )


@pytest.mark.alone
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
@pytest.mark.no_moves
def test_a_lost_host_shows_within_3_s(skein, browser, local_cluster, fault):
    cluster = local_cluster(3)
    # With short epochs, its satellites would be back before the page had drawn them.
    run = skein.start_run(long_scenario(endpoints=APART, time={"epoch": "5 s"}), *cluster.options)
    view = View(skein.start("status", *cluster.options, *ANY_PORT))
    browser.open(view.url)
    wait_for_text(browser, "#route", "new-york")
    assert browser.driver.execute_script(COUNT_PIXELS, LOST_RED) == 0

    # The view asks the first host.
    os.kill(cluster.pid("h0"), fault)
    since = time.monotonic()
    wait_for_text(browser, "#hosts", "h0 down at")
    assert time.monotonic() - since < 3

    assert browser.text("#verdict") == "degraded"
    assert [view.metric("skein_host_up", host=name) for name in ("h0", "h1", "h2")] == [0, 1, 1]
    wait_until(lambda: browser.driver.execute_script(COUNT_PIXELS, LOST_RED) > 50, "its satellites in red")
    wait_until(lambda: browser.driver.execute_script(COUNT_PIXELS, LOST_RED) < 50, "their return")
    browser.assert_no_errors()
    stop(run, DEGRADED)


@pytest.mark.alone
def test_a_silent_run_is_not_shown_as_healthy(skein, browser):
    run = skein.start_run(long_scenario(), *ANY_PORT)
    view = View(run)
    browser.open(view.url)
    wait_for_text(browser, "#hosts", "h0 up")
    host = only_host(run)

    os.kill(host, signal.SIGSTOP)
    time.sleep(0.3)
    os.kill(host, signal.SIGCONT)
    wait_for_text(browser, "#verdict", "late")

    os.kill(host, signal.SIGSTOP)
    since = time.monotonic()
    wait_for_text(browser, "#hosts", "h0 no answer")
    assert time.monotonic() - since < 3
    assert browser.text("#verdict") == "no answer" and view.metric("skein_host_up", host="h0") == 0


@pytest.mark.parametrize(
    "options", [(), ("--offline", "--set", "duration=24h")], ids=["real-time", "offline"]
)
def test_status_does_not_take_a_crash_for_an_end(skein, options):
    run = skein.start_run(long_scenario(), *options)
    view = View(skein.start("status", *ANY_PORT))
    wait_until(lambda: view.metric("skein_host_up", host="h0") == 1, "the run")
    host = only_host(run)
    run.process.send_signal(signal.SIGSTOP)  # So the run has no result yet.
    os.kill(host, signal.SIGKILL)
    assert last_stage(view) == ("silent", 0)
    run.process.send_signal(signal.SIGCONT)
    assert_ends_incomplete(view)


def view_after(skein, options, unseen):
    """A view, after something that happens, from start to finish, between two of its polls."""
    status = skein.start("status", *options, *ANY_PORT)
    view = View(status)
    wait_until(lambda: view.metric("skein_running") == 1, "the run")
    status.signal(signal.SIGSTOP)
    unseen()
    status.signal(signal.SIGCONT)
    return view


@pytest.mark.parametrize("on_cluster", [False, True], ids=["alone", "cluster"])
def test_status_does_not_take_an_unseen_stop_for_a_crash(skein, local_cluster, on_cluster):
    options = local_cluster(2).options if on_cluster else ()
    run = skein.start_run(long_scenario(), *options)
    assert last_stage(view_after(skein, options, lambda: stop(run))) == ("ended", 1)


@pytest.mark.alone
def test_status_does_not_take_an_unseen_restart_for_an_end(skein, local_cluster):
    cluster = local_cluster(1)
    skein.start_run(long_scenario(), *cluster.options)

    def restart():
        os.kill(cluster.pid("h0"), signal.SIGKILL)
        cluster.up()

    assert_ends_incomplete(view_after(skein, cluster.options, restart))


def test_an_offline_run_can_be_watched(skein, browser):
    run = skein.start_run(scenario(duration="24 h", **background_load(200_000)), "--offline", *ANY_PORT)
    browser.open(View(run).url)
    wait_for_text(browser, "#nodes", r"s/\d+/\d+")
    wait_for_text(browser, "#pair-note", "No real packet")
    browser.assert_no_errors()
    stop(run)


def test_status_shows_each_run_of_a_cluster_in_turn(skein, browser, local_cluster):
    cluster = local_cluster(2)
    status = skein.start("status", *cluster.options, *ANY_PORT)
    view = View(status)
    browser.open(view.url)
    assert browser.text("#verdict") == "waiting" and view.metric("skein_running") == 0

    for name in ("first", "second"):
        run = skein.start_run(long_scenario(name=name), *cluster.options)
        wait_until(lambda: browser.driver.title.startswith(name), f"the {name} run")
        wait_for_text(browser, "#route", "new-york")
        assert view.metric("skein_running") == 1
        result = stop(run)
        wait_for_text(browser, "#clock", "ended at")
        assert browser.text("#verdict") == result.summary["verdict"]
    status.signal(signal.SIGINT)
    status.wait(0)


@pytest.mark.alone
def test_metrics_count_what_the_summary_counts(skein):
    run = skein.start_run(long_scenario(), "--hosts", 2)
    view = View(skein.start("status", *ANY_PORT))
    pair = {"from": "london", "to": "new-york"}

    def delivered():
        return view.metric("skein_pair_packets_total", fate="delivered", **pair) or 0

    wait_until(lambda: delivered() > 20, "pings")
    before = skein.wait_for_run_time(run, 1)["synthetic"]["delivered"]
    time.sleep(1)
    counted = view.metric("skein_packets_total", kind="synthetic", fate="delivered")
    result = stop(run)
    assert before <= counted <= result.summary["synthetic"]["delivered"]

    wait_until(lambda: view.metric("skein_running") == 0, "the end")
    delays = [
        row["propagation_ns"] for row in result.packets if row["from"] == "london" and row["released_ns"]
    ]
    total_s = view.metric("skein_pair_delay_seconds_total", cause="propagation", **pair)
    assert delivered() <= len(delays)
    assert total_s / delivered() == pytest.approx(mean(delays) / 1e9, rel=0.01)


def test_names_stay_text(skein, browser):
    name = '</script><script>document.title="run"</script> {{data}} \\n"} 1 # \\'
    gateway = '=1+1, "<img src=x onerror=alert(1)>"'
    settings = {
        "name": name,
        "shells": [{**SHELL, "name": "<b>s"}],
        "gateways": [{"name": gateway, "lat": 48, "lon": 2}],
        "endpoints": [endpoint("london"), {"name": "new-york", "gateway": gateway}],
    }
    run = skein.start_run(scenario(duration="600 s", apps=[PING], **settings), *ANY_PORT)
    view = View(run)
    browser.open(view.url)

    for selector, text in (("#route", gateway), ("#nodes", gateway), ("#shells", "<b>s"), ("#name", name)):
        wait_for_text(browser, selector, re.escape(text))
    assert browser.driver.title.startswith(name) and browser.all("img, #sky b, #nodes b") == []
    assert view.metric("skein_run_info", name=name) == 1
    browser.assert_no_errors()


def test_it_only_reads_and_only_for_this_machine(skein):
    view = View(skein.start("status", *ANY_PORT))
    assert view.url.startswith("http://127.0.0.1:")
    assert view.request("metrics", headers={"Host": "localhost:9999"})[0] == 200
    assert view.request("metrics", headers={"Host": "rebound.example"})[0] == 403
    assert view.request("metrics", method="POST")[0] == 405
    for path in ("../../etc/passwd", "pair/0/1.json", "traffic.json", "x" * 5000):
        assert view.request(path)[0] == 404
    assert view.request("metrics", headers={"Range": "bytes=5-99999999"}) == view.request("metrics")


@pytest.mark.parametrize("name", ["127.1", "2130706433", "0x7f.1"])
def test_loopback_is_guarded_under_any_name(skein, name):
    view = View(skein.start("status", "--view-address", f"{name}:0"))
    assert view.request("metrics", headers={"Host": "rebound.example"})[0] == 403
    for host in (name, "127.0.0.1", "[::1]:80"):
        assert view.request("metrics", headers={"Host": host})[0] == 200


def test_a_bad_address_is_refused_before_the_run(skein):
    file = skein.write(scenario())
    for address in ("localhost", "127.0.0.1:70000", ":80", "1:2:3"):
        assert "ADDRESS:PORT" in skein("run", file, "--view-address", address, expect=BAD_INPUT).stderr
    taken = View(skein.start("status", *ANY_PORT)).port
    assert "port is taken" in skein("run", file, "--view-address", taken, expect=BAD_INPUT).stderr
    assert skein("runs", "--json").json() == []


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="workers get no cores of their own")
def test_the_view_keeps_out_of_the_workers_way(skein):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:4]))
    run = skein.start_run(long_scenario(), "--cores", cores, "--workers", 1, *ANY_PORT)
    for view in (View(run), View(skein.start("status", *ANY_PORT))):
        wait_until(lambda: view.json("scene.json"), "the scene")

    threads = defaultdict(list)
    for process in skein.processes():
        for thread in threads_of(process):
            threads[thread.name].append(thread)
    critical = cores_of(threads["skein-worker"])
    assert len(critical) == 2 and threads["skein-view"]
    for thread in threads["skein-view"]:
        assert not thread.cores & critical and thread.nice == 19
    stop(run)
