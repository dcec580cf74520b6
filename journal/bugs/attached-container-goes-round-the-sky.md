# An attached container's packets went round the sky

**Found by** a model, in a review of 0.5.1.

**How it showed.** A container's own network was 10.0.0.0/24. Its pings for the endpoint 10.0.0.2 took 0.1 ms, to whoever had that address there. `packets.csv` was empty, and the run was `valid`.

**Cause.** `attach --netns` added routes to 10.0.0.0/8 and fd00::/104, and never asked whether they won. A longer prefix, a lower metric, a rule, an address of the container's own, or a socket bound to another interface all beat them. So did the default route while `skein0` was down.

**Fix.** One rule: what the namespace sends to one of the run's addresses must leave by a cable of that run. A cable is known by its alias, which names the run.

- At the start, the kernel is asked for its route to each endpoint, fleet and LAN's router, in both families. If one leads elsewhere, `attach` refuses and names it.
- From then on, a packet socket's filter keeps any such packet that leaves by another interface. The command names the first, and the run is `degraded`. The container's own LAN is exempt, since that never crosses the sky.
- Both prefixes have an `unreachable` route of last resort, for while `skein0` is down.

| weighed, and not built | |
|---|---|
| Refusing any route within 10.0.0.0/8 | Podman's 10.88.0.0/16 and slirp's 10.0.2.0/24 are there, and seldom meet a run's addresses. So the ranges come from the scenario |
| A first-ranked rule that forces the run's addresses onto the cable | It would silently override the user's own routes, such as one with `initcwnd`, or source rules over two cables. It would also take the container's gateway or name server from it |
| Asking for the routes again at each change | A question has no port, mark or user, and knows nothing of bound sockets |

**Cost.** `attach --netns` fetches the scenario. If its outer end is killed, the two `unreachable` routes stay. A tunnel inside the container cannot carry packets for the run's addresses, since skein cannot tell where it leads.

**Not seen.** A packet whose destination the container's own NAT rewrites, and anything behind `--tap` or `--interface`, where skein sets no route.

**Tests.** In `tests/system/test_attach.py`: `test_a_container_whose_own_network_has_the_runs_addresses_is_refused` and the three after it.
