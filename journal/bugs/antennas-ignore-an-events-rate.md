# Under `capacity`, gateways ignored the rate that an event gave a satellite

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** A scenario's `satellite.rate` gave other routes than events that set the same rate from the start.

**Cause.** Terminals' seats went by events, but the share of a satellite that a gateway was taken to fill went by the scenario's rate.

**Fix.** Both go by each satellite's rate at the start of the stretch.

**What is left.** The pace at which a satellite passes on the queue of an antenna that has turned away still goes by the scenario's rates. This is from reading.

**Test.** `test_gateways_choose_alike_whether_events_or_the_scenario_set_satellites_rates` in `tests/system/test_capacity_policy.py`.
