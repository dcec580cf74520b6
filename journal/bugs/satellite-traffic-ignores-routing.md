# Satellites' traffic chose its gateway without `[routing]`

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** With the nearest gateway's links closed by weights, all of it was lost beside an open gateway. A gateway's failure cost it nothing under `convergence`.

**Cause.** The choice went by the lengths of the links that were up.

**Fix.** It goes by the links and weights that routes are chosen by.

**Test.** `test_a_satellites_traffic_chooses_its_gateway_as_routes_do` in `tests/system/test_routing.py`.
