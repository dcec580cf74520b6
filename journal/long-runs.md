# Long runs are quick to use

**Problem.** With 50 million real packets, 0.4.0 took 35 s to save, with no sign of progress, and 36 s to explain one packet. A replay of 10 million took 93 s. The aims were 5 s, 0.5 s and 20 s.
[Records in columns](merging-parts.md) had since cut the first two. But each command still copied every part and merged it all, and a replay ran on one thread.

`bench/long_run.py` makes such a run: 400,000 packets a second between 400 endpoints, over 25 hops, with 20 downloads whose queues stay full. Its 50 million packets are 1.03 GB of parts, and 6.57 GB of `packets.csv`.

## The limits

| | the least work | so |
|---|---|---|
| Saving | The store reads 1 GB through twice on one thread, at about 0.2 s each. Decoding, joining and counting take some 20 s of CPU | About 1.2 s on 32 cores |
| Writing the folder | 6.57 GB must be synced, on a disk that took 1.8 GB/s from `dd` | 3.6 s more |
| One packet | A few megabytes of parts, or 30 probes of `packets.csv` | The program's start |
| A replay | 252 million hops, and three readings of `packets.csv`: 116 s, nearly all on one thread | 4 s, if all of it scaled to 32 cores |

## What it takes

On a quiet EPYC guest with 32 cores and a warm cache. Three runs of each, in turns, on one stored run:

| 50 million packets | before | after |
|---|---|---|
| Until `saved` | 5.2, 5.4, 5.5 s | 1.7, 1.9, 1.7 s |
| The same, until the folder is written and synced | 18.3, 18.8, 18.7 s | 9.6, 9.4, 9.3 s |
| `explain last ID` | 4.5, 4.7, 4.6 s | 0.04 s each |
| `explain FOLDER ID` | 0.6 s each | 0.02 s each |

Those saved the run again after its revision was deleted. The run itself ended 1.95 s after its part was closed. `packets.csv` has the same bytes as before.
With another seed on four hosts, in one run, saving took 2.3 s, `explain` 0.04 and 0.07 s, and a later `fetch` 8.8 s. That offline run itself took 151 s, against 63 s on one host.

| a replay of 10 million, one run each | 6 workers | 12, the default | 20 |
|---|---|---|---|
| Tables parsed in pieces, more workers, and the edge in shares | 24.8 s | 19.9 s | 14.7 s |
| And real packets booked on a plain hop's terms | 19.4 s | 15.9 s | 15.0 s |

The 116 s were on three cores of a busy guest. There the last change alone took 1.5 million packets from 15.4 and 16.1 s to 11.0 and 11.6 s. It serves real-time runs too.

## Saving

Parts are read where the store has them, by their own checksums. One that ends early is then verified by the store, so damage cannot pass for a torn end.
The first pass follows only the blocks' headers on one thread, and up to 32 threads, not 8, decode them. These changes were made together.

Work of over 100 MB reports its stage and share to the thread's `WorkWatch`. A host passes that on to its client.

**The folder misses 5 s.** Saving and the disk alone come to 5.3 s. Of the 9.4 s, `packets.csv` took 2.9, the other tables and the report's reading of them 3.2, and digests and syncs 1.6.
The packets are joined twice, once for the summary and once for the files. One pass would spare about 1.3 s, but `saved` would wait for the user's folder, which may be full, and on a cluster the two passes are on different machines. It was not built.

### The folder again

Two waits were then taken out, together: the report reads its large tables side by side, and the tables get their digests and syncs while it does. `packets.csv` and the report keep their bytes.
A `fetch` of 50 million packets with another seed, in turns, on four cores of a busy guest:

| | seconds |
|---|---|
| Before | 19.6, 16.7, 15.6. With a browser's test on the same cores, 18.7, 16.9, 15.7 |
| After | 15.6, 14.6, 14.4. With that test, 14.7, 14.4, 16.4 |
| Its 42 s of processor time, over four cores | 10.5 |
| `dd` of as many bytes, synced; the same with `O_DIRECT` | 8.8; 4.2 |

It was not timed on 32 cores again, and 5 s is still missed. This disk needs 3.6 to 4.2 s for the bytes alone, after 1.7 s of saving. Only a smaller `packets.csv`, or a folder that is not synced, would get under it, and users rely on both.

## Where the index lives

| option | |
|---|---|
| None, and a scan on all threads | 0.69 s for 10 million on three cores, against 3.3 s before. It grows with the run. It is what happens, once, for a part that has no index |
| At the part's end | It would be replicated for free. But a torn part or an earlier release's has none, and each copy has its blocks at other places in its file. Not built |
| An object of the store | Every new object is a reason to conclude a run again, and one that is damaged counts as a loss. Not built |
| A file in the store that is no object | Chosen. Any merge leaves it, `rm` takes it away, and one that does not fit is made again. No format changed |

For each megabyte it has the range of each host's ids. One range for all would cover nearly everything, since hosts count at different rates.
The store's host answers with an excerpt, which is itself a part, so the usual merge and `explain` work on it unchanged.
At first an excerpt had only names and handovers, but the reasons for a route need the log of changes too. A controller's answers can be gigabytes, so such a run is still merged whole.

A folder has no index, since that would be a new file in every stored result. `packets.csv` is nearly in order of each host's ids, so it is bisected, and then searched ever further from that place. An id that is not there still costs a whole scan.

## The replay

The first guess was that parsing took most of the time. But the same packets took 73 s in an offline run alone, on one worker, since workers went by the synthetic load.
A host now has one for each 250,000 packets, up to 12, and half as many tasks share its endpoints. In a profile, the general rule for buckets had the largest share of a real hop: with a burst, it looked up the bucket's past rates each time.

With another seed, four replays took 15.3 to 16.3 s, and two on only 16 cores 13.7 and 13.9 s. Why fewer cores are quicker is not known. Cutting the tables on several threads changed nothing there, and nor did leaving scratch tables unsynced.
With 12 workers the engine takes 7 s of the 16. A replay of a heavy synthetic load takes as long as that load does.

`explain` of a flow still needs all of `packets.csv`. In pieces, 10 million rows took 5.7 s on three busy cores, against 10.6 s.
