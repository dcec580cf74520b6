# What made runs on separate machines late

**Problem.** No run on eight 8-core machines had been `valid`, and [the network's tail](waiting-between-hosts.md) was blamed as a whole. These are eight
other guests of the same kind, on a quicker tunnel: best round trips of about 0.6 ms. Its quality changed from minute to minute, so only runs in turns are compared.
One machine was a quarter slower than most, and was exchanged after the detours were built. All figures are Halyard at scale 1 with `--cores 0-4`.

## The bare network

Plain TCP between all pairs, with no skein, for 40 s. Delays are above each pair's least, and ranges are over the eight receivers.

| to each peer | p50, ms | p99, ms | over 4 ms | longest, ms |
|---|---|---|---|---|
| 4 kB every 0.75 ms | 0.16 to 0.23 | 0.45 to 0.66 | 0.01 to 0.50% | 9 to 273 |
| 40 kB every 0.75 ms | 0.24 to 0.41 | 0.67 to 2.1 | 0.05 to 0.75% | 39 to 305 |
| 1 kB every 0.2 ms | 0.46 to 0.95 | 1.6 to 3.3 | 0.05 to 0.61% | 33 to 504 |

So messages cost more than bytes do, and the network alone can break the 0.1% limit. With all eight cores polling, 7 to 16% of messages took over 4 ms, and the
guests reported stolen time. With seven it was under 1%.

## Long stalls: detours

Logging every gap in a run showed that the workers never stopped. One *pair* of machines would fall silent, both ways, for 40 to 500 ms, while each went on
hearing from the rest. TCP's retransmissions were mostly undone as needless, so the packets were held, not lost.

| option | verdict |
|---|---|
| UDP, or a shorter retransmission timer | Nothing was lost. Not built |
| Send everything by two ways | Three times the messages. Not built |
| Copy through a third host once a receipt is overdue | Chosen. [network.md](../src/cluster/mesh/README.md#detours) has the rules |

The direct way still carries everything, so goodbyes, cuts and the counts are as they were, and a relay may drop what it likes. The longest lateness
in a 60 s run fell from 1,151 to 3,536 ms, to 36 to 113 ms. Detours also hid one case of [another fault](a-stream-that-stopped.md): that run's latest release was 11 ms late.

Two mistakes were small. Doubling the wait for each relay could take half a second to try six. And hosts first decided whether to use detours from the clock's error bound, which
is 0 on the first hosts to settle; for 25 minutes of runs, some hosts had none.

A third was worse. A stall at first meant any overdue receipt, so queueing counted. With links capped at 1 Gbit/s, twice the busiest host's need, the copies fed the queues:
33% of releases were late, by up to 14 s, where the version with no detours had 0.4%. At 0.5 Gbit/s a host was lost. In `5ab33a9` a stall meant no progress at all, and a
host with more than two stalled peers blamed its own link and copied nothing. The latest release under the two caps was then 70 and 172 ms.

Three 60 s runs of each version, by seed. Only the first two rows were in turns, and the last met a bad spell of the tunnel. None was `valid` but one of `4a19336`.

| version | late releases | late real packets | latest release |
|---|---|---|---|
| `8de24d0`, with no detours | 0.56, 1.00, 0.87% | 1.0, 1.5, 1.4% | 3,536 ms |
| Detours, and [endpoints beside their satellites](placing-hosts.md) | 0.081, 0.083, 0.090% | 0.26, 0.20, 0.12% | 101 ms |
| `4a19336`: any overdue receipt is a stall | 0.185, 0.060, 0.079% | 0.13, 0.10, 0.12% | 113 ms |
| With the two rules of `5ab33a9` | 0.48, 0.16, 0.39% | 0.91, 0.61, 0.82% | 1,108 ms |

## Slow connections: which rule starts a detour

The rules were then run in turns, on a third set of eight guests. **The wrong guess** was that the limit of two peers did the harm. In half of all runs the
download was late by 130 ms with or without it, just after a handover had put its 200 Mbit/s on another pair of hosts. TCP's own round trip on that connection climbed
to 125 ms, with an open window and no loss, while about 65 Mbit/s got through; then the queue drained. The tunnel is slow to follow a step in a pair's rate. Receipts
kept coming, so "no progress at all" never saw it.

Runs of 8 s with early booking, from one build with switches. The count is of runs with over 0.1% of real packets late, and the worst run's share follows it. Rows were run in
turns, a few at a time; seven of the twelve for silence alone were run by themselves.

| a detour starts on | no cap | capped at 1 Gbit/s |
|---|---|---|
| Silence, with at most two peers stalled (`5ab33a9`) | 2 of 4; 1.3% | 1 of 2; 3.5% |
| Silence | 7 of 12; 3.3% | 0 of 2 |
| Silence, with real packets gathered for 0.4 ms into fewer segments | 4 of 5; 2.7% | |
| Delay (`4a19336`) | 0 of 5 | 1 of 2; 31%, and 3.2 s behind |
| Delay, with at most two peers stalled unless it lasts | 3 of 5; 0.7% | |
| Delay, with a budget of 16 MiB | | 2 of 2; 0.2% |
| Delay for real packets and silence for batches, in four forms: with and without a budget, and a limit on peers | 1 of 8; 0.5% | 5 of 13; 2.0% |

**Chosen.** The last, with a budget of 32 MiB and no limit on peers. The four forms could not be told apart in so few runs. A relay that takes over the download
is itself slow at first, which is probably why a limit on peers ends real packets' detours too soon. The budget is there for links that are too thin. At 0.5 Gbit/s, less than the
busiest host needs, every rule fell behind: by 4.4 s with `5ab33a9`'s, 15.6 s with silence alone, 9.8 s with the split rule, and 6.3 s with that and the budget. One run each.

**The first second** was late in about half of those short runs, by 20 to 70 ms, on all pairs at once. In the 18 runs of 60 s that followed, it had at most 0.001% of the releases late. The messages have been sent
and are not acknowledged, so it is probably the same step in rate, from idle. Sending padding before the start was not tried.

## Short stalls: real packets' last crossing

What remained was real packets that were 1 to 4 ms late. Stamps at each step put over 80% of them between the sender's network thread and the receiver's, and the
rest before it. Their last link had averaged 1.9 ms, so the satellite was nearly overhead. Real packets late, in runs of 10 or 15 s taken in turns:

| change | before | after | kept |
|---|---|---|---|
| The thread that keeps the network's core awake is ordinary, not of the idle class | 0.36, 0.43, 1.17% | 0.14, 0.16, 0.19% | yes |
| With that, the network's threads at nice -20 | 0.14, 0.16% | 1.23, 0.37% | no |
| Workers and edge at nice 0 | 0.34, 0.26, 0.64% | 1.01, 0.81, 0.90% | no |
| No thread to keep that core awake | 0.34, 0.26, 0.64% | 0.77, 0.87, 1.01% | no |
| A batch misses a turn if all its packets can wait | 0.16, 0.39, 0.18% | 0.14, 0.10, 0.09% | yes |

The idle-class thread had a second fault. The scheduler owes it a small share, and `perf sched` showed the network's threads waiting up to 3.6 ms on that core.

### Booking the last satellite early

Its [first trial](waiting-between-hosts.md) was drowned by the faults above. The second, in turns in runs of 15 s, had 0.034 and 0.023% of real packets late. Ten runs in
exact order had 0.12 to 1.0%. Of the calls' packets, 42 and 71 were late against 449 to 857. It was kept until [exact order](exact-order.md) replaced it.
`c573f53` is the last version with exact order between machines.

| option | verdict |
|---|---|
| Book when the link before is booked | Both trials. But the lead is then that link's delay and queue, up to tens of milliseconds, and packets by different ways lose their order |
| A lead of at most 2 ms, through the release area | Chosen |
| Treat a packet that is known too late for its lead as a straggler | A thin flow would always fit the overdraft, and never be charged. Not built |
| Send the packet ahead, and a correction if it had to wait | A late correction would make it early. Not built |
| Run all workers 1 ms ahead of the clock | Synthetic packets would be released before their time. Not built |

**Two ways to reorder a flow** were found by reading the code. A packet whose bucket had just been changed by an event got no lead, while the next got all of it, and so ran
first. Now the lead ramps up from every epoch in a scenario with events. And the guard that keeps order remembered one packet for each endpoint, so another flow's packet with a
longer lead switched it off. It now keeps the recent ones. A table for each pair of endpoints would be exact, but takes 384 MB at the limit of 4,000.

**What it costs** was measured by running Halyard twice under a stepped clock, on four engines in one process, with and without it. Neither run had a straggler. Each of 40
endpoints sent 1,228 B every 4 ms for 4.5 s. Of 44,744 packets that reached their downlink in both, 96.1% did so at the same nanosecond; the difference had a mean of 13 ns, a p99 of 11 us
and a greatest value of 56 us. Thirty more had different fates. A bulk flow was not part of this.

**Not cut: bytes.** A crossing is still about 12. Ten times the bytes added 0.1 ms to the bare network's median, and reaching 10 needs a sort on the network's
thread. That thread took a fifth of a core at scale 1, and at scale 3 two hosts had 25 to 30% of releases late while the others had 2 to 3%. Whether their workers or that thread fell behind was not measured.

## Other figures from before early booking

On the second set of guests, within an hour of `5ab33a9`. Page faults in the first second then made 0.05 to 0.09% of a 60 s run's releases late, so the short runs leave that second out.
The real packets' p99 error was 9 to 11 us on `4a19336`. [performance.md](../docs/performance.md#several-hosts) has the present figures. Runs on two and four hosts have not been repeated.

| hosts | scale | late releases | late real packets |
|---|---|---|---|
| 8, 12 s | 1.5 | 0.03% | 0.08% |
| 8, `--cores 0-5` | 2; 3; 4 | 0.08%; 8.3%; fell 5 s behind | 0.8%; 6.4% |
| 8, with 0.5, 1, 2 and 3 ms added each way, in a bad spell | 1 | 0.20, 0.24, 0.67, 1.6% | 0.7, 1.2, 9.3, 34% |
| 8, capped at 1 Gbit/s twice, and at 0.5 | 1 | 0.25, 0.39%; 9.1% | 0.8, 0.9%; 40% |
| 8, before and after one was killed, twice | 1 | 0.12, 0.25%; 0.11, 0.05% | 0.14, 0.13%; 0.26, 0.20% |
| 4, three runs of 60 s, none `valid` | 0.75 | 0.2 to 1.2% | 0.3 to 2.2% |
| 2, which have no detours; nine runs, none `valid` | 0.3 or 0.45 | 0.00 to 13% | 0.4 to 12% |
| each alone, `--cores 0-6`, 20 s; seven, five and four `valid` | 0.3; 0.45; 0.6 | up to 0.08%; 0.24%; 1.1% | up to 0.12%; 0.16%; 0.17% |
