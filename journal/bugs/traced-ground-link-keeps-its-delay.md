# A ground link's own delay was a floor to its trace

**Found by** a model's reading of the code.

**How it showed.** No packet was faster than the link's `delay`, which is 2 ms by default, whatever the trace said.

**Cause.** A traced delay replaced a dish's `access_delay`, but not a ground link's `delay`.

**Fix.** It replaces that too. A `delay` beside it is refused, as `jitter` is. Formats before 8 warn.

**Cost.** Such a link gives gateways as little lookahead as one with a `delay` of 0. That was not timed.

**Test.** `test_a_ground_links_own_delay_is_no_floor_to_its_trace` in `tests/system/test_several_links.py`.
