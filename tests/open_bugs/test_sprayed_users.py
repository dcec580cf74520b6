"""A user whose packets take several ways gets what Linux's TCP gets."""

import statistics

from marks import open_bug
from support.sprayed import sprayed

# The greater of two medians of Linux's Reno between endpoints at the same places. The bug's page has both.
LINUX_BPS = 25e6


@open_bug("sprayed-user-outruns-linux")
def test_a_reno_user_on_a_long_path_gets_within_a_half_of_linux(skein):
    results = [skein.run(sprayed(seed, "21 s"), "--offline") for seed in range(1, 8)]
    goodputs = [result.summary["users"][0]["goodput_bps"] for result in results]
    assert statistics.median(goodputs) < 1.5 * LINUX_BPS
