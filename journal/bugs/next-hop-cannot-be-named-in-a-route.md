# A route could not name an endpoint's next hop

**Found by** a model, in an independent check of 0.5.1.

**How it showed.** OpenVPN with `redirect-gateway` sent nothing. The kernel refused its route to its server, so the tunnel's packets went into the tunnel.

**Cause.** An endpoint has a /32 address, and its default route is `onlink`. No route led to 10.255.255.254.

**Fix.** Each link has one, as a DHCP client adds for a /32 lease. OpenVPN 2.6.14 with `redirect-gateway def1` then carried pings from an endpoint with one link, from one with two, and from a device. A peer address would also have made the route, but programs that list addresses would have seen it.

**Test.** `test_a_tunnel_takes_all_but_a_route_by_the_next_hop` in `tests/system/test_own_routes.py`.
