"""What a sample or a lead gets wrong is refused, or the result says so and `replay --exact` measures it."""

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


def warnings_of_drops(result):
    return [each for each in result.summary["warnings"] if "queues between routers dropped" in each]


def test_a_result_warns_of_real_packets_that_a_shared_queue_dropped(skein):
    background = {"lead": "50 ms"}
    calls = stream("e0", "e5", MS, 1000 * MS)
    full = send(skein, ring(150, background=background), calls)
    (warning,) = warnings_of_drops(full)
    assert "without real packets" in warning
    assert f"dropped {full.summary['real']['queue_full']} of" in warning
    assert not warnings_of_drops(send(skein, ring(150), calls))
    slow_dish = [{"name": f"e{k}", "lat": 0, "lon": 15 * k, "down_rate": "5 Mbit/s"} for k in (0, 5)]
    at_its_own_link = send(skein, ring(0.01, background=background, endpoints=slow_dish), calls)
    assert at_its_own_link.summary["real"]["queue_full"] > 0
    assert not warnings_of_drops(at_its_own_link)


def test_the_exact_replay_has_the_synthetic_loss_that_a_lead_misses(skein):
    download = stream("e0", "e5", MS // 5, 1000 * MS)  # 50 Mbit/s.
    ahead = send(skein, ring(90, background={"lead": "50 ms"}), download)
    found = json.loads(skein("replay", ahead.folder, "--exact", "--json").stdout)
    run, exact = found["synthetic"]["run"], found["synthetic"]["exact"]
    assert run["lost"] == 0
    assert exact["lost"] == send(skein, ring(90), download).summary["synthetic"]["queue_full"] > 1000
    assert found["agrees"]
    assert not found["synthetic"]["agrees"]


@pytest.mark.parametrize("mbps, status, outcome", [(20, 0, "passed"), (99.5, 7, "differs")])
def test_with_no_pair_the_exact_replay_judges_the_synthetic_packets(skein, mbps, status, outcome):
    sampled = skein.run(ring(mbps, duration="5 s", background={"sample": 0.2}), "--offline")
    assert f"\n{outcome}: " in skein("replay", sampled.folder, "--exact", expect=status).stdout


@pytest.mark.parametrize("rate", ["100 Mbit/s", "1 %"])
def test_a_sample_is_judged_by_one_events_queue_at_anothers_rate(skein, rate):
    events = [{"at": "0 s", "link": LINK, "rate": rate}, {"at": "0 s", "link": LINK[::-1], "queue": "1 ms"}]

    def run(chosen, status):
        settings = ring(90, isl={"rate": "10 Gbit/s"}, events=chosen, background={"sample": 0.25})
        return skein("run", skein.write(settings), "--offline", expect=status)

    assert "fewer than 50 lumps" in run(events, 2).stderr
    for alone in events:
        run([alone], 0)
