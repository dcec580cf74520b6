# The gap between the offline rate and real time

**Problem.** With `--cores 0-15`, Halyard kept time at about 0.6 of its offline rate. Leaving out applications and slots' starts gave a quarter more, and nobody knew why.

**Method.** Every turn of every thread was logged in memory, with timers round a window's stages near slots' starts. The figures are from 32-core Zen 3 guests, in runs of 4 to 9 s, with `--cores 0-15` unless they say otherwise.
The same window's cost moves by a quarter from one run to the next there. So small options were switched on in every other 100 ms of one run, and the two halves compared. With nothing switched, their windows differ by 0.2%.

## Where the cores went

At 5051624 and scale 1.4, where offline is 2.0. Cores busy, of fifteen:

| | with applications | without |
|---|---|---|
| Windows | 9.9 | 8.6 |
| Drawing births | 1.4 | 1.3 |
| The edge's tasks | 0.9 | 0.1 |

- **A send takes 25 to 60 µs.** Its largest part is waking the application's idle core, which leaves the guest. Every idle thread also polled all ten tasks, and several went for each.
- **Windows are up to a tenth slower once applications have started.** Real packets' hops are not among a profile's 48 largest entries. The guest's host spent about four more cores on a run with applications, so shared physical cores are the likely cause.
- **On a quiet guest, releases were late only at slots' starts.** With ordinary windows of 40 µs, those of a slot's last 4 ms took 53 to 60, and the next slot's first took 195.

## What each change gained

| change | by itself |
|---|---|
| One thread serves the tasks, and the others look only once it has been behind for 200 µs (347ee92) | Leaving them to it: tasks take 0.3 core less, and windows 0.8% less. With a core kept for it, real packets' p99 error was 160 and 290 µs against 457 and 405, near the limit |
| A thread that is behind runs on with one slab, until that leads by 1 ms (7c853e1) | Offline, 43.5 and 45.9 M packets/s against 39.8 and 43.0, with 0.9 ms. 0.4 ms gave 42.1, and 1.5 ms 46.0 |
| An idle worker pauses between looks (3a0cf95) | Windows take 1% less, twice |
| Lists have room for a slot's first window (cd3a52f) | Its worst sort had 48 to 57 page faults and took 1 ms. It then had at most 6, and took 0.5 ms |
| A watermark goes by the next epoch's delays, so nobody waits for the slowest slab's first window | Offline, 50.9 and 54.3 against 48.6 and 51.1. At 0.7 of that, 0.69, 0.17 and 0.39% of releases were late against 0.075, 7.1 and 2.4%, which proves little |

The core for tasks is kept from 13 cores up. On eight, six workers and such a thread carried scale 0.6 as easily as seven workers, with a p99 of 112 µs against 179. But a scenario with one ping would lose a seventh there.

## What lost

| option | result |
|---|---|
| Running on with a slab for 0.3 ms while in time | No cheaper, and twice as many windows moved |
| Taking another's slab after 400 µs, not 200 | No window moves, and they take 0.3 to 1.2% less. But the p99 of their lateness rises by 50 to 70 µs |
| One slab a thread | Offline, 41 to 42 against 49 to 50; on 28 cores 62 against 72. As late in real time |
| A thread on the builders' core that draws births | It takes 0.25 core off the workers, and gives 2 to 6% offline. No run was less late for it. It can lose its core in the middle of a piece that all will wait for |
| Four cores for applications in place of sixteen | No difference beyond the noise |

## Where it stands

One guest, in turns, with all of the above and the cheaper hops and births of the same time. The real-time runs are of 9 s, and 6 s on 28 cores:

| | offline, as a scale | real time | late releases / real packets, % | p99 error, µs |
|---|---|---|---|---|
| 0.3.0 | 2.14 | 1.46, or 0.68 | 0.087 / 0.004 | 183 |
| now | 2.51 | 1.76, or 0.70 | 0.002 / 0 | 133 |
| now, on 28 cores | 3.66 | 2.26, or 0.62 | 0.067 / 0.011 | 152 |

Nothing higher was tried there. On other guests 0.70 was at the limit, and 0.76 was 4 to 21% late before the last two changes. **So 0.8 is not reached.** Offline runs gained as much as real time did. What is left:

| | of the offline rate |
|---|---|
| The core for tasks | 7% |
| Offline, a slab runs many windows in a row from its cache. One that keeps time cannot | 7% |
| Applications slowing the other cores | up to 10% |
| Room to absorb a slot's start. At 85% busy the hindmost slab enters it 0.9 to 1.5 ms behind, and the first window adds 0.5 | 15% |

Only the last is in reach. In µs a slab, that first window has 58 of adopting, 29 of births, 25 of sorting and 80 of hops. The sort takes 500 in a slab where thousands of packets tie.

**28 cores make 1.46 times what 16 do offline, and that is the guest's limit.** Two separate runs on 14 cores each made 35.5 M packets/s, where one alone made 43.7. Their sum is what one run makes on all 28.

Without `--cores`, a run passes half of the machine at 2.3 M packets a second for each worker, up from 1.8. At scale 1.76 that is 16 workers in place of 20. With 15 it was `valid`, and they were 72% busy.

## Small machines

On four cores a light run was `late` whenever its applications started or ended on the engine's cores. Always pinning would put two runs on the same cores for good. So the threads only **start** on cores
that applications do not get, and the kernel may move them (32cc8d0).

| Halyard on four cores, 4 to 5 s | late releases, % |
|---|---|
| Scale 0.005, where threads sleep, undivided | 1.1, 0.43 |
| The same, divided | 0.033, 0.031, 0.028 |
| Scale 0.02, divided | 0.098, 0.034, 0.029, 0.024, 0.015 |

The windows that are still late are slots' first, which take over 1 ms with all 12,000 satellites in one slab.

Where cores are still shared, blame takes the time for which forwarding threads waited to run, but no more than the applications ran. The kernel does not say who took a core.

**Priority.** With autogroups, a worker at nice -20 kept 51% of its core beside one busy process. With its session raised too, it keeps 99%. A real-time policy would have worked across cgroups as well, but the kernel stops such a thread for 50 ms of each second by default.

A host that was started by hand is in its shell's session, which it leaves alone, and at first it still put its workers at nice -20. Linux divides a session's weight among cores by its threads' weights, so the worker's core got 99% of it.
On the other core one busy application, in a session of its own, then starved the threads that build epochs and send notices. An independent check run by a model found that the same host kept time when it was denied the right.
Such a host now keeps its workers at the ordinary priority, which loses only their lead over programs of the same terminal (`test_priority.py`). Raising the shell's session would outlast a host that is killed. Raising every thread of the host would starve that terminal's other programs.

**Wrong guesses.** That only threads that poll need cores of their own on a small machine. That drawing births slows the windows beside it by emptying their cache: moving a quarter of it to another core changed nothing.

In 0.6.0, a host that skein or systemd started raises its autogroup during a run. On a kernel with autogroups, a host in a shell's session raises neither that nor its workers, so the manual says to start one with `setsid`. Between cgroups, only their own weights count.
