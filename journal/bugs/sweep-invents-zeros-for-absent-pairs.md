# A sweep gave a throughput of 0 to a pair that an arm does not have

**Found by.** A model, in [a study from the manual](../logs/studies-of-0.6.0.md).

**How it showed.** With `count = "${flows}"` and `--vary variables.flows=1,3`, both tables gave `server-2 → user-2` a throughput of 0 in the arm with one flow, and a difference from that. A mean over the flows, or a fairness index, was then a third of the truth there.

**Cause.** A run that lacks a pair's throughput gets a 0, so that a failed call does not flatter its arm. That rule assumed that all arms have the same endpoints.

**Fix.** The plan knows which endpoints each run lacks, and their pairs get no number there. A pair that exists and sends nothing still gets its 0.

**Tests.** `test_a_pair_that_an_arm_lacks_has_no_throughput_there` in `tests/system/test_counted_endpoints.py`, and `Comparison.AnArmThatLacksAnEndpointHasNoThroughputForItsPairs`.
