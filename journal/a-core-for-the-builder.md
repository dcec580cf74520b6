# A core for the builder

**Problem.** Mainsail at scale 0.01, with no other option, was `late` in every attempt, though its threads were under half busy. [The hypervisor was blamed](logs/figures-of-0.4.2.md), and the verdict named it too. But the late epoch was always at a slot's start.

## How it was known

A trial build logged the builder's wall time and processor time for each step, on 32-core EPYC guests. A slot needs 2.2 s of a core. With `--cores 0-15` it took 2.6 to 2.9 s. Without, it took 7.6 to 16 s, and plain epochs of 4 ms took up to 180.

The plan counted a core for the builder, but then gave applications every core that did not forward. The builder got less than an even share there, down to an eighth of a core.
The likely reason is in sched(7). Each application is a session, and the kernel divides a session's weight among its threads by their own weights. Sixteen forwarding threads at nice -20 leave the builder about a sixteenth of an application's weight. That was worked out, and not measured.

## Options

| option | verdict |
|---|---|
| A still longer lead | Tried twice before. The lead is capped by memory, and a slot that takes longer than its 15 s cannot be saved by any |
| Raise the builder's priority | Not built. It needs root, and it would keep an endpoint's network stack from its core for a second, which no record would show |
| More builders among the applications | Not built. They would disturb more of those |
| **Keep applications off the cores that the plan counted for it** | Chosen, where a slot is expected to take longer than an epoch, and applications keep at least as many. Records and notices gain a quiet core too |

## Figures

Runs of 24 s in turns, with seeds 8211 to 8213. None was replayed.

| | before | after |
|---|---|---|
| Building the slot of second 20, s | 8.5, 8.5, 9.3 | 2.6, 2.1, 2.2 |
| Late epochs | 1, 1, 1 | none |
| Late releases, % | 3.5, 3.5, 1.0 | under 0.1 |
| Late real packets, % | 1.6, 2.2, 0.63 | 0.29, 0.103, under 0.1 |
| Verdict | `late` in 3 | `late`, `late`, `valid` |
| Time that the hypervisor took, s | 13, 25, 4.4 | 9.7, 4.0, 1.7 |

What is left follows the stolen time.

Two whole runs of 120 s followed, at commit 673bef6, with all 380 applications. Neither waited for link state.

| seed | hypervisor | verdict | late real packets | replay |
|---|---|---|---|---|
| 1 | 305 s | `late` | 5.55% | Status 4, for that lateness, in 70 s |
| 8232 | 6.8 s | **`valid`** | 0.03% of 40.5 M | **Passed**, in 61 s |

**Wrong guess.** That the hypervisor made the epochs late. It did take much time, but mostly from the applications' cores: 2 to 19% of nearly every one, against 0 to 2% of those that forward.

## What stops larger scales

With `--cores 0-15`, in one quiet run of 14 s each: scale 0.1 with no applications was `valid` with its threads 62% busy. With them, 0.06 was `late` at 84% and 0.1 at 93%.
At 0.1 the hop's three stages had a quarter of the samples, and no other function had over 4%. The largest in the kernel was the interrupt to an endpoint's core, with 2.6%. So no one change would make that scale fit.
