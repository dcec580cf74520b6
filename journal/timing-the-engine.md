# `check` times the engine

**Problem.** [The cost model](cost-model.md) imitated the engine with a weight for each thing that it does, and had been fitted three times. It knew nothing of the `starlink` preset's link, which halved the speed, or of cells.
And the engine was about to get faster, stage by stage, so every weight would be wrong again.

| option | |
|---|---|
| Fit it a fourth time | It would be out of date within the day |
| Always time the engine, and keep no model | A check contacts no host, so it cannot time a cluster. `run` and sweeps need an answer at once, and the run may need more memory than there is |
| Time one worker, and multiply | It needs no idle machine. But 28 cores carry only 1.3 to 1.5 times what 16 do, and it would miss that. Not built |
| **Time the scenario where the answer is in doubt, and keep a model with one speed** | Built |

The model is now the work that placement balances, times `hop_ns`. The weights for drawing, waking flows and links, windows, routers and terminals are gone, and so is `Wakeups`. Frames and memory keep theirs.
`doctor` times its own scenario with the same code. With no fixed cost for a window, half the speed again fits half the load, so the test of that has its first speeds back.

`busy` on 15 workers of a Zen 5, beside the wall time of an offline run of 4 s over its length. One run each, with no `doctor`:

| scenario | scale | run | the old model | timed |
|---|---|---|---|---|
| Halyard | 2 | 0.70 | 0.89 | 0.79 |
| `varying-link` | 1.5 | 0.73 | 0.59 | 0.66 |
| `busy-cells` | 1.5 | 0.87 | 0.73 | 0.84 |
| `single-shell` | 2 | 0.75 | 0.70 | 0.79 |

**What it costs.** Those checks took 5.6 to 8.8 s and up to 1.3 GB, where they had taken 2.7 s and 0.2 GB. The timing is 0.8 s. Most of the rest is the first touch of the engine's memory, which takes about 3 s a GB on this guest.
Starting the engine beside the survey would hide some, but the survey times link state by the process's clock. A load under a quarter of what seems to fit is not timed, and costs nothing more.

**What was lost.** The old model knew that a light load costs more for each hop. Halyard's `hop_ns` was 26.9, 25.7, 21.4 and 21.2 at scales 0.6, 1, 2 and 4, so from the first `most_scale` read 1.5, and from the last two 2.0.

## Wrong guesses

- **That a check could time and forget.** `run` would then warn of a scale that `check` had just named, and two checks would disagree by their noise. So the speed is noted under the scenario's name, and stands until a timing differs by a tenth.
- **That half a second is steady.** On one core, three timings were 1.37 to 1.65 beside runs of 1.41 to 1.72, but a fourth was 2.53. It now takes the median of three parts.

## `check` rehearses the run

**Problem.** That timing was of one host, offline and at the given scale, whatever the run would be. Memory was never measured, and its constants went out of date twice in one day: a host came to hold only its own routes, and offline runs stopped building links past their end.

| option | |
|---|---|
| Search for the highest `valid` scale with real runs | Each needs several seconds, and one stall spoils it. Not built |
| Keep no estimate | `run`'s warning, sweeps, other machines and a run that is too large for this one all need it. It also says whether a rehearsal is safe |
| **Start real hosts, and have them [rehearse](a-slow-machine.md#before-the-run) in real time at the limit itself** | Built. The estimate lost its slabs and its frames. Its terms for memory stay, and add what a rehearsal ends too soon for |

`bench/run predictions --duration 4 --set apps=[]`, on three cores and two workers of a shared EPYC guest, with one run each. No constant was fitted to these. Other work at idle priority had the same cores, so `check` was shown idle counters, as in its tests; it would otherwise have declined to time them. A run is `late` past 0.1%.

| scenario, scale | GB said | took | most scale | late at 0.8 of it, % | at it | at 1.25 |
|---|---|---|---|---|---|---|
| Halyard, 0.2 | 0.58 | 0.66 | 0.32 | 0.035 | 0.046 | 0.12 |
| `single-shell`, 0.2 | 0.41 | 0.49 | 0.51 | 0 | 0 | 0.50 |
| `varying-link`, 0.2 | 0.57 | 0.64 | 0.32 | 0.064 | 0.017 | 4.8 |
| `other-shells`, 0.2 | 0.43 | 0.51 | 0.41 | 0 | 0 | 0.87 |
| `busy-cells`, 0.2 | 0.60 | 0.70 | 0.061 | **0.57** | 0.31 | 18 |
| Mainsail, 0.01 | 2.64 | 2.92 | 0.015 | **0.65** | 0.96 | 1.3 |

For Mainsail the estimate alone said 0.03, where 99.6% of releases were late.

**Missed.** The last two keep pace at the scale that is named, but are `late` even at 0.8 of it. The limit goes by how busy a host usually is, and so does not see short peaks. Memory is 10 to 17% low in every row, for [a cause that was found later](bugs/check-memory-lacks-the-recorder.md).

**Not measured:** 16 cores, several hosts, and users that back off.
