# A program that tuned its route got the machine's congestion control

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** On a machine that does not allow cubic to all, every connection after `ip route change default ... initcwnd 32` ran bbr, and the summary said cubic.

**Cause.** [The algorithm was only a metric](bug-congestion-choice-overridden.md) of the two default routes that skein adds, so any other route lacked it.

**Fix.** The copy is now the other way round. The main table is the program's and names no algorithm. Rules send TCP to a copy of all of it that does, and sockets that have chosen to the main table. A change on `eth0` leaves no moment without the algorithm. A route through another interface serves at once, because a connection that took the old one would keep a wrong source address.

**Test.** `test_an_endpoint_keeps_its_algorithm_on_routes_of_its_own`.

**Cost.** Only on such machines: six routing rules for each IP version, and a netlink socket for each endpoint. A run of 400 endpoints starts no slower. TCP sees other changes of route a moment late, and a connection in the moment after a new route away from `eth0` has the machine's algorithm. [Other tables](bug-own-table-changes-tcp.md) still lack it.

**Failed tries.** Putting the metric back on the program's own routes was weighed, and not built. The very next connection could miss it, and skein could overwrite a newer route with an older.
The test's first version hung in about one run of eight: it made a blocking call just after it had removed a route to nowhere, and so took that route.
