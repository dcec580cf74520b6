# Any change of route made TCP over IPv6 forget its path's MTU

**Found by** an independent check run by a model (its `apps-fixes` part).

**How it showed.** Five changes in 3 s lost about 570 packets as too big. It needs a machine that does not allow the endpoint's algorithm to all.

**Cause.** Each change replaced every route of [TCP's copy](bug-own-route-changes-tcp.md), and an IPv6 route holds what was learnt of its paths.

**Fix.** A copy that is already right is left alone.

**Test.** `test_a_new_route_replaces_no_default_one_so_paths_keep_their_mtu` in `tests/system/test_congestion_choice.py`.
