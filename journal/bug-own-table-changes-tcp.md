# TCP outside the main routing table runs the machine's congestion control

**Found by** a model's reading of the code, which then repeated.

**How it showed.** On a machine that does not allow cubic to all, a connection that `ip rule add lookup 7` routed ran bbr, and so did one over loopback. `wg-quick` makes such a rule for a default route. An independent check run by a model (its `apps-fixes` part) found the same of `ip rule add lookup main`, and after `ip rule flush`. Those two were right while the main table's default route named the algorithm, but the bug that that had was worse.

**Cause.** [Only the main table has a copy](bug-own-route-changes-tcp.md) that names the algorithm.

**Fix.** [The copy has gone](congestion-control.md), and the algorithm is the namespace's default.

**Test.** `test_neither_routes_nor_signals_nor_threads_change_the_algorithm` in `tests/system/test_congestion_choice.py`.

**Failed tries.** Three were tried with `ip` in a network namespace:

- A twin of the program's rule, with the same priority and a copied table, comes after that rule and has no effect.
- With the program's rule added again behind it, the twin works. But `ip rule del pref N` then removed the twin and left the rule. A twin with the priority before would be in the way of a rule of the program's there.
- With the algorithm on the local table's route, loopback ran cubic, but so did a socket that had chosen reno. Naming it on the program's own routes would override such sockets too.
