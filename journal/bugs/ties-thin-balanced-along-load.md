# Under `routing.balance`, ties thinned the load along a path

**Found by.** A model, from reading the code while it fixed another bug.

**How it showed.** With `equal_cost` and two tied ways, `busy = "60 %"` filled no link past 31%, though the balancer had done nothing.

**Cause.** The load was sized for one way. So that the balancer could move it, it was not kept to that way, and so it drew among ties too.

**Fix.** Split by flow, it takes the first of tied ways, and draws only among the balancer's shares. Split by packet, it is sized for all the tied ways, and for none that the balancer adds.

**Test.** `test_ties_do_not_thin_load_along_a_balanced_path` in `tests/system/test_routing.py`.
