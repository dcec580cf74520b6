# A socket that chose its congestion control kept an old default route

**Found by** an independent check run by a model (its `edge-fixes` part).

**How it showed.** A server chose reno and listened. It then missed `ip route change default ... initcwnd 77`, and its data still passed after `ip route del default`.

**Cause.** [Such a socket uses a copy of the default routes](bug-congestion-choice-overridden.md), which was made anew only at a choice, or when `eth0` came back. A route through an interface with no carrier could not be copied at all.

**Fix.** From an endpoint's first choice on, a thread hears of each change of its default routes, and copies them again. If none names an algorithm there is no copy, and the socket uses the main table. Carrier flags are left out of a copy.

**Test.** `test_a_socket_that_has_chosen_follows_later_changes_of_the_default_route`.

**Cost.** One more thread in the sandbox's init. The copy follows a moment after the change, so a packet sent in that moment still takes the old route.

**Since then** such a socket [uses the main table itself](bug-own-route-changes-tcp.md).
