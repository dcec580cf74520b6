# A route with a dead hop ran the machine's congestion control

**Found by** a model's reading of the code, which then repeated.

**How it showed.** On a machine that does not allow cubic to all, a program added a route with two next hops, and at once took one hop's interface down. Connections over the other hop ran bbr.

**Cause.** The kernel takes no new route with a hop whose interface is down. So [the copy that names the algorithm](bug-own-route-changes-tcp.md) was refused, and TCP fell back on the main table.

**Fix.** The route is then copied without its dead hops. Routes are also copied when an interface changes, which brings the hop back.

**Test.** `test_an_endpoint_keeps_its_algorithm_on_a_route_with_a_dead_hop` in `tests/system/test_congestion_choice.py`.

**Cost.** TCP uses the revived hop a moment late.
