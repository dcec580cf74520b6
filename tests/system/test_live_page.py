"""The live view in use: it holds still, keeps what was chosen, and is true about the present."""

import os
import re
import signal
import time

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin

from support.program import DEGRADED
from support.scenario import background_load, endpoint, scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until
from test_pages import SLOTS, THREE, ping
from test_view import APART, only_host, picture, stop, wait_for_text

# Words that hold only while the run goes on.
PRESENT = r"\bnow\b|\bago\b|so far|Next |over the last second"

WATCH_PLACES = """
window.places = new Set();
window.notePlaces = () => {
  const targets = [...document.querySelectorAll('#globe, #filter, #pairs tbody tr:first-child td')];
  places.add(targets.map((each) => each.getBoundingClientRect()).map(({x, y}) => `${x},${y}`).join(' '));
};
const watch = () => {
  notePlaces();
  requestAnimationFrame(watch);
};
watch();
"""

# As on a busy machine.
SLOW_FRAMES = "window.requestAnimationFrame = (draw) => setTimeout(draw, 200);"

# What the server does once a pair has been quiet for a minute, which its own tests cover.
FORGET_PAIRS_OF = """
const [name, ask] = [arguments[0], fetch];
window.fetch = async (path, options) => {
  const response = await ask(path, options);
  if (path !== 'traffic.json') return response;
  const traffic = await response.json();
  traffic.pairs = traffic.pairs.filter(({from, to}) => from !== name && to !== name);
  return new Response(JSON.stringify(traffic));
};
"""

# The white dot that is nearest to the globe's centre, in pixels from it.
FIND_ENDPOINT = """
const canvas = document.getElementById('globe');
const {data, width, height} = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
const isWhite = (pixel) => [0, 1, 2, 3].every((band) => data[4 * pixel + band] === 255);
const found = [];
for (let pixel = 0; pixel < width * (height - 3); ++pixel) {
  if ([0, 1, 2].every((row) => [0, 1, 2].every((column) => isWhite(pixel + row * width + column))))
    found.push([pixel % width - width / 2, Math.floor(pixel / width) - height / 2].map(Math.round));
}
return d3.least(found, (place) => Math.hypot(...place));
"""


def watch(skein, browser, width=1280, **settings):
    run = skein.start_run(scenario(**{"duration": "600 s", **settings}), *ANY_PORT)
    browser.driver.set_window_size(width, 1800)
    browser.open(View(run).url)
    return run


def listed(browser):
    return [" ".join(button.text.split()) for button in browser.all("#pairs tbody button")]


def wait_until_globe_rests(browser):
    wait_until(lambda: "globe=" in browser.driver.current_url, "the globe to come to rest")


def let_timers_fire(browser):
    """Timers fire in order, so the page has by then put the point of view in its address."""
    browser.driver.execute_async_script("setTimeout(arguments[0], 500)")


@pytest.mark.alone
@pytest.mark.parametrize("width", [1280, 700])
def test_the_table_holds_still_and_every_click_hits(skein, browser, width):
    later = "until [ -e go ]; do sleep 0.1; done"
    apps = [ping("madrid"), {**ping("new-york"), "command": f"{later}; ping -q -i 0.2 new-york"}]
    apps += [{"on": "madrid", "name": f"broken-{n}", "command": f"{later}; exit 3"} for n in range(6)]
    run = watch(skein, browser, width, name="a long name " * 5, endpoints=THREE, apps=apps, **SLOTS)
    early = wait_until(lambda: len(listed(browser)) == 2 and listed(browser), "pairs")
    browser.driver.execute_script(WATCH_PLACES)
    (skein.folder / "go").touch()
    names = wait_until(lambda: len(listed(browser)) == 4 and listed(browser), "later pairs")
    assert names[:2] == early
    wait_for_text(browser, "#reasons", "broken-5 failed")

    def click(number):
        row = browser.all("#pairs tbody tr")[number % 4]
        ActionChains(browser.driver, duration=0).move_to_element(row).pause(0.2).click().perform()
        assert " ".join(browser.text("#pairs .chosen button").split()) == names[number % 4]

    host = only_host(run)
    for number in range(20):
        if number == 10:
            os.kill(host, signal.SIGSTOP)
            time.sleep(0.3)
            os.kill(host, signal.SIGCONT)
        click(number)
    wait_for_text(browser, "#verdict", "late")
    os.kill(host, signal.SIGSTOP)
    wait_for_text(browser, "#verdict", "no answer")
    click(1)
    assert len(browser.driver.execute_script("notePlaces(); return [...places]")) == 1


def test_a_quiet_pair_stays_chosen_and_says_so(skein, browser):
    watch(skein, browser, endpoints=THREE, apps=[ping("new-york"), ping("madrid")])
    names = wait_until(lambda: len(listed(browser)) == 4 and listed(browser), "pairs")
    shown = wait_for_text(browser, "#pair-name", r"\S+ → \S+")[0]
    browser.driver.execute_script(FORGET_PAIRS_OF, "madrid" if "madrid" in shown else "new-york")

    wait_for_text(browser, "#pair-news", "No packet in the last minute")
    assert browser.text("#pair-name") == shown and listed(browser) == names
    assert not browser.all("#pair-plots")[0].is_displayed()


