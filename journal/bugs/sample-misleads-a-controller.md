# A sample misled a controller

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, a pair took 23 to 38 ms for 14.

**Cause.** The controller saw queues of lumps, and routed round them.

**Fix.** A sample is refused with a controller, as a lead and slack are. A program cannot be asked again, so no check could tell what it would have done.

**Test.** `test_a_sample_is_refused_with_a_controller`.
