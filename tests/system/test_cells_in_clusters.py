"""Cells on several machines."""

import pytest
from support.program import DEGRADED
from support.scenario import endpoint, scenario

RATES = {"up_rate": "1 Mbit/s", "down_rate": "20 Mbit/s"}


@pytest.mark.faults
def test_a_cell_keeps_its_rate_after_a_link_breaks(skein, machines):
    lab = machines(3)
    lab.start()
    members = [endpoint("london", host=host) | {"name": f"on-{host}"} for host in ("h1", "h0", "h2")]
    # Each offers 1.1 Mbit/s, once h1 is long down.
    senders = {"on": ["on-h0", "on-h2"], "start": "7 s", "command": "ping -q -i 0.01 -s 1372 madrid; true"}
    settings = scenario(
        duration="10 s",
        endpoints=[*members, endpoint("madrid", host="h2")],
        cells=[{"members": [member["name"] for member in members], **RATES}],
        apps=[senders],
    )
    run = skein.start_run(settings, *lab.options, "--hosts", 3, "--sync", "exact")
    skein.wait_for_run_time(run, 0.1, *lab.options)
    lab.network.bar_calls(["h0", "h1"], ["h2"], 5)
    lab.network.cut_for(["h0"], ["h1"], 4)
    result = run.result(DEGRADED, timeout=60)

    assert result.lost_hosts == {"h1"}
    arrived = [row for row in result.packets if row["to"] == "madrid" and row["fate"] == "delivered"]
    assert 0 < sum(8 * row["bytes"] for row in arrived if 8e9 <= row["due_ns"] < 10e9) / 2 < 1.05e6
    assert not [row for row in result.packets if row["fate"] == "host_lost"]
    samples = [(row["epoch"], row["endpoint"]) for row in result.table("links")]
    assert len(samples) == len(set(samples))


def test_the_rehearsal_has_the_lookahead_of_a_scenarios_cells(skein, machines):
    lab = machines(2)
    lab.start()
    file = skein.write(scenario(cells=[{"members": ["london"], **RATES}]))
    doctor = skein("doctor", *lab.options, "--order", "--json", "--seconds", 1, file, timeout=60)
    # No lookahead is longer than a member's link, which can be as short as 550 km.
    assert doctor.json()["order"]["tests"][0]["lookahead_ns"] < 1_850_000
