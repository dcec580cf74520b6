# Endpoints that an arm lacked had a throughput of 0

**Found by** a model, in a check of sweeps.

**How it showed.** In a sweep over `count`, pairs that did not exist had 0 ± 0, so the mean for each flow rose with the load. Once that was mended, an arm with no endpoints at all still had a 0 for `all pairs`.

**Cause.** A run that lacks a throughput counts as having sent nothing, whatever its scenario has.

**Fix.** The zero is given only if the run's scenario has both ends: as endpoints, links or fleets. `all pairs` needs an endpoint. No other measure, and no check, fills in a missing number.

**Test.** `test_a_pair_that_an_arm_lacks_has_no_throughput_there` and `test_an_arm_with_no_endpoints_has_no_throughput_of_all_pairs`.

**Cost.** Nothing.
