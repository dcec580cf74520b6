# Watching the buckets on real paths

**The problem.** A result had each endpoint's own backlog over time, and only totals for the sky. `hops.csv` said that a packet had waited on a link, but not what load it met.
The plain loop counts packets for each router, and nothing for a link.

| option | |
|---|---|
| Count bytes on every link | A further store in every hop of every run, and `LinkState` has to fit one cache line |
| Sample `busy_until` at each epoch | Gives a backlog at one instant, but neither load nor drops |
| **Send a watched router's packets the careful way, and count there** | Chosen. Setting its limiter's `until` does that already, and the careful way gives the same times |

The first two were reasoned about, not built. A watch starts with a real packet, so nothing has to work out who is on which path, and it is the same on any number of hosts:
a run on three and its replay on one write the same `buckets.csv`. It lasts 2 s past the last packet, so a ping each second leaves no gaps. It ends with the slot,
when the bucket may change worker. So load before a pair's first packet in a slot is not seen.

**A wrong guess.** It first rode on `record.hops`, as we thought that few routers would be watched. But real packets pass the busiest ones, the gateways.
The outside check records hops, and on quiet machines at scale 2 its runs then fell seconds behind, carrying 25 of 39 M packets/s. A setting that had been nearly free had become dear.
So the watch has its own key, `record.buckets`. A replay may set it, so any finished run can be asked afterwards.

Rows are for each pair, because `paths.csv` is only sampled
and could not say whose path a bucket was on. The report plots the worst bucket of each kind: a path changes every slot, and a curve for each bucket would make hundreds.
