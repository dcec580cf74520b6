# Where applications run, and as whom

**Problem.** Endpoints must work without root, start by the hundred, and leave nothing after SIGKILL. The host process has
threads, so it can neither enter a user namespace nor do much after `fork`.

**Chosen.** The host runs its own program again as a helper, which clones an init into new PID, mount and network namespaces.
Init builds the endpoints, passes the packet sockets back, and starts every application. It ends when its socket to the host
closes, and the kernel then ends everything in its PID namespace. `PR_SET_PDEATHSIG` would not do: it follows the thread that
forked, not the process.

400 endpoints were ready in 0.62 s on 16 cores, as root and as `nobody`. Their applications all started within 0.26 s, and they
stopped in 0.03 s and were torn down in 0.15 s.

**As whom.**

| | |
|---|---|
| Root in a user namespace, as `unshare -Ur` gives | tcpdump sees uid 0, tries to become the user `tcpdump`, who is not mapped, and dies |
| The user's own ids, with `CAP_NET_RAW` and `CAP_NET_ADMIN` ambient | Chosen. ping, tcpdump, traceroute and mtr work |
| Real root, with no user namespace | Chosen for root, who keeps access to other users' files. The tests run both ways |

**SIGINT goes to every process**, not to each application's group. `sh -c` passes on no signal, and a daemon leaves its group.

**One next hop.** An endpoint has a /32 address and a default route through an address that no interface holds, with ARP off. On a shared
subnet each would keep a neighbour entry for every peer, in a table that all namespaces share and that holds 1,024 by default.
