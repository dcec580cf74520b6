# A route that ended with no news kept its options

**Found by** a model, in a check of real packets at the edge.

**How it showed.** With several links, a route's `initcwnd` outlived the deletion of its next hop object.

**Cause.** skein copies the main table's routes to each link's, when there is news of a route. Linux sends none for the IPv4 routes that end with a next hop, an address or an interface.

**Fix.** News of those three starts a copy too. It can come before the routes have gone, so a request that needs the kernel's lock comes first.

**Cost.** One netlink request for each copy.

**Test.** `test_a_route_that_ends_with_no_news_loses_its_options` in `tests/system/test_own_routes.py`.
