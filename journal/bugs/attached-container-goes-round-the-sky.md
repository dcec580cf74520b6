# An attached container's packets went round the sky

**Found by** a model, in an independent check of 0.5.1.

**How it showed.** A container whose own network was 10.0.0.0/24 sent endpoints' packets by that network. They had no rows, and the run was `valid`.

**Cause.** `attach --netns` added a route to 10.0.0.0/8, and any longer prefix, rule or local address beat it.

**Fix.** Whatever the namespace sends to one of the run's addresses must leave by a cable. Its routes stay its owner's, so skein only checks:

- At the start it asks the kernel for the route to each such address, and refuses if one leads elsewhere. A network such as slirp's 10.0.2.0/24 is fine while the run has no address in it.
- Routes change, and rules can go by port or mark, so a packet socket also watches the other interfaces. One packet that goes round makes the run `degraded`.
- An `unreachable` route of last resort keeps the container's default route from taking them while the cable is down.

**Tests.** Four in `tests/system/test_attach.py`, from `test_a_container_whose_own_network_has_the_runs_addresses_is_refused` on.
