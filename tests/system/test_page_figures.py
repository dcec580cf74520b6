"""The pages give the command's figures, call nothing present that is not, and fit a narrow screen."""

import json
import signal

import pytest
from support.scenario import background_load, scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until
from test_live_page import listed, watch
from test_pages import ping
from test_report import open_report, texts
from test_view import wait_for_text

EXPIRING = {"on": "london", "name": "expiring", "command": "ping -q -t 2 -i 0.1 new-york"}
# Chromium's window cannot be as narrow as a phone's screen.
PHONE = {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True}
CLIPPED_NAMES = """
const cells = [...document.querySelectorAll('#pairs td:first-child, #nodes td:first-child')];
return cells.filter((cell) => cell.scrollWidth > cell.clientWidth).map((cell) => cell.textContent);
"""


def test_expired_packets_are_loss_in_the_view_the_metrics_and_the_report(skein, browser):
    run = skein.start_run(scenario(duration="600 s", apps=[EXPIRING]), *ANY_PORT)
    view = View(run)
    browser.open(view.url)

    def assert_all_lost():
        wait_for_text(browser, "#pairs", r"lost by TTL .*\nlondon → new-york \d+ 100% 100% ")
        wait_until(lambda: "TTL ran out" in texts(browser.export("Loss")), "the plot")

    assert_all_lost()
    pair = {"from": "london", "to": "new-york", "fate": "no_link"}
    expired = view.metric("skein_pair_expired_packets_total", **pair)
    assert 0 < expired <= view.metric("skein_pair_packets_total", **pair)
    browser.open("about:blank")
    run.signal(signal.SIGINT)
    open_report(browser, run.result())
    assert_all_lost()
    assert "50% delivered; " in browser.text("#headline"), "the routers' answers"
    assert "its TTL ran out" in browser.text("#bursts")


@pytest.mark.parametrize(
    "delivered, share", [(99_456, 99.46), (97_114, 97.11), (99_999, 99.99), (100_000, 100)]
)
def test_a_share_is_rounded_to_the_nearest_but_not_to_the_whole(skein, browser, delivered, share):
    result = skein.run(scenario(duration="100 ms"), "--offline")
    result.summary["real"].update(offered=100_000, delivered=delivered, no_link=100_000 - delivered)
    (result.folder / "summary.json").write_text(json.dumps(result.summary))
    skein("report", result.folder)
    open_report(browser, result)
    assert f"\n{share}% delivered" in browser.text("#headline")


@pytest.mark.alone
def test_a_disconnected_page_calls_no_host_up(skein, browser):
    run = watch(skein, browser)
    wait_for_text(browser, "#hosts", " up ")
    run.process.send_signal(signal.SIGSTOP)
    wait_for_text(browser, "#verdict", "disconnected")
    assert " unknown " in browser.text("#hosts") and " up " not in browser.text("#hosts")
    run.process.send_signal(signal.SIGCONT)
    wait_for_text(browser, "#hosts", " up ")


def test_tables_keep_their_names_on_a_phone(skein, browser):
    browser.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", PHONE)
    try:
        watch(skein, browser, apps=[ping("new-york"), EXPIRING], **background_load(2000))
        wait_until(lambda: len(listed(browser)) == 2 and browser.all("#nodes td"), "the tables")
        assert browser.driver.execute_script(CLIPPED_NAMES) == []
        assert browser.driver.execute_script("return document.documentElement.scrollWidth") == PHONE["width"]
    finally:
        browser.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
