"""What becomes of a run whose hosts are slow, or short of cores."""

import pytest
from marks import open_bug
from support.network import needs_delay_line
from test_order import LIGHT, lab_with_slow

pytestmark = pytest.mark.faults


@needs_delay_line
@open_bug("lockstep-test-keeps-a-slow-host")
def test_loose_order_is_not_chosen_while_leaving_hosts_out_would_do(skein, machines):
    lab = lab_with_slow(machines, ["h1", "h2"])
    order = skein("doctor", *lab.options, "--order", skein.write(LIGHT), "--json", "--seconds", 1).json()
    assert order["order"]["sync"] == "exact"
