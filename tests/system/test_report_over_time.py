"""The report is true for any epoch, any number of events, and traffic that fills part of the run."""

import pytest
from support.offline import MS, event, send, stream, world
from test_report import open_report
from test_report_tables import cells

PLOTS = """
const specs = await import('plot_specs'), data = JSON.parse(document.getElementById('data').textContent);
const all = [specs.backlogSpec(data, data.pairs[0]), ...specs.skySpecs(data, data.pairs[0])];
arguments[0](Object.fromEntries(all.map((spec) => [spec.title, spec])));
"""


def plots(browser, result):
    open_report(browser, result)
    return browser.driver.execute_async_script(PLOTS)


@pytest.mark.parametrize("epoch", ["75 ms", "1 s", "3 s"])
def test_a_full_queue_reads_the_same_with_any_epoch(skein, browser, epoch):
    own = {"up_rate": "1 Mbit/s", "queue": "200 ms"}
    settings = world(own, duration="10 s", time={"dilation": 0, "epoch": epoch}, record={"buckets": True})
    shown = plots(browser, send(skein, settings, stream("a", "v", 5 * MS, 10_000 * MS)))

    def steady(title, label):
        [values] = [series["values"] for series in shown[title]["series"] if series["label"] == label]
        return [value for time, value in zip(shown[title]["times"], values) if 3 < time < 9]

    drops = steady("Drops in the sky", "own uplink")
    assert 90 < min(drops) <= max(drops) < 110
    assert min(steady("Backlog", "a uplink")) > 180


def test_every_event_is_marked_and_in_a_colour_of_its_own(skein, browser):
    events = [event(40 * MS * n, 40 * MS * n + 20 * MS, node="a", delay="1 ms") for n in range(1005)]
    settings = world(duration="41 s", events=events, record={"buckets": True})
    load = plots(browser, send(skein, settings, stream("v", "a", 100 * MS, 1000 * MS)))["Load in the sky"]
    [marks] = [each for each in load["marks"] if each["label"] == "event"]
    assert len(marks["times"]) == 2010 and "and 5 later events" in browser.text("#events + p")
    colours = {series["label"]: series["colour"] for series in load["series"]}
    assert "own downlink" in colours and marks["colour"] not in colours.values()


def test_like_entries_of_users_are_told_apart(skein, browser):
    bulk = {"from": "gateway", "to": "u", "model": "bulk", "flows": 1}
    traffic = [{**bulk, "stop": "400 ms"}, {**bulk, "start": "1 s"}]
    terminals = [{"name": "u", "count": 1, "lat": 47, "lon": 7}]
    open_report(browser, skein.run(world(terminals=terminals, traffic=traffic), "--offline"))
    assert [row[0].split(":")[0] for row in cells(browser, "#user-table tbody tr")] == [
        "traffic.0",
        "traffic.1",
    ]
    assert "from its start to its stop" in browser.text("#users .note")


def test_a_count_of_stalls_does_not_run_into_their_time(skein, browser):
    video = {"from": "gateway", "to": "u", "model": "video", "rates": ["100 kbit/s"], "flows": 1}
    terminals = [{"name": "u", "count": 1, "lat": 47, "lon": 7}]
    events = [{"at": "5 s", "group": "u", "down": True}]
    settings = world(terminals=terminals, traffic=[video], events=events, duration="40 s")
    open_report(browser, skein.run(settings, "--offline"))
    (row,) = cells(browser, "#user-table tbody tr")
    assert any(cell.startswith("1 (") and cell.endswith("s)") for cell in row), row


def test_the_distribution_reaches_the_top_when_most_packets_are_the_slowest(skein, browser):
    settings = world({"up_rate": "1 Mbit/s", "queue": "200 ms"}, duration="10 s")
    open_report(browser, send(skein, settings, stream("a", "v", 5 * MS, 10_000 * MS)))
    assert ">100</text>" in browser.export("Distribution of delay")
