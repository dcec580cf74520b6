# Why a lost host's last packets may have no row

**Problem.** Every real packet should have a row. What a dying machine's endpoints sent last may have none, and neither may the last second before every host loses power.

**No fix is possible** for unmodified applications. An application's `send` returns once its own kernel has the packet, before skein can read it. Take two histories of a host.

1. An application sends a packet, and the machine loses power a microsecond later.
2. The application sends nothing, and the machine loses power at the same instant.

Every disk and every other host is the same in both. So the result is the same, and in the second it must have no row. Faster mirroring or syncing narrows that gap, and cannot close it.

**Options.** None was built.

| option | why not |
|---|---|
| Hold `send` until the packet's entry is on another host, or synced | Each call would take a round trip or a sync, which changes the timing that is being measured. TCP's retransmissions and acknowledgements have no call to hold |
| Deliver a packet only once its record is synced | A sync can take longer than the path, so the packet would be late. Packets that were sent but not yet delivered would still have no row |
| Sync every block, and not once a second | 200 syncs a second on each host, for a smaller gap of the same kind |

**What holds.** The gap is never silent. The run is `degraded` or `incomplete`, and `unrecorded_after_ns` in `summary.json` gives the time up to which each lost endpoint's rows are complete. The promises' checker tests every probe's datagrams against that time.
A packet whose end a surviving host recorded has a row, whenever it was sent. A host that was only cut off keeps its records, and `fetch --revision latest` has them once it is back.
So it has [for a host whose process alone has died](bugs/killed-host-last-packets-have-no-row.md).

**If the disk goes too,** a packet that reached an application on a surviving host has a row, and so has one that a survivor dropped. One that went only between the dead machine's own endpoints, or was on its way back to that machine, may have none. To give it one, its entry would have to reach a mirror before it is released, and a stalled mirror would then hold every packet up.
