# With several links, a socket with no address never learned a path's MTU

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Every large datagram was `too_big` for the whole run, though each was answered.

**Cause.** A link had one default route in the main table, and one in its own. Linux notes the MTU on the route that the quoted source address leads to, which is the second. A socket with no address took the first.

**Fix.** Linux also notes an MTU on the route of each raw socket of the quoted protocol. So the sandbox holds such sockets for UDP and ICMP, which keep no packets, and whose mark leads to the main table.

**What failed.** At first, rules replaced the main table's default route with the one in the link's table. An independent check by a model showed that this overruled a program's own multipath route, and sent packets when it had deleted every default route. A rule cannot tell skein's route from a program's. The present fix changes no route that such a socket takes.

**Cost.** On an endpoint with several links, the kernel clones and frees each UDP or ICMP packet that arrives.

| weighed, and not built | |
|---|---|
| One next-hop object for both routes | `ip route delete default dev dish` does not match such a route |
| Bound sockets use the main table if it names no other link | A multipath VPN's own packets would follow its default route into its tunnel |
| No default routes in the main table | Programs look for one there |

**Test.** `test_a_program_may_spread_flows_over_links_or_have_no_default_route`, `test_a_socket_with_no_address_learns_the_paths_mtu` and `test_a_programs_own_default_route_holds_for_sockets_with_no_address` in `tests/system/test_rules_of_every_link.py`.
