"""Figures and keys stay in sight, with the longest names and on a phone."""

import pytest
from support.offline import MS, send, stream, world
from support.scenario import endpoint
from support.waiting import wait_until
from test_live_page import listed, wait_until_globe_rests, watch
from test_report import open_report

LONG = "a" * 63, "b" * 63
ENDS = [{**endpoint(place), "name": name} for place, name in zip(("london", "rome"), LONG)]
PHONE = 360

# The texts of those that pass their own box, the screen, or a box that they are in.
CUT_OFF = """
const all = [...document.querySelectorAll(arguments[0])];
const isCut = (each) => {
  const {left, right, bottom} = each.getBoundingClientRect();
  for (let box = each; box; box = box.parentElement) {
    const edges = box.getBoundingClientRect();
    if (right > edges.right + 1 || (left < right && left < edges.left - 1)) return true;
  }
  if (each.ownerSVGElement) return bottom > each.ownerSVGElement.getBoundingClientRect().bottom;
  return each instanceof HTMLElement && each.scrollWidth > each.clientWidth + 1;
};
return all.length > 0 ? all.filter(isCut).map((each) => each.textContent) : null;
"""


def set_width(browser, width):
    """A window cannot be as narrow as a phone."""
    metrics = {"width": width, "height": 1800, "deviceScaleFactor": 1, "mobile": width == PHONE}
    browser.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)


def cut_off(browser, selector):
    return browser.driver.execute_script(CUT_OFF, selector)


@pytest.mark.parametrize("width", [1400, PHONE])
def test_a_report_and_its_figures(skein, browser, width):
    result = send(skein, world(endpoints=ENDS), stream(*LONG, 100 * MS, 1000 * MS))
    set_width(browser, width)
    open_report(browser, result)
    assert cut_off(browser, "#pairs td, h2, .key > span") == []
    for figure in [browser.export("Distribution of delay"), browser.export("Paths")]:
        browser.driver.execute_script("document.body.innerHTML = arguments[0]", figure)
        assert cut_off(browser, "text") == []
        assert all(name in "".join(text.text for text in browser.all("text")) for name in LONG)


def test_the_live_view_on_a_phone(skein, browser):
    apps = [{"on": LONG[0], "name": "ping", "command": f"ping -q -i 0.2 {LONG[1]}"}]
    watch(skein, browser, name=LONG[0], endpoints=ENDS, apps=apps)
    set_width(browser, PHONE)
    wait_until(lambda: listed(browser), "pairs")
    assert cut_off(browser, "#clock, #pairs td") == []
    [globe], signs = browser.all("#globe"), browser.all("#signs div, #shells div")
    assert max(sign.rect["y"] + sign.rect["height"] for sign in signs) <= globe.rect["y"]


# Notes what is written on any canvas.
NOTE_LABELS = """
window.written = new Set();
const write = CanvasRenderingContext2D.prototype.fillText;
CanvasRenderingContext2D.prototype.fillText = function(text, ...rest) {
  written.add(text);
  write.call(this, text, ...rest);
};
"""


def test_the_globe_shows_its_whole_key_and_names_two_neighbours(skein, browser):
    ends = [{"name": "western-end", "lat": 40, "lon": -9}, {"name": "eastern-end", "lat": 40, "lon": -4}]
    apps = [{"on": "western-end", "name": "ping", "command": "ping -q -i 0.2 eastern-end"}]
    watch(skein, browser, endpoints=ends, apps=apps, record={"loads": True})
    wait_until(lambda: "%" in browser.driver.find_element("id", "signs").get_property("textContent"), "loads")
    [key] = browser.all("#globe-key")
    assert key.get_property("scrollHeight") <= key.get_property("clientHeight")
    wait_until_globe_rests(browser)
    browser.driver.execute_script(NOTE_LABELS)
    names = {end["name"] for end in ends}
    wait_until(lambda: names <= set(browser.driver.execute_script("return [...written]")), "both names")


def test_a_sweeps_means_on_a_phone(skein, browser):
    terminals = [{"name": "u", "count": 2, "lat": 47, "lon": 7}]
    settings = world(terminals=terminals, traffic=[{"from": "u", "to": "gateway", "rate": "1 Mbit/s"}])
    skein(
        "sweep",
        skein.write(settings),
        "--offline",
        "--vary",
        "traffic.0.rate=1Mbit/s,2Mbit/s",
        "--seeds",
        "1-2",
        "--out",
        "study",
    )
    set_width(browser, PHONE)
    browser.open((skein.folder / "study/sweep.html").as_uri())
    assert cut_off(browser, "details[open] td, details[open] circle") == []
