"""The wait for a slow host's relief should not put a run over 5 s behind."""

import contextlib

import pytest
from marks import open_bug
from support.network import needs_delay_line
from support.scenario import background_load, endpoint, scenario

pytestmark = pytest.mark.alone

PING = {"on": "london", "command": "ping -i 0.02 new-york"}


def run_through(skein, machines, fault, victim, dilation):
    lab = machines(3)
    lab.start()
    settings = scenario(
        duration="4 s",
        time={"dilation": dilation},
        endpoints=[endpoint("london", host="h1"), endpoint("new-york", host="h1")],
        apps=[PING],
        **background_load(100_000),
    )
    run = skein.start_run(settings, *lab.options, "--hosts", 3)
    skein.wait_for_run_time(run, 0.2, *lab.options)
    with fault(lab, victim):
        result = run.result()
    assert {host["state"] for host in result.summary["hosts"]} == {"up"}
    return result


@contextlib.contextmanager
def is_very_far(lab, name):
    lab.network.delay([name], 0.03)
    yield


@needs_delay_line
@open_bug("relief-excuses-thirty-seconds", is_steady=False)
def test_a_run_stops_at_five_seconds_behind_though_a_slow_host_is_to_be_relieved(skein, machines):
    """At a tenth of the clock's pace, it would be 9 s behind by the time of the move."""
    stopped = run_through(skein, machines, is_very_far, "h2", 10).summary["stopped"]
    assert stopped and stopped["reason"] == "behind"
