"""The live view lists the packets that found no endpoint of their fleet."""

from support.offline import world
from support.view import ANY_PORT, View
from support.waiting import wait_until
from test_live_page import listed, wait_until_globe_rests
from test_view import wait_for_text


def test_a_fleets_lost_packets_have_a_row(skein, browser):
    settings = world(duration="600 s", apps=[{"on": "a", "command": "ping -q -i 0.05 cache"}])
    settings["endpoints"] = [*settings["endpoints"], {"name": "cache", "satellite": ["s/0/0"]}]
    view = View(skein.start_run(settings, *ANY_PORT))
    browser.open(view.url)
    wait_until(lambda: "a → cache" in listed(browser), "the fleet's row")
    wait_for_text(browser, "#pair-news", "cache: a fleet")
    wait_until_globe_rests(browser)
    assert "NaN" not in browser.driver.current_url
    assert view.metric("skein_pair_packets_total", fate="no_link", to="cache") > 0
