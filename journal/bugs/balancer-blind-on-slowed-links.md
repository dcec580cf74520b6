# The balancer missed large flows on links that a table or an event had slowed

**Who found it.** A model, in an independent check of routes on the way to 0.5.1.

**How it showed.** Two flows of 8 Mbit/s had two ways of 10 Mbit/s. If that rate came from `isl.links` or from events, both took one way in 5 seeds of 10, and 37% was lost to the end.

**Cause.** [Flows counted as large](large-flows-draw-one-share.md) from 2% of the scenario's three default rates.

**Fix.** They also do from 2% of the slowest bucket that carried traffic in the period. Only the 2,000 largest can count so, or one faded link would spend the balancer's work on every flow in the sky.

**Test.** `test_the_balancer_parts_large_flows_on_links_that_events_have_slowed`, in `tests/system/test_routing.py`.
