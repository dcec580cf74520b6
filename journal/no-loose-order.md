# No loose order

## The problem

In loose order a host waited 0.3 ms for its peers, and put back whatever came later. It kept pace over a slow network, but [one slip can change any packet's fate](loose-order.md), so a run was `late` whenever it acted. No figure from such a run could be published.
It kept bringing bugs of its own, of which [one was still open](bugs/backlog-for-a-stalled-host-blocks-endpoints.md). A [lead](a-lead.md) does the same job, and says how good its answer is.

## What went

| part | what it was for |
|---|---|
| `Slip`, and dealing a batch by its routes | Late packets, which could enter in another slot |
| Choked peers | A bound on the backlog for a host that nobody waited for |
| Frames each millisecond, and a worker's own look at the watermarks | Patience of 0.3 ms |
| Giving up on an uplink's queue, and taking a downlink's late | Queues that change host |
| The roll call, with its message and its world in the simulator | Changes during a stall |
| Twice the allowance for lag after a stall | Backlogs |
| The order in a plan, a start and a host's progress; a real packet's slip | Choosing it, and telling of it |

That took 435 lines from `src/` and added 117, most of them the same lines with an argument less. The tests lost 790 and gained 125.

**Nearly lost.** The worker's look at the watermarks began with a look at the fence, in either order. That is the sign of life by which a wait for a peer is told from a stall, so it stays.

## What stays

- The records' fields, their columns, the verdict's rules and a replay's wider limits, since stored results have them. `tests/data/loose-0.5.1.tar.gz` is one, and cannot be made again.
- `--sync exact`, which scripts may have, and which does nothing. `--sync loose` is refused with the remedy: to run in exact order unasked would hide why the run now falls behind. No scenario could ask for loose order, so all stored ones run as they are.
- The count of queues that come late, as a check. One makes a run not `repeatable`.

**The price.** Hosts that lose pace to their network used to finish `late`. They now stop at 5 s behind, and the rehearsal says beforehand that they lose pace.

## Tests

| test | now |
|---|---|
| Those of slips, choked peers, late uplinks, the roll call and a backlog's allowance; a change during a pause; the open bug's | Gone with their subjects |
| A long drain, a death that one host notices, a loss during a takeover, and a lost host's users | They ran in both orders, and keep the exact one |
| A stalled loose run is `late` or passes its replay | Gone. Its twin in exact order requires the same nanoseconds |
| The same over a slow network | It requires the same nanoseconds |
| Two tests of the store, and paths through a dead host | They assert the same in exact order. The first two now have a rehearsal |
| A host that is far behind | It asserts the same. Its sender has a twin of the receiver for its peer |
| A packet waits for its payload | In exact order a stalled stream held the packet anyway, as a second model saw. The frames are now made by hand, with the packet first |
| Brief silences excuse no earlier lag | The run stops 1.1 s sooner |
