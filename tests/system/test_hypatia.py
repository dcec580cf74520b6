"""skein agrees with the round trips that Hypatia publishes for Kuiper."""

import runpy
import statistics
from pathlib import Path
from types import SimpleNamespace

import pytest

hypatia = SimpleNamespace(**runpy.run_path(str(Path(__file__).parents[2] / "bench/validation/hypatia.py")))


@pytest.mark.parametrize("station, outage_steps", [("dalian", 0), ("saint-petersburg", 98)])
def test_path_gives_the_published_round_trips(skein, tmp_path, station, outage_steps):
    output = skein("path", hypatia.write_scenario(tmp_path), "manila", station).stdout
    ours, theirs = hypatia.path_ms(output), hypatia.published_ms(station)
    assert len(ours) == len(theirs) == 2000
    assert sum(map(hypatia.agrees, ours, theirs)) >= 1990
    assert abs(ours.count(None) - outage_steps) <= 2


@pytest.mark.alone  # On shared cores, two late releases can use up the 0.5 ms.
def test_ping_follows_the_published_curve(skein, tmp_path):
    result = skein.run(hypatia.write_scenario(tmp_path, dilation=10))
    for station in ["dalian", "saint-petersburg"]:
        published = hypatia.published_ms(station)
        pings = hypatia.pings_ms(result.app_output(station), result.summary["start_unix_ns"], dilation=10)
        for first in range(0, 2000, 200):
            part = [(published[step], time) for step, time in pings if first <= step < first + 200]
            errors = [time - theirs for theirs, time in part if theirs]
            assert len(errors) >= 20 and abs(statistics.median(errors)) < 0.5, (station, first)
    assert not [step for step, _ in pings if 1556 <= step < 1640], "a ping crossed the outage"
