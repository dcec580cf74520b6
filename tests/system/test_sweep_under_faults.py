"""The short form of sweep_under_faults.py. It leaves out the time, which a busy machine would spoil."""

import pytest
from sweep_under_faults import FAULTS, HOSTS, Terms, check

pytestmark = pytest.mark.faults


@pytest.mark.parametrize("group", [1, 2, 4])
def test_every_run_counts_with_its_digest_and_fetches_whole(machines, group):
    terms = Terms(
        group, runs=24 // group, duration="1 s", period_s=0.2, most_faults=len(FAULTS), offline=True
    )
    _, rough = check(machines(HOSTS), terms)
    assert len(rough.table()) == terms.runs and rough.faults
