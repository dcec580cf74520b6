# A link's own routing table

## The problem

On an endpoint with `links`, `ip route change default ... initcwnd 60` succeeded and did nothing. TCP looks its route up again once it has a source address, and the rule for that address led to the link's own table, which had one plain route.
Any Linux machine with the usual rules for MPTCP does the same. But there its owner wrote the rules, and here a study got its baseline twice.

Two things must both hold. A packet from a link's address leaves by that link. What a program does to the main table takes effect.

## Options

Only the last was built. The others fail by what we know of the kernel's rules, and have no numbers.

| option | why not |
|---|---|
| Tell a socket that was bound from one that was not | After `connect` they ask the same question |
| No rules for addresses, as on a laptop | A socket that is bound to the second link's address would send by the first |
| The main table, unless it names another link: `suppress_ifgroup` | It needs no copy. But a rule suppresses one group, so it serves two links of four at most, and it looks only at a multipath route's first hop |
| The main table, and a firewall that reroutes by source | A bound socket would have another link's MTU and options. It needs nftables |
| Only the first link's route in the main table | `ip route replace default dev lte initcwnd 60` would still do nothing |
| **Each link's table has copies of the main table's routes by that link** | Chosen. It serves every option and prefix, accepted sockets and MPTCP's subflows |

A thread of the sandbox's init hears of changes, waits until its socket is empty, and compares the whole tables. So a batch of 3,000 routes costs a few passes, and lost news needs no other path.
A plain default route stays below the copies, so a bound socket can send when the main table has none.

The copies are passed as the kernel's own attributes. libnl reads every metric as a number, and `congctl` is a name.

## What it leaves

A copy comes a moment after its route. [An earlier copy](bugs/congestion-control-on-routes.md) was given up partly for that, but it stood in for a default that the kernel could hold itself.
A program changed its default route and connected, 300 times, on three cores of a busy machine:

| connections that missed the change | before | now, by netlink and with nothing between | now, by `ip` |
|---|---|---|---|
| `initcwnd`, which is read when the handshake ends | 300 | 0 | 0 |
| `advmss`, which is read for the SYN | 300 | 283 | 2 |

**A wrong guess:** that only links had this. A device had a route to 10.0.0.0/8 beside its default route, as an attached container needs. That overruled the options of its default route, and a VPN's two halves too, so OpenVPN on a device carried nothing and seemed to work. A device now has only the default route.
