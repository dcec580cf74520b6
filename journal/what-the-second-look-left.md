# What the second look left

[The second look](logs/second-look-at-0.6.0.md) and the fixes' own pages admitted six faults. A model mended them. Each is now right, refused or `degraded`.

## Packets that a LAN's routes lead to nobody

The gate asked for a packet's route only while some member was down. So a rule, or a host route by a next hop that nobody has, lost packets that were recorded as `delivered`. So did `blackhole` and `prohibit`, and a next hop outside the LAN's prefix.

**The rule.** The short path needs an endpoint with no rule of a program's, and a plain route to each member. Any other packet is judged by every route that it could take: with no mark, and with each mark that a rule names.

| those routes | the row |
|---|---|
| agree | has their outcome. A packet with no route is still handed over, so that its sender gets the ICMP error |
| differ, and none loses it | `delivered` |
| differ, and one loses it | `delivered`, and the run is `degraded` |

| weighed, and not built | why not |
|---|---|
| Watch what leaves by the bridge | A packet that waits for a neighbour, or that a proxy takes, never shows there |
| An nftables rule that logs each packet's mark | It would be exact. But it needs modules that a LAN without `nat` does not, and each row would wait for a second message |

**The price.** A transparent proxy's run is `degraded` if a new connection comes for a device that is down. An endpoint with any rule takes the long path for every packet, which was not timed.
A host route for an address that an attached machine has leased, behind `nat`, was [mended later](bugs/nat-and-queue-hid-a-wrong-answer.md).

## A link's copies of routes

A connection that began just after `ip route change` could [miss the new options](a-links-own-table.md#what-it-leaves) for its whole life.

| option | why not |
|---|---|
| `from ADDRESS lookup main suppress_ifgroup`, for the first link | It needs no copy. But it judges a multipath route by its first hop, so a bound socket could leave by another link |
| Hold `connect` with the seccomp notifier | A signal would fail it with `EINTR`, after which Python waits for a connection that never began |
| No copies, and users change each link's table | Failing over to a second link would drop its options |
| **See whether it happened** | Chosen |

The thread that copies also hears of each SYN, through a packet socket in the hub. The kernel posts a change before `ip` returns, so SYNs that were gathered while no news waited are innocent. Any other makes the run `degraded`, if a copy's options then change.
That errs on the safe side for `initcwnd`, which is read a round trip later. A SYN that the endpoint's own `tc` queue holds [needed a second rule](bugs/nat-and-queue-hid-a-wrong-answer.md).

## The rest

| fault | now |
|---|---|
| A sweep missed a JSON error after other text in a file | It searches every text file, packed or not. A capture holds other programs' JSON, and is told by a zero byte in its first hundred |
| An undated table of ten rows or fewer held its last row | Any table of two rows needs `trace_end`. A typed schedule pays one key for that, and stored scenarios get a warning |
| A store that is `noexec` or small failed a sweep's run | The copy goes to the first of the store, `$TMPDIR`, `/var/tmp` and `/tmp` that runs programs and has twice its room. Changes are then copied to the result |
| A bypass was given as "could not store all of its records" | It has a record of its own, `Doubt`, as do the two new reasons |

**A container's own DNAT** stays a limit. Connection tracking would show it, but not `tc`'s or a cgroup program's rewriting, nor a local proxy's. Nor does it show intent: a redirect to a proxy in the container is no bypass. The packet that leaves is for another address, as if the program had named that.
**Behind `--tap` and `--interface`** the detour is on a machine where skein has no process.

## Tests

`tests/system/test_own_routes.py`, `test_a_run_has_its_copy_though_*` in `test_sweep_scratch.py`, `TraceEnd.SoIsAShortTableUnlessItHasOneRow` and `Measures.AnErrorObjectAfterOtherText*`.
Tests with short tables gained `trace_end = "hold"`, and assert the same. The test of a marked packet for a device that is down now requires `degraded`, beside the same rows.
One test required `delivered` for a packet that a `prohibit` route refuses. Nobody gets that packet, so it is now `no_route`, and the test has a local route in its place.
