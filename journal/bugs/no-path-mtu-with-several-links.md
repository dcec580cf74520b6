# With several links, a socket with no address never learned a path's MTU

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Every large datagram was `too_big` for the whole run, though each was answered.

**Cause.** A link had one default route in the main table, and one in its own. Linux notes the MTU on the route that the quoted source address leads to, which is the second. A socket with no address took the first.

**Fix.** When the main table's answer is the default route of the first link that is up, rules replace it with the one in that link's table. `source_routes.hh` lists them. Any other answer stands, so a program's own routes hold.

| weighed, and not built | |
|---|---|
| One next-hop object for both routes | `ip route delete default dev dish` does not match such a route |
| Bound sockets use the main table if it names no other link | A multipath VPN's own packets would follow its default route into its tunnel |
| No default routes in the main table | Programs look for one there |

**Test.** `test_a_socket_with_no_address_learns_the_paths_mtu` and `test_a_programs_own_default_route_holds_for_sockets_with_no_address` in `tests/system/test_rules_of_every_link.py`.
