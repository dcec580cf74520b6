# Congestion control was imitated with routes

A namespace's default must be an algorithm that the machine allows. To offer others, skein put the algorithm on routes, kept a copy of the routing table, and intercepted a program's own choice. Each part differed from the kernel in some case.

Today the algorithm is [the namespace's default, or is refused](../congestion-control.md). That replaced the fixes below.

## A socket that chose its algorithm found no route beyond the main table

**Found by** an independent check run by a model (its `apps-fixes` part).

**How it showed.** With the only route in the table `default`, such a socket got `ENETUNREACH`, and others connected.

**Cause.** To keep it from [TCP's copy of the routes](#a-program-that-tuned-its-route-got-the-machines-congestion-control), a rule ended its look-up after the main table.

**Fix.** That rule jumps over skein's own, to whatever follows.

**Test.** `test_a_socket_that_has_chosen_follows_later_changes_of_the_default_route` in `tests/system/test_congestion_choice.py`.

## A choice of congestion control can fail with `EINTR`

**Found by** an independent check run by a model (its `edge-fixes` part).

**How it showed.** On a machine that does not allow cubic to all, `setsockopt(TCP_CONGESTION)` failed in 68 of 8,031 calls by a Python program with a timer of 1 ms. Linux alone never gives `EINTR` there.

**Cause.** [The call waits for the sandbox's init](#a-program-that-chose-reno-ran-cubic). Until init has received it, the kernel lets a signal end that wait, and restarts the call only if the handler has `SA_RESTART`.

**Fix.** [skein no longer hears of the call](../congestion-control.md).

**Failed tries.** `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` was set all along, and covers only the time after init has received the call.
`SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`, which runs init at once on the caller's core, was built and measured. In two runs 38 of 57,759 and 155 of 61,201 calls failed, against 131 of 43,326 and 151 of 53,800 without it. No speed closes the gap, since a signal that is already pending ends the wait.

These were weighed, and not built. A stop under ptrace is not interrupted, but applications could then not be debugged. A preloaded library that tries again misses static programs, and stops those built with AddressSanitizer. A BPF hook needs root.
Hearing of `socket` or `connect` instead moves the `EINTR` to every program. Hearing of nothing cannot work: a route's algorithm erases the choice, and without one a socket that chose the machine's default looks like one that chose nothing.

**Test.** `test_neither_routes_nor_signals_nor_threads_change_the_algorithm` in `tests/system/test_congestion_choice.py`.

## A socket that chose its congestion control kept an old default route

**Found by** an independent check run by a model (its `edge-fixes` part).

**How it showed.** A server chose reno and listened. It then missed `ip route change default ... initcwnd 77`, and its data still passed after `ip route del default`.

**Cause.** [Such a socket uses a copy of the default routes](#a-program-that-chose-reno-ran-cubic), which was made anew only at a choice, or when `eth0` came back. A route through an interface with no carrier could not be copied at all.

**Fix.** From an endpoint's first choice on, a thread hears of each change of its default routes, and copies them again. If none names an algorithm there is no copy, and the socket uses the main table. Carrier flags are left out of a copy.

**Test.** `test_a_socket_that_has_chosen_follows_later_changes_of_the_default_route`.

**Cost.** One more thread in the sandbox's init. The copy follows a moment after the change, so a packet sent in that moment still takes the old route.

**Since then** such a socket [uses the main table itself](#a-program-that-tuned-its-route-got-the-machines-congestion-control).

## Before Linux 5.19, a program's choice of congestion control was still overridden

**Found by** a model's reading of the code, which then repeated under a filter that refuses what such a kernel lacks.

**How it showed.** A socket that chose reno ran cubic, with no message.

**Cause.** [The listener](#a-program-that-chose-reno-ran-cubic) was asked for with `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`, and skein went on without one if that was refused.

**Fix.** It asks again without the flag. That works from Linux 5.6, which can lend a socket.

**Test.** `test_a_choice_holds_before_linux_5_19`.

**Cost.** On those kernels a signal can [interrupt the choice](#a-choice-of-congestion-control-can-fail-with-eintr) for as long as init works on it.

## A program that chose reno ran cubic

**Found by** an independent check run by a model (its `apps` part).

**How it showed.** Where `net.ipv4.tcp_allowed_congestion_control` lacks the endpoint's algorithm, a program's own choice before `connect` or `listen` succeeded, and was then overridden.

**Cause.** A namespace may not have such an algorithm as its default, so skein puts it on the routes. The kernel applies a route's algorithm over the socket's own.

**Fix.** Where a route names the algorithm, the sandbox's init hears of each `setsockopt(TCP_CONGESTION)` through a seccomp notifier. It borrows the socket, and marks it if it is not yet connected. Marked sockets take their default route from a copy that names no algorithm.
The copy is made anew at each choice and [each change of route](#a-socket-that-chose-its-congestion-control-kept-an-old-default-route), so a program's own routes hold. The socket is first given the endpoint's algorithm, in case the program's choice fails.

**Test.** `tests/system/test_congestion_choice.py`. It shows the bug on a machine whose sysctl lacks cubic or bbr.

**Cost.** Only where a route names the algorithm: each choice waits for init, and a signal in that moment can make it fail with `EINTR`. Applications cannot install a seccomp notifier of their own.
A few ways of choosing never pass the notifier, and the route still wins over those. [They are listed](../../docs/applications.md#tcp).

**Failed tries.** These were weighed, and not built. Refusing the run would refuse every scenario on a machine that does not allow cubic to everyone. Making the program's `setsockopt` fail would break the programs that choose after connecting, which works.
Having init make every TCP socket would need no routes or marks, but `socket` could then fail with `EINTR` in any program.

**Since then** [the copy names the algorithm](#a-program-that-tuned-its-route-got-the-machines-congestion-control), and marked sockets use the main table.

## A route with a dead hop ran the machine's congestion control

**Found by** a model's reading of the code, which then repeated.

**How it showed.** On a machine that does not allow cubic to all, a program added a route with two next hops, and at once took one hop's interface down. Connections over the other hop ran bbr.

**Cause.** The kernel takes no new route with a hop whose interface is down. So [the copy that names the algorithm](#a-program-that-tuned-its-route-got-the-machines-congestion-control) was refused, and TCP fell back on the main table.

**Fix.** The route is then copied without its dead hops. Routes are also copied when an interface changes, which brings the hop back.

**Test.** `test_an_endpoint_keeps_its_algorithm_on_a_route_with_a_dead_hop` in `tests/system/test_congestion_choice.py`.

**Cost.** TCP uses the revived hop a moment late.

## A program that tuned its route got the machine's congestion control

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** On a machine that does not allow cubic to all, every connection after `ip route change default ... initcwnd 32` ran bbr, and the summary said cubic.

**Cause.** [The algorithm was only a metric](#a-program-that-chose-reno-ran-cubic) of the two default routes that skein adds, so any other route lacked it.

**Fix.** The copy is now the other way round. The main table is the program's and names no algorithm. Rules send TCP to a copy of all of it that does, and sockets that have chosen to the main table. A change on `eth0` leaves no moment without the algorithm. A route through another interface serves at once, because a connection that took the old one would keep a wrong source address.

**Test.** `test_an_endpoint_keeps_its_algorithm_on_routes_of_its_own`.

**Cost.** Only on such machines: six routing rules for each IP version, and a netlink socket for each endpoint. A run of 400 endpoints starts no slower. TCP sees other changes of route a moment late, and a connection in the moment after a new route away from `eth0` has the machine's algorithm. [Other tables](#tcp-outside-the-main-routing-table-runs-the-machines-congestion-control) still lack it.

**Failed tries.** Putting the metric back on the program's own routes was weighed, and not built. The very next connection could miss it, and skein could overwrite a newer route with an older.
The test's first version hung in about one run of eight: it made a blocking call just after it had removed a route to nowhere, and so took that route.

## TCP outside the main routing table runs the machine's congestion control

**Found by** a model's reading of the code, which then repeated.

**How it showed.** On a machine that does not allow cubic to all, a connection that `ip rule add lookup 7` routed ran bbr, and so did one over loopback. `wg-quick` makes such a rule for a default route. An independent check run by a model (its `apps-fixes` part) found the same of `ip rule add lookup main`, and after `ip rule flush`. Those two were right while the main table's default route named the algorithm, but the bug that that had was worse.

**Cause.** [Only the main table has a copy](#a-program-that-tuned-its-route-got-the-machines-congestion-control) that names the algorithm.

**Fix.** [The copy has gone](../congestion-control.md), and the algorithm is the namespace's default.

**Test.** `test_neither_routes_nor_signals_nor_threads_change_the_algorithm` in `tests/system/test_congestion_choice.py`.

**Failed tries.** Three were tried with `ip` in a network namespace:

- A twin of the program's rule, with the same priority and a copied table, comes after that rule and has no effect.
- With the program's rule added again behind it, the twin works. But `ip rule del pref N` then removed the twin and left the rule. A twin with the priority before would be in the way of a rule of the program's there.
- With the algorithm on the local table's route, loopback ran cubic, but so did a socket that had chosen reno. Naming it on the program's own routes would override such sockets too.

## Any change of route made TCP over IPv6 forget its path's MTU

**Found by** an independent check run by a model (its `apps-fixes` part).

**How it showed.** Five changes in 3 s lost about 570 packets as too big. It needs a machine that does not allow the endpoint's algorithm to all.

**Cause.** Each change replaced every route of [TCP's copy](#a-program-that-tuned-its-route-got-the-machines-congestion-control), and an IPv6 route holds what was learnt of its paths.

**Fix.** A copy that is already right is left alone.

**Test.** `test_a_new_route_replaces_no_default_one_so_paths_keep_their_mtu` in `tests/system/test_congestion_choice.py`.

## TCP kept a route that had gone with its next hop, or had expired

**Found by** an independent check run by a model (its `apps-fixes` part).

**How it showed.** After `ip nexthop del`, or once an IPv6 route had expired, ping worked and TCP timed out. It needs a machine that does not allow the endpoint's algorithm to all.

**Cause.** [TCP's copy of the routes](#a-program-that-tuned-its-route-got-the-machines-congestion-control) followed the kernel's news of routes, and there is none in either case.

**Fix.** It listens for next hops too, and a copy expires within a second of its original.

**Test.** `test_an_endpoint_keeps_its_algorithm_on_routes_of_its_own` in `tests/system/test_congestion_choice.py`.
