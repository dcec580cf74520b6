"""Every table and key counts what the packets' totals do, through stops, losses and partitions."""

import pytest
from promises.result import Result
from support.program import DEGRADED
from support.trial import Trial
from test_takeover import FROZEN, STORM


@pytest.mark.slow
@pytest.mark.faults
@pytest.mark.parametrize("settings", [FROZEN, STORM], ids=["frozen", "among-handovers"])
def test_skipped_births_are_those_of_the_whole_sky(machines, settings):
    trial = Trial(machines(3), 12, "--sync", "exact", **settings).wait_for_traffic()
    trial.cut(["h2"], ["h0", "h1"])
    result = trial.finish(DEGRADED)
    trial.skein("replay", result.folder, "--out", "replayed", expect=DEGRADED)
    skipped = Result(trial.skein.folder / "replayed").summary["synthetic"]["skipped"]
    assert result.summary["synthetic"]["skipped"] == skipped > 0
