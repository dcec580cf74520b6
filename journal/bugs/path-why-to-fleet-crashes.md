# `skein path --format why` to a fleet crashed

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** It died of SIGSEGV. The other formats worked.

**Cause.** The reasons were asked for the number that stands for the fleet, which no node has.

**Fix.** All formats use the member that each epoch gives, and say so where there is none. With next hops, the routes to every node are solved, since a member that a row names has a column of its own.

**Test.** `test_path_gives_the_reasons_of_a_way_to_a_fleet` in `tests/system/test_routing.py`.
