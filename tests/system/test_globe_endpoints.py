"""The live globe has a dot and a name for every endpoint, and a click reaches all of their pairs."""

import pytest
from selenium.webdriver import ActionChains
from support.scenario import endpoint
from support.waiting import wait_until
from test_live_page import listed, wait_until_globe_rests, watch
from test_several_links import LTE
from test_view import wait_for_text

RED = "#ff4d5e"

# For each name: where it was last drawn, from the globe's centre, and its colour.
WATCH_LABELS = """
window.labels = {};
const draw = CanvasRenderingContext2D.prototype.fillText;
CanvasRenderingContext2D.prototype.fillText = function(text, x, y, ...rest) {
  labels[text] = {x, y, colour: this.fillStyle};
  draw.call(this, text, x, y, ...rest);
};
"""


def label(browser, name):
    return browser.driver.execute_script("return labels").get(name, {})


def click_dot(browser, first_name):
    at = wait_until(lambda: label(browser, first_name), f"the name {first_name}")
    [globe] = browser.all("#globe")
    ActionChains(browser.driver).move_to_element_with_offset(
        globe, at["x"] - 6, at["y"] - 12
    ).click().perform()


@pytest.fixture
def globe(skein, browser):
    endpoints = [
        endpoint("london", links=[{"name": "dish"}, LTE]),
        {"name": "server", "gateway": "g"},
        {"name": "aboard", "satellite": "s/4/7"},
    ]
    apps = [{"on": "london", "command": "ping -q -i 0.2 -I lte server"}]
    gateways = [{"name": "g", "lat": 40, "lon": 15}]
    watch(skein, browser, endpoints=endpoints, gateways=gateways, apps=apps, time={"dilation": 0})
    wait_until(lambda: len(listed(browser)) == 2, "pairs")
    wait_until_globe_rests(browser)
    browser.driver.execute_script(WATCH_LABELS)


def test_the_link_that_is_down_is_the_red_one(skein, browser, globe):
    skein("event", "node=london.dish", "down=true")
    wait_until(lambda: label(browser, "london.dish").get("colour") == RED, "the dish to be red")
    assert label(browser, "london.lte")["colour"] != RED


def test_clicks_go_through_the_pairs_of_every_link(browser, globe):
    chosen = []
    for _ in range(2):
        click_dot(browser, "london.dish")
        chosen.append(browser.text("#pair-name"))
    assert chosen == ["london.lte → server", "server → london.lte"] and browser.text("#pair-note") == ""


def test_an_endpoint_on_a_satellite_can_be_clicked(browser, globe):
    browser.driver.execute_async_script(
        """const scene = await (await fetch('scene.json')).json();
        location.hash = `globe=${scene.places[scene.names.indexOf('aboard') - scene.satellites].join('_')}_1`;
        arguments[0]();"""
    )
    click_dot(browser, "aboard")
    wait_for_text(browser, "#pair-note", "aboard has no real packets")
