# Load along a path scattered where routes split

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** With `equal_cost`, a pair on a path that should be 150% busy waited 5 ms in place of 110.

**Cause.** The load was sized for one way, and routers drew a way for each of its flows. Shares of next hops did the same.

**Fix.** Where routes split by flow, the pair's packets and their load all take the likeliest way, which is the one that `skein path` shows. Where they split by packet, both are spread alike, and the load is sized by the bucket that it fills first.
The balancer still spreads such load, since that is its job.

**Not chosen.** Giving the load the pair's own draw fails for real flows, whose draws depend on their ports. No even split can make every equal way equally busy, since ways share links unequally.

**Cost.** The flows of a pair that `along` names are no longer spread by flow.

**Test.** `test_load_along_a_path_fills_it_where_routes_split` in `tests/system/test_routing.py`.
