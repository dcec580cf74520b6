# A scheduler of one rule, with slabs that drift

**Problem.** Real time got 55% of what the cores did offline. A trace of every turn showed the mean worker 60% busy, while one was saturated for 30 to 500 ms
because its core had slowed, and all the others waited. The [scheduler](one-scheduler.md) could only cover for a thread that had stopped. It had twelve constants, and each of its last two fixes had added a special case.

A prototype with two slabs a thread cut late releases from about 3% to under 0.01% at scale 1.3 on a Zen 5, but cost a tenth more a hop. [Parcels](parcels.md) took that cost away.

**Chosen** (652f924). All threads are alike, and `choose()` is a pure function of what one of them can see.

- A slab is a task whose turn is a window. A thread runs its own most overdue slab, or else the most overdue of another's that has waited 200 µs.
- **A slab belongs to the thread that ran it last.** A window takes 39 µs on its usual core and 68 µs on another. If slabs went home after each theft, every window that was shed would pay that twice.
  As it is, the thief keeps the slab until it falls behind in its turn, and 2% of windows move.
- A task goes before a window once it has waited 100 µs longer, where a window waits only from its thread's last. Plain earliest-deadline order would put a 5 ms backlog of windows before a real packet that is due now, and lose `usable`.
- No core is kept for the edge. With fifteen threads, one finishes a window every few microseconds.

## What was tried

A 32-core Zen 3 guest, `--cores 0-15`, Halyard at scale 1.5 for 6 s, in turns, at 5ae361b. That commit chooses the variants by environment.

| design | late releases, % | threads busy, % |
|---|---|---|
| **two slabs a thread, overdue ones taken** | 0.039, 0.002, 0.000 | 83, 79, 75 |
| one slab a thread, likewise | 0.029, 0.098, 0.010 | 76, 72, 73 |
| moving edges, four slabs a thread | 0.34, 0.12, 0.11 | 86, 83, 80 |
| moving edges, eight | 99, 99, 99 | 99 |

**Moving edges** gives each thread a run of thin slabs. Every 5 ms it hands the one at its edge to a neighbour whose windows took less time, and slabs are taken only after 700 µs. It loses twice: thin slabs cost more, and load passes a slow
core's neighbours one step at a time. An edge inside one slab would avoid the first. But births are binned by slab up to 100 ms ahead, so it could not react within most episodes, and was not built.
Feeding measured times into each slot's cut had [already gained nothing](vector-hops.md).

**One slab a thread** is 5 to 8% cheaper while the load is light enough, but a saturated thread never lets go of its only slab. Offline, which is that case, it made 335, 304 and 281 M hops a second against 386, 379 and 372, and its threads were idle for 13 to 16% of the time.
Three slabs a thread were no better than two: 1.1, 84 and 38% late at scale 1.4, against 1.2, 1.4 and 0.4%, before [the slot's start](starting-a-slot.md) was mended.

| another's slab is taken after | late releases, % | windows that moved, % |
|---|---|---|
| 100 µs, against 200, at scale 1.4 | 1.7, 61, 38 against 1.2, 1.4, 0.4 | |
| 400 µs, against 200, at scale 1.3 | 5.0, 0.08, 60 against 5.8, 0.06, 25 | 0.9, 0.1, 1.0 against 3.4, 1.3, 3.3 |

Those runs mostly show the machine: the same window took 36 µs in one run and 47 in the next. Runs keep time until the threads are about 85% busy, and fall apart at 90%.

## Without `--cores`

At scales 1.3 and 1.4 on the same kind of guest, three runs each:

| threads | late releases, % | late real packets, % |
|---|---|---|
| 27, as before | 4.7, 39, 2.8 | 2.3, 22, 1.0 |
| 20, at the highest priority | 1.5, 0.47, 0.29 | 0.24, 0.11, 0.11 |
| 15, at the highest priority | 0.62, 0.48, 35 | 0.08, 0.07, 15 |
| **15** | 0.24, 0.085, 2.2 | 0.003, 0.007, 0.35 |

With 27, single windows took 8 to 15 ms. So a run now takes over half of the cores only if its load needs them. Pinning by default was not needed, and would have put two runs on the same cores.

## What failed

- **Drawing births on the builders' core** (95431ae), which is idle nine tenths of the time. On three 8-core Zen 5 guests, nine runs each way, it made 370 M hops a second (308 to 446) against 365 (326 to 419), where a ninth more was expected.
  Those guests' cores may be SMT siblings. It was not tried on 16 cores.
- **A task that always has work.** A replay's edge said so, as it was only ever called when a thread had nothing else. Under the new rule an offline host that waited for a peer served it for ever, and never read its frames. Five hosts ran at a seventieth of their speed.
- **A stall inside a window** still stops all slabs within 2 ms. One of 4 ms makes 0.08% of a 6 s run late.

**Wrong guess.** That evening out the threads was all there was to it. With that alone, scale 1.4 still had 0.4 to 1.4% late in its good runs, nearly all of it at the slots' starts.
