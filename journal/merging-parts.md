# Merging parts in flat memory

**Problem.** The benchmark has 2 M real packets a minute, each with an entry on one host and an ending on another, perhaps seconds later. A 60 s result
must be ready in 2 or 3 s. Held in memory, a 30-minute run's 119 M records would take about 8 GB.

**Considered.** An external sort, which writes every record to temporary files once more; a hash join of the packets in flight, which has no bound once a host's
endings are missing. Neither was built.

**Chosen.** An ending carries a copy of its entry, so both sort by the time of sending, and a part is already nearly in that order. One pass notes the range of
keys in each 48 kB of each part. The tables are then cut into windows of about 1 MB of parts, and each window is read, sorted, joined and formatted on its own
thread. A late record costs one more stretch to read; it cannot be missed.

The first `merge_bench`, with 40 endpoints and rows of varints, on a shared 32-core EPYC guest, one run each:

| run | packets | wall | CPU | peak memory | part bytes a packet |
|---|---|---|---|---|---|
| 60 s, 1 host | 1.98 M | 0.75 s | 2.4 s | 194 MB | 26 |
| 60 s, 8 hosts | 1.98 M | 0.49 s | 3.5 s | 208 MB | 34 |
| 30 min, 8 hosts | 59.4 M | 17.8 s | 109 s | 325 MB | 35 |

Eight hosts cost more bytes because each 5 ms block holds fewer records to take differences from and to compress.

**A million packets a second.** Saving sums every packet for the summary, and a fetch merges again. With rows of varints, the two took 7 µs a packet under `perf`, half of it in decoding. These changes were made together:

- Packets come in [batches of columns](records-in-lanes.md), which the merge takes whole.
- The first pass was one thread for each part. It now reads only the small records, and several threads index the packets.
- A window is sorted into buckets of time, sums go into flat hash tables, and a row is written through a pointer.
- A window's memory serves the next, since the kernel took long to clear fresh pages.

On three cores of a busy EPYC guest:

| | before | after |
|---|---|---|
| `fetch` of 3 M packets, three runs in turns | 4.6 to 5.0 s, with 9.5 to 9.9 of CPU | 1.4 s, with 2.6 to 2.7 |
| The new merge on the old rows, one run | | 3.6 s, with 7.7 |
| 20 M packets, one run each: from the last progress line to `saved` | not timed | 5.1 s |
| `explain` of one packet | not timed | 3.9 s |
| `fetch`, with a `packets.csv` of 2.6 GB | not timed | 8.2 s |

So most of the gain is the columns'. Where packets take 100 ms, a segment of endings is still decoded for about four windows. Windows that grow to 4 MB while many segments lie across the cut took the summary of 10 M packets from 1.11 to 1.22 s to 0.95 to 1.01, and did nothing for the whole merge.
They raised its memory from 200 to 530 MB, and were dropped. Queues of a second or more at such rates may call for them again.

Still to do: `explain` copies and merges the whole run for one packet, where the range of ids in each segment would let it read a few. Saving shows no progress. A replay parses `packets.csv` on one thread.

**The price.** The merge reads at random, so a cluster's client first copies the parts to files. A store's own are [read in place](long-runs.md).

**Counting what a dead host took.** Its totals are up to a second old, while the survivors' include packets that it offered since. Summed over hosts, offered less
ended equals what they hold plus what was sent and not received. That sum becomes `host_lost`; if it is negative, `offered` rises instead. Taking each pair of hosts
alone would count a packet that merely passed through the dead host as both lost and offered anew.

**Stricter than the four verdicts' first wording.** An early release, hosts that disagree on an epoch's digest, a part with no end mark, and a `host_lost` packet
in a run that lost no host are each `degraded` too: each means that a promise was broken or cannot be checked.
