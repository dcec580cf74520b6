# TCP kept a route that had gone with its next hop, or had expired

**Found by** an independent check run by a model (its `apps-fixes` part).

**How it showed.** After `ip nexthop del`, or once an IPv6 route had expired, ping worked and TCP timed out. It needs a machine that does not allow the endpoint's algorithm to all.

**Cause.** [TCP's copy of the routes](bug-own-route-changes-tcp.md) followed the kernel's news of routes, and there is none in either case.

**Fix.** It listens for next hops too, and a copy expires within a second of its original.

**Test.** `test_an_endpoint_keeps_its_algorithm_on_routes_of_its_own` in `tests/system/test_congestion_choice.py`.
