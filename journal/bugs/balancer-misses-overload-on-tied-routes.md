# The balancer missed an overload on tied routes

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Under `metric = "hops"`, a link lost 25% for a whole run while other ways were idle.

**Cause.** The balancer found where traffic lay by a search of its own. That broke ties in another order than the route table, and knew neither `equal_cost` nor links that routes had yet to give up.

**Fix.** `ChosenRoutes` solves the busiest destinations' columns with the run's own solver, and `spread_over_routes` lays the traffic on that table. The balancer's search now only proposes new paths.

**Not chosen.** The run's own table cannot be read, since the slot in which an answer will hold has none yet. Teaching the search the table's rules would have kept two versions of them.

**Cost.** Up to 20 million entries of route tables, twice, in each period that is not calm.

**Test.** `test_the_balancer_sees_the_load_where_ties_put_it` in `tests/system/test_routing.py`. `Steering.ChosenRoutesAreThoseOfTheWholeTable`.