@pytest.mark.alone
def test_a_lost_endpoint_has_no_next_slot_and_a_lost_host_is_waited_for(skein, browser, local_cluster):
    cluster = local_cluster(3)
    settings = scenario(duration="600 s", endpoints=APART, apps=[ping("new-york")])
    run = skein.start_run(settings, *cluster.options)
    browser.open(View(skein.start("status", *cluster.options, *ANY_PORT)).url)
    wait_for_text(browser, "#pair-news", "new-york: .* Next ")
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    wait_for_text(browser, "#pair-news", r"(?m)^new-york: lost with h2 at [\d.]+ s\.$")
    assert re.search("london: .* Next ", browser.text("#pair-news"))

    # Until a client has saved the result, nothing shows that h2 is not going on with the run.
    run.signal(signal.SIGSTOP)
    skein("stop", *cluster.options)
    wait_for_text(browser, "#clock", "^waiting for h2 · ")
    assert browser.text("#verdict") == "waiting" and "saving" not in browser.text("#banner")
    run.signal(signal.SIGCONT)
    run.result(DEGRADED)
    wait_for_text(browser, "#clock", "^ended at")


def test_an_ended_page_speaks_of_the_past(skein, browser):
    run = watch(skein, browser, apps=[ping("new-york")], **SLOTS)
    wait_for_text(browser, "#pair-news", "london: handed over .* ago")
    assert "delay now" in browser.text("#pairs")
    stop(run)
    wait_for_text(browser, "#clock", "ended at")
    wait_for_text(browser, "#pair-news", r"london: handed over to \S+ at [\d.]+ s")
    assert not re.search(PRESENT, browser.text("#run"))


def test_an_ended_page_gives_the_throughput_of_the_runs_last_second(skein, browser):
    stream = {"on": "london", "command": "ping -q -i 0.01 -s 1222 new-york"}
    run = watch(skein, browser, apps=[stream], duration="8 s")
    wait_for_text(browser, "#pair-news", "over the last second")
    rows = [row for row in run.result().table("flows") if row["from"] == "london"]
    bits = 8 * sum(row["arrived_bytes"] for row in rows if 7e9 <= row["time_ns"] < 8e9)
    shown = f"{bits / 1e6:.3g} M" if bits >= 1e6 else f"{bits / 1e3:.3g} k"
    wait_for_text(browser, "#pair-news", f"At 8.0 s: .* {shown}bit/s over a second")


def test_a_disconnected_page_speaks_of_the_past(skein, browser):
    skein.start_run(scenario(duration="600 s", apps=[ping("new-york")]))
    status = skein.start("status", *ANY_PORT)
    browser.open(View(status).url)
    wait_for_text(browser, "#pairs", "(?s)delay now.*london")
    status.signal(signal.SIGKILL)
    wait_for_text(browser, "#verdict", "disconnected")
    assert browser.text("#clock").startswith("last heard at")
    assert not re.search(PRESENT, browser.text("#run"))


@pytest.mark.parametrize("script", ["", SLOW_FRAMES], ids=["smooth", "slow-frames"])
def test_an_endpoint_is_chosen_on_the_globe(skein, browser, script):
    browser.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})
    endpoints = [endpoint("london"), endpoint("new-york"), {"name": "ship", "lat": 56, "lon": -40}]
    apps = [ping("new-york"), {"on": "ship", "command": "ping -q -i 0.2 london"}]
    url = View(skein.start_run(scenario(duration="600 s", endpoints=endpoints, apps=apps), *ANY_PORT)).url
    browser.open(f"{url}#from=london&to=new-york")
    wait_until_globe_rests(browser)
    address = browser.driver.current_url
    x, y = browser.driver.execute_script(FIND_ENDPOINT)
    wait_until(lambda: len(listed(browser)) == 4, "pairs")
    let_timers_fire(browser)
    assert browser.driver.current_url == address
    globe = browser.all("#globe")[0]
    for expected in ("ship → london", "london → ship", "ship → london"):
        ActionChains(browser.driver).move_to_element_with_offset(globe, x, y).click().perform()
        wait_for_text(browser, "#pair-name", expected)
    browser.assert_no_errors()


@pytest.mark.alone
def test_the_globe_keeps_its_zoom_over_a_refresh(skein, browser):
    watch(skein, browser, apps=[ping("new-york")])
    wait_until_globe_rests(browser)
    globe, whole = browser.all("#globe")[0], picture(browser, "#sky canvas")
    actions = ActionChains(browser.driver).scroll_from_origin(ScrollOrigin.from_element(globe), 0, -600)
    actions.drag_and_drop_by_offset(globe, 80, 30).perform()
    wait_until(lambda: picture(browser, "#sky canvas") != whole, "the zoom")
    let_timers_fire(browser)
    address = browser.driver.current_url
    assert float(address.rsplit("_", 1)[1]) > 2

    browser.driver.refresh()
    wait_for_text(browser, "#route", "new-york")
    time.sleep(1)
    assert browser.driver.current_url == address


def test_hot_spots_list_satellites_gateways_and_links(skein, browser):
    endpoints = [endpoint("madrid"), {"name": "new-york", "gateway": "hub"}]
    apps = [{**ping("new-york"), "on": "madrid"}]
    gateways = [{"name": "hub", "lat": 48, "lon": 2}]
    watch(skein, browser, 960, endpoints=endpoints, gateways=gateways, apps=apps, **background_load(2000))
    satellite = r"s/\d+/\d+"
    tables = rf"(?s)^satellite .*\n{satellite}\s.*\ngateway .*\nhub\s.*\nlink .*{satellite} › hub\s+\d+ B"
    wait_for_text(browser, "#nodes", tables)
