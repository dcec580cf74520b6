"""What `check` foresees of runs at their limits."""

from marks import open_bug
from support.scenario import scenario


@open_bug("check-misses-the-cost-of-a-fade", is_steady=False)
def test_check_counts_the_work_of_a_fade_in_the_first_slot(skein):
    """Its long queues take five times the work of the clear sky."""

    def cores(*events):
        settings = scenario(
            duration="15 s",
            endpoints=[],
            terminals=[{"name": "u", "count": 2000, "lat_range": [-50, 50]}],
            traffic=[{"from": "u", "to": "u", "rate": "1200 Mbit/s", "size": "100 B"}],
            events=list(events),
        )
        preview = skein("check", skein.write(settings), "--json", "--workers", 1).json()
        return preview["needs"][0]["forwarding_cores"]

    assert cores({"at": "1 s", "group": "u", "rate": "300 kbit/s", "queue": "3 s"}) > 3 * cores()
