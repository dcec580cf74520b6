# Load along a path ignored the next hops for its server

**Found by** a model, while it fixed [the same load's choice of fibre](along-stays-on-cut-fibre.md).

**How it showed.** Rows sent a pair's packets the long way round a ring, and their load took the short way.

**Cause.** The load was addressed to the server's gateway, so rows that name the server did not apply.

**Fix.** With a table of next hops or a controller, it is addressed to the server, and ends at the gateway at which it leaves the sky.

**What is left.** If rows take it to another gateway of a PoP, it still has the delay of the fibre that it would have taken. `skein check` lays load to a PoP on the routes to that gateway.

**Test.** `test_load_along_a_path_follows_the_next_hops_for_its_server` in `tests/system/test_routing.py`.
