# A socket that chose its algorithm found no route beyond the main table

**Found by** an independent check run by a model (its `apps-fixes` part).

**How it showed.** With the only route in the table `default`, such a socket got `ENETUNREACH`, and others connected.

**Cause.** To keep it from [TCP's copy of the routes](bug-own-route-changes-tcp.md), a rule ended its look-up after the main table.

**Fix.** That rule jumps over skein's own, to whatever follows.

**Test.** `test_a_socket_that_has_chosen_follows_later_changes_of_the_default_route` in `tests/system/test_congestion_choice.py`.
