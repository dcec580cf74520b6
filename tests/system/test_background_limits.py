"""What a sample or a lead gets wrong is refused, or `replay --exact` measures it."""

import json

import pytest
from support.offline import MS, send, stream
from support.scenario import scenario

LINK = ["r/0/1", "r/0/2"]


def ring(mbps, **settings):
    """Satellite k is over longitude 15 k. The background and the pair share LINK, of 100 Mbit/s."""
    return scenario(
        **{
            "duration": "1 s",
            "time": {"dilation": 0},
            "shells": [{"name": "r", "altitude": "1000 km", "inclination": 0, "planes": 1, "per_plane": 24}],
            "isl": {"rate": "100 Mbit/s"},
            "terminal": {"up_rate": "1 Gbit/s", "down_rate": "1 Gbit/s"},
            "gateways": [],
            "endpoints": [{"name": f"e{k}", "lat": 0, "lon": 15 * k} for k in (0, 5)],
            "terminals": [
                {"name": f"g{k}", "count": 20, "lat": 0, "lon": 15 * k, "radius": "20 km"} for k in (1, 2)
            ],
            "traffic": [{"from": "g1", "to": "g2", "rate": f"{mbps} Mbit/s", "size": "250 B"}],
            **settings,
        }
    )


def test_the_exact_replay_has_the_synthetic_loss_that_a_lead_misses(skein):
    download = stream("e0", "e5", MS // 5, 1000 * MS)  # 50 Mbit/s.
    ahead = send(skein, ring(90, background={"lead": "50 ms"}), download)
    found = json.loads(skein("replay", ahead.folder, "--exact", "--json").stdout)
    run, exact = found["synthetic"]["run"], found["synthetic"]["exact"]
    assert run["lost"] == 0
    assert exact["lost"] == send(skein, ring(90), download).summary["synthetic"]["queue_full"] > 1000
    assert found["agrees"]
    assert not found["synthetic"]["agrees"]


@pytest.mark.parametrize("rate", ["100 Mbit/s", "1 %"])
def test_a_sample_is_judged_by_one_events_queue_at_anothers_rate(skein, rate):
    events = [{"at": "0 s", "link": LINK, "rate": rate}, {"at": "0 s", "link": LINK[::-1], "queue": "1 ms"}]

    def run(chosen, status):
        settings = ring(90, isl={"rate": "10 Gbit/s"}, events=chosen, background={"sample": 0.25})
        return skein("run", skein.write(settings), "--offline", "--unchecked", expect=status)

    assert "fewer than 50 lumps" in run(events, 2).stderr
    for alone in events:
        run([alone], 4)
