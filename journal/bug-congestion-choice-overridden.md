# A program that chose reno ran cubic

**Found by** an independent check run by a model (its `apps` part).

**How it showed.** Where `net.ipv4.tcp_allowed_congestion_control` lacks the endpoint's algorithm, a program's own choice before `connect` or `listen` succeeded, and was then overridden.

**Cause.** A namespace may not have such an algorithm as its default, so skein puts it on the routes. The kernel applies a route's algorithm over the socket's own.

**Fix.** Where a route names the algorithm, the sandbox's init hears of each `setsockopt(TCP_CONGESTION)` through a seccomp notifier. It borrows the socket, and marks it if it is not yet connected. Marked sockets take their default route from a copy that names no algorithm.
The copy is made anew at each choice and [each change of route](bug-congestion-choice-keeps-old-route.md), so a program's own routes hold. The socket is first given the endpoint's algorithm, in case the program's choice fails.

**Test.** `tests/system/test_congestion_choice.py`. It shows the bug on a machine whose sysctl lacks cubic or bbr.

**Cost.** Only where a route names the algorithm: each choice waits for init, and a signal in that moment can make it fail with `EINTR`. Applications cannot install a seccomp notifier of their own.
A few ways of choosing never pass the notifier, and the route still wins over those. [They are listed](../src/apps/README.md#tcp).

**Failed tries.** These were weighed, and not built. Refusing the run would refuse every scenario on a machine that does not allow cubic to everyone. Making the program's `setsockopt` fail would break the programs that choose after connecting, which works.
Having init make every TCP socket would need no routes or marks, but `socket` could then fail with `EINTR` in any program.

**Since then** [the copy names the algorithm](bug-own-route-changes-tcp.md), and marked sockets use the main table.
