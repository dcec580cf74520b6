# A cut fibre was routed round at once

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** With a `convergence` of 1 s, cutting the fibre between a gateway and a server lost next to nothing.

**Cause.** Only links between routers were remembered as lost.

**Fix.** Routes end at a fibre until it has been cut for the whole of `convergence`. Packets that come to it meanwhile are lost, and `skein path` and `skein explain` say why.

**Test.** `test_a_cut_fibre_is_a_black_hole_both_ways_until_routes_converge` in `tests/system/test_routing.py`.
