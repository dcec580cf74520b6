# A turned antenna's queue was passed on at the scenario's rates

**Found by.** A model. The README listed it, with no test.

**How it showed.** An event slowed a satellite to twice its antenna's rate. When the antenna turned, its queue came into the satellite's own bucket all at once, and packets were `queue_full`.

**Cause.** The pace came from `satellite.rate`, `isl.rate` and `gateway.rate`, in one copy for tail drop and one for managed queues.

**Fix.** Both use `rate_to_pass_on()`, which has the rates of events and tables as the antenna turns. A tail-drop packet is held until that epoch is settled, and timed then. So a live change has a planned one's answer. To make such a change wait for every antenna's queue would have put it off by seconds.

**Test.** `test_a_turned_antennas_queue_is_passed_on_at_the_rate_that_an_event_has_set`, in `test_changes_meet_queues.py`.
