# Load along a path stayed on a cut fibre

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** After the cut the pair moved to an idle gateway, and went from 99 ms of queue to none.

**Cause.** The load took the routes of the server's PoP, which know only of gateways that are down.

**Fix.** It takes the server's own.

**Test.** `test_load_along_a_path_leaves_a_cut_fibre_with_its_pair` in `tests/system/test_routing.py`.
