# The balancer overloaded idle links with `along` load

**Who found it.** A model, in an independent check of routes on the way to 0.5.1.

**How it showed.** Load that lost nothing without the balancer lost 1 to 7% with it, to the run's end.

**Cause.** `along` load was measured as one sum, and taken for many flows. It has 16 by default, so a share of 7% could draw several whole ones.

**Fix.** Its flows are measured one by one. Only those that are small are added up again.

**Test.** `test_the_balancer_overloads_no_link_with_the_few_flows_of_load_along_a_path`, in `tests/system/test_routing.py`.
