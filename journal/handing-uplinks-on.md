# Handing uplinks on

**Problem.** A terminal's uplink keeps its queue through a handover, and its next satellite is usually on another host. So [every host booked every uplink](bugs/times-fixed-at-joining.md#a-light-synthetic-uplink-forgot-its-queue-at-each-handover).
That is the largest work that did not fall as hosts were added. On eight hosts, drawing births took 96 ns a packet in all, where one host takes 17. An earlier model put it at 17 ns
a packet for each further host, which alone caps eight hosts at 5.5 times one, and any number at 15.

**The floor** is one host's 17 ns, plus about 1 ns a host for [following other hosts' flows](other-hosts-flows.md).

## Options

| option | verdict |
|---|---|
| A fixed home for each terminal | It adds 0.88 crossings a packet on eight hosts, at 117 ns each |
| Cut the sky by regions, so that terminals stay at home | Only 6% of the traffic then changes host at a slot, against 55%. But it makes 60% more crossings, and cuts links of 1.5 ms |
| Hand the queue on, and find busy links by a scan | A prototype. Births fell from 146 to 40 ns. The scan took a thread for 2.3 ms at a slot's busiest moment, and loose order hung on a silent peer |
| List the links that outlast their slot's planned end | A live change cuts a slot short, and each change would then need the scan |
| **List the links that outlast their epoch** | Chosen. Any slot starts with an epoch, so changes need no rule of their own |

Waiting for every host at each slot was the old objection. But a slot's first births are drawn about 46 ms ahead, and a host sends as soon as the block before is drawn.
With epochs of a few milliseconds, or a flow of millions of packets a second, blocks are short and that lead shrinks to two blocks. That was not measured in real time.

## The rules

| case | rule |
|---|---|
| A link is busy | Its queue ends after the epoch, a new packet could overtake its last, or it has cut packets |
| A terminal has no satellite | Its state waits where it is |
| An uplink may have a burst | Then an idle link's past tells its tokens, so every used link is sent |
| A change gives the first burst | Each host scans once, and sends all that it has kept. The receiver takes the latest times |
| A satellite moves | No rule: its terminals' host has changed, as at a handover |
| A cell's member | Its packets go to the keeper, and it has no uplink here |
| A host is lost | Its uplinks start empty, as its other queues do. Before, every host had a copy |
| A host stops its traffic early | It says once that it will send no more |
| Loose order | A host waits until half a block before the slot. A queue that comes later is merged at the next block, and counts as `out_of_order` |

The last rule is a real cost. Until the queue comes, the terminal's old and new links send side by side, as a downlink's already could. Holding that terminal's births
instead would need births that enter after their block. Keeping the old way for loose order would keep all its work where hosts have least time to spare.

**One message.** Downlinks used to cross as packets with a negative birth time, one value each, and moved planes had frames of their own. Now all three are a `QueueState` of 27 bytes in the
ordinary frames. A mark in each frame says up to which slot a cargo is whole. Frames of their own would have added a trip at a slot's start, where the lookahead is least. Handoffs
no longer count as packets, so a drain no longer waits for them.

**A cost that had to be avoided.** After a live change each host steps its flows back, in case they were passed over too far. Terminals' flows would now have joined those. A flag limits it to flows that last rang as another host's.

## What each change gained

Offline, on eight cores of a guest whose load was 50 to 100, with old and new in turns and a new seed for each pair. Figures are nanoseconds a packet on the forwarding threads of all hosts,
by `perf`. Halyard is at scale 2, and Mainsail at 0.1. Every pair had equal digests. Totals move by 10% between runs, so a small change is judged by its own functions.

| change | where | before | after |
|---|---|---|---|
| Handing uplinks on | Halyard, 8 hosts: births | 97, 95 | 25, 27 |
| | all work | 351, 345 | 250, 277 |
| | seconds for 3 s | 6.35, 6.24 | 4.64, 5.08 |
| | Mainsail, 8 hosts: births; all work (one pair) | 119; 325 | 51; 274 |
| | Halyard, 1 host: births; all work (one pair) | 16.8; 185 | 17.2; 181 |
| Drops in the plain loop | Halyard, 1 host, 1.1% dropped: the drops' functions | 2.6, 2.5 | 0.5, 0.6 |
| No handoff for a downlink that cannot be overtaken | Handoffs in a unit test with 40 ms of access delay | 365 | 38 |
| | Halyard with 6 ms, 8 hosts: all work | 232, 243 | 237, 235 |
| The gateways' own wheel | Halyard, 8 hosts: sorting, putting off and filing, over the hops' own time | 0.93, 0.93, 0.92 | 0.78, 0.85, 0.84 |
| | 1 host: filing | 27.8, 27.3 | 26.7, 29.6 |
| *Taken back:* the sort fetches 64 lines, and then stores | Halyard, 1 host: the sort | 20.6, 19.3, 15.5, 18.1, 19.1 | 21.9, 21.5, 18.7, 20.8, 24.1 |
| *Taken back:* crossings skip the dispatcher | Halyard, 8 hosts: filing, over the hops' own time | 0.50, 0.58, 0.55 | 0.56, 0.59, 0.54 |

A drop fell from about 230 ns to 50. That matters for the one slab that has a hot satellite, and hardly shows in a total. Fewer handoffs gain nothing offline. They are for
the first milliseconds of a slot in real time, where a prototype raised four hosts' highest `valid` scale from 1 to 1.5. That was not run again here.

**Wrong guesses.** Both changes that were taken back had won as prototypes: the sort by a fifth of its time on a frozen sky, and direct filing by 4% on four hosts. That prototype also took buffers in
runs, and left out a division. Both are in the history, and deserve another try on a quiet machine.

**Two slips.** The test of a new burst at first passed with the scan taken out: a live change waits for queued packets, so it took hold only after the run. It is now `settled`, and fails without the scan.
And the look for bursts first read a calendar's whole list of events, which a calendar in layers does not have. A sharded run could then abort after live changes, until that was mended.

## What is left

- **Four and eight hosts against one, on 32 quiet cores, were not measured.** The targets are 0.8 and 0.68. Here eight hosts do about 1.35 times one host's work, where they did 1.9.
- **Handing flows on is not built,** since it would [slow a takeover](a-hosts-share.md#work-that-every-host-still-repeats). Following other hosts' flows is now about 8 ns a packet on eight hosts of Halyard. On Mainsail at scale 0.1, births still take 51.
  A flow's next birth, counter and piece can travel as another `Cargo`. That is only a shortcut: a host that lacks them steps its own old record forward, so losses and loose order need no rule.
  But a sleeping flow must be found when its host changes, and gateways' flows change host with the routes, so it needs a pass over a host's flows, in parallel and well before the slot.
- Crossings are now the largest cost of sharding.
- With bursts on uplinks, one task sends every used link that changes host. With millions of terminals it should be cut into pieces.
