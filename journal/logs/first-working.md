# The first working version

Commit `a1a6ed0`, tagged `first-working`, is the baseline for later speed work. It ran Halyard `valid` on one host, with applications and a saved result, and its
engine matched the reference model. With `--hosts 8` on one 32-core machine it completed only at a reduced scale: it gave each host one worker, and at scale 1
fell 5 s behind. Hosts that share a machine now get more. [docs/performance.md](../../docs/performance.md) compares it with the present version.

It is not the engine's first draft (`d13bd00`, 49 ns a hop). The hop had been trimmed to about 33 ns while the commands around it were still being written,
so the comparison understates what [that work](../packet-handles.md) gained.

**Against the flow-level model** that came with the benchmark (10.2 to 10.4 hops, 28 ms, 1% lost): offline runs of 2 to 10 s give 10.16 to 10.27 hops,
28.65 to 28.74 ms and 0.74 to 1.01% `queue_full`. Propagation alone is 27.5 ms, and queueing adds the rest. The loss comes from a few overloaded links, which
change with each slot, so short runs scatter. A whole 60 s run loses about 1.3%.

## What the machine gave, and what the code did

The first figures were from a 32-core Emerald Rapids guest, whose idle stalls alone made 0.08% of releases late. There `8de24d0` had an honest load of scale 1, and was no better
than `first-working`:

| version | scale | late releases, by seed | late real packets | verdicts |
|---|---|---|---|---|
| `8de24d0` | 1 | 0.011, 0.004, 0.012% | 0.085, 0.002, 0.035% | 3 `valid` |
| `8de24d0` | 1.25 | 0.030, 0.063, 0.039% | 0.132, 0.054, 0.161% | 1 `valid`, 2 `late` |
| `8de24d0` | 1.5 | 3.4, 0.23, 0.34% | 2.5, 0.19, 0.16% | 3 `late` |
| `first-working`, 50 minutes earlier | 1.25 | 0.037, 0.025, 0.043% | 0.007, 0.008, 0.001% | 3 `valid` |

On that guest one shell, sticky handovers, mixed sizes and 42,000 satellites were all `late` at scale 1. That led to the work on [the hop](../plain-hops.md), [births](../births.md) and
[the edge](../sending-to-a-fast-flow.md). The Xeon was not measured again.

**A trap.** The headline then rose from scale 1 to 2.5, but most of that is a move to a Zen 5, where `first-working` itself reaches 2. The code's share is 1.25 times, which
agrees with the offline cost of a hop: 26.7 ns before, and 21.9 after. Only runs in turns on one machine tell the two apart.

**A second trap.** Scale 2.75 passed three runs of three, and failed when the set was repeated 80 minutes later. Scale 2.5 passed both times, once with 0.098% late.
