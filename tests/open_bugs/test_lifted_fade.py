"""A change that ends a fade should not wait for the backlog that the fade made."""

from marks import open_bug

FADED = """
presets = ["starlink-gen1", "starlink-gateways", "starlink"]
duration = "600 s"
terminals = [{ name = "users", count = 2, lat = 48, lon = 2, radius = "50 km" }]
traffic = [{ from = "users", to = "gateway", rate = "10 Mbit/s" }]
"""


@open_bug("fade-puts-off-its-lifting")
def test_a_groups_live_fade_can_be_lifted_at_once(skein):
    run = skein.start_run(FADED)
    skein.wait_for_run_time(run, 0.1)
    faded_s = skein("event", "--json", "group=users", "up_rate=1Mbit/s").json()["at_ns"] / 1e9
    asked_s = skein.wait_for_run_time(run, faded_s + 1)["time_ns"] / 1e9
    lifted_s = skein("event", "--json", "group=users", "up_rate=20Mbit/s").json()["at_ns"] / 1e9
    assert lifted_s < asked_s + 3
