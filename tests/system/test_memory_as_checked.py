"""A run takes about the memory that `check` gave, or is refused."""

import json

import pytest
from support.program import BAD_INPUT
from support.scenario import SHELL, scenario

SMALL_SKY = [{**SHELL, "altitude": "1100 km", "planes": 20, "per_plane": 20}]


def assert_foreseen(skein, settings):
    needed = skein("check", skein.write(settings), "--json", "--workers", 2).json()["needs"][0][
        "memory_bytes"
    ]
    taken = skein.run(settings, "--offline", "--workers", 2).summary["hosts"][0]["peak_rss_bytes"]
    assert taken < 1.3 * needed


def meters(off, count=1000, zipf=1):
    bursts = {"rate": "500 Mbit/s", "size": "64 B", "zipf": zipf, "on": "10 ms", "off": off}
    return scenario(
        duration="200 ms",
        shells=SMALL_SKY,
        endpoints=[],
        gateways=[{"name": "g", "lat": 50, "lon": 5}],
        terminals=[{"name": "meters", "count": count, "lat": 50, "lon": 5}],
        traffic=[{"from": "meters", "to": "gateway", **bursts}],
    )


@pytest.mark.parametrize("settings", [meters("70 s"), meters("1 h", count=400, zipf=0)], ids=["one", "all"])
def test_the_room_for_rare_bursts_is_foreseen(skein, settings):
    assert_foreseen(skein, settings)


def test_a_burst_of_over_a_packet_a_nanosecond_is_refused(skein):
    assert "one a nanosecond" in skein("check", skein.write(meters("12 h")), expect=BAD_INPUT).stderr


def geojson(places):
    def feature(lat, lon):
        geometry = {"type": "Point", "coordinates": [lon, lat]}
        return {"type": "Feature", "properties": {"population": 7}, "geometry": geometry}

    return json.dumps({"type": "FeatureCollection", "features": [feature(*place) for place in places]})


def kml(places):
    marks = (
        f"<Placemark><Point><coordinates>{lon},{lat}</coordinates></Point></Placemark>" for lat, lon in places
    )
    return f"<kml><Document>{''.join(marks)}</Document></kml>"


@pytest.mark.parametrize("write", [geojson, kml])
def test_reading_a_long_list_of_places_is_foreseen(skein, write):
    (skein.folder / "places").write_text(write((n % 500 / 11 + 1, n // 500 / 7 + 1) for n in range(300_000)))
    terminals = [{"name": "u", "file": "places"}]
    assert_foreseen(skein, scenario(duration="100 ms", shells=SMALL_SKY, endpoints=[], terminals=terminals))


def test_many_events_are_foreseen(skein):
    events = [
        {
            "at": f"{at // 400 * 100} ms",
            "node": f"s/{at % 20}/{at // 20 % 20}",
            "rate": f"{1 + at % 7} Gbit/s",
        }
        for at in range(40_000)
    ]
    assert_foreseen(skein, scenario(duration="100 ms", shells=SMALL_SKY, endpoints=[], events=events))


def test_a_slow_cell_needs_little_memory(skein):
    settings = scenario(
        gateways=[{"name": "g", "lat": 51, "lon": 0}],
        cells=[{"members": "london", "neighbours": 999, "up_rate": "1 kbit/s", "down_rate": "1 kbit/s"}],
        traffic=[{"cell": "london", "busy": "90 %", "size": "65535 B"}],
    )
    assert skein("check", skein.write(settings), "--json").json()["needs"][0]["memory_bytes"] < 500e6
    assert_foreseen(skein, settings)


def test_measured_memory_has_the_queue_of_records(skein):
    """That takes 32 MiB, and a rehearsal has none."""
    settings = scenario(
        duration="200 ms",
        endpoints=[],
        terminals=[{"name": "u", "count": 1_000_000, "lat_range": [-50, 50]}],
        traffic=[{"from": "u", "to": "u", "rate": "10 Mbit/s"}],
    )
    options = "--offline", "--workers", 2
    [needs] = skein("check", skein.write(settings), "--json", *options).json()["needs"]
    taken = skein.run(settings, *options).summary["hosts"][0]["peak_rss_bytes"]
    assert needs["memory_measured"] and taken < needs["memory_bytes"] + 10e6
