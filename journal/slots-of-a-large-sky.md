# Building the slots of a large sky, and starting it

**Problem.** In Mainsail two million terminals hand over at once, at 5 s and every 15 s after. Runs were often `late` in second 5, with an epoch that was not ready.
A sky of 42,000 satellites and 10 million terminals also took many seconds to start, on one or two of its cores.

A profile over time showed what the builder did before that slot, on a Xeon guest with AVX-512. It had one core, and began 3 s before the slot was due. While it builds a slot it publishes no epoch.

| seconds for the slot | before | after |
|---|---|---|
| Terminals draw a satellite, under `spread` | 1.7 | 0.2 |
| The kernel clears the second route table | 1.1 to 1.9 | the same, but mostly before the run |
| Sweeps fill that table | 0.45 | the same |

That guest takes 1.5 to 2.2 s to give a thread a fresh gigabyte, and 0.7 to 0.8 s to give it to four. Memory that its hypervisor already backs is several times quicker, so the second row varies from run to run.

## The draw

Each terminal takes the satellite in reach that has the highest draw. That rule fixes the answers, so every candidate must be drawn: two rounds of SplitMix64, with four 64-bit multiplications.
The old loop also tested the reach whenever a candidate took the lead, which the processor cannot foresee. It cost 850 ns a terminal.

`SpreadDraws` makes the draws in vector code, with each one's position in its 11 spare bits, so one maximum gives the winner and settles ties. Only the winner's reach is tested.
After six that fail, or with over 2,048 candidates, the plain loop decides. A terminal now costs about 100 ns, of which 70 are the draws themselves. So a further gain needs fewer candidates.

| not built | why |
|---|---|
| Pruning a patch's candidates by `Bounds`, as other policies do | Its square roots would cost about as much for each terminal as the draws do now |
| Terminals in the lanes, in place of candidates | The reach must then be tested in every lane, which is dearer than the draw |
| One draw that indexes the satellites in reach | It changes every answer, and makes a choice depend on which others are candidates |

## When a slot is begun

| option | verdict |
|---|---|
| More builders, by the slot's time and not only by its share of a core | Not built. A slot takes under a tenth of its 15 s, and workers would lose a core for all of it |
| Always a whole slot ahead | Not built. A live change discards what is built ahead, so every change would redo the next slot |
| Clearing the second table at the start | Not built. It cures one cause of a slow slot, and the next row covers it |
| **A lead of twice the measured time** | Chosen |

The timeline times the first slot of each stretch, and in real time adds epochs to its 2 s until the lead is twice that (`epochs_early`). Skies whose slots take under a second are as before.
A lead of less than a slot needs no more route tables, only more epochs. It may add a quarter to the timeline's memory, which `check` does not count.
The first slot's time includes clearing its table. So where that is slow, the second slot falls within the lead, and is built before the run starts.

## The start

Until the run starts its cores are idle. These steps now use up to 16 of them, and small scenarios start no thread:

| step | how |
|---|---|
| Placing terminals | Each range enters the group's one generator at its own counter, so the places are the same |
| Their tree, and nearest gateways | Region by region |
| Traffic entries | One task each, and the merges of a round side by side |
| Flows' first births | In ranges |
| Clearing pages | `HugeArray::touch` and `reserve_huge`, 8 MB a task |
| Slots within the lead | The builder's pool starts wide, and shrinks to its own cores once the timeline is ready. It adds its helpers' processor time to what it measures, so the lead and a change's delay are those of the narrow pool |
| The preview that `run` makes meanwhile | A thread for each 50 ms that a slot is expected to take |

## Figures

Three runs of each, in turns, on 16 cores of a quiet 32-core EPYC guest. "Before" is `1745b148`. "After" also has that day's work on live changes and on uplinks between hosts.
Mainsail ran with `--cores 0-15 --scale 0.1 --set 'apps=[]'` for 8 s, with a new seed each time. The large sky is Mainsail with five times the terminals, and 176 and 200 satellites in the planes
that have 110 and 120. That makes about 42,000 satellites, 10 million terminals and 20 million flows. It ran offline at scale 0.01. A start lasts from the command to "has started".

| | before | after |
|---|---|---|
| The large sky's start, s | 16.9, 14.5, 14.1 | 3.5, 3.6, 3.1 |
| Mainsail's start, s | 4.2, 4.0, 4.0 | 2.1, 2.0, 1.9 |
| Mainsail's verdict | `valid` in 3 | `valid` in 3 |
| Late releases in second 5, of about 190 million | 35,000, 104,000, 1,400 | 163,000, 167,000, 45,000 |
| The latest notice, ms | 0.3 to 0.6 | 0.4 to 0.8 |

The aim for the large start was 3 s, and is missed. **That machine built the slot in time before, too,** so these runs show no gain in lateness. Second 5 even had more late releases after, though under 0.1%.
No worker waited for link state then, and three runs cannot say whether it is chance. Other seconds had up to 474,000 before and 901,000 after. Mainsail with its applications was not run.

On four cores of the busy Xeon guest, one run each: the large sky started in 19.9 s before, in 6.7 s with the draw, the network's set-up and the clearing of pages, and in 6.0 s with all.
There Mainsail at scale 0.004 waited 1.2 s for the slot in the profiled run. In three later pairs no epoch was late: the old program was `valid` twice and the new one three times.

## What did not make the epoch late

- **Notices.** The 240 warnings at second 4 left within 2.2 ms beside a busy builder, and the verdict allows 20. Nothing was changed.
- **The workers.** Offline at scale 0.1, the slot's start cost them about 45 ms of processor time in all, in `refresh_group`, `book_singly` and `pass_by_outage`. Nothing was changed.

**Wrong guess.** That the draw was the whole of it. With it cured the slot still took 1.8 s, most of that in the kernel.

## Next

- Run Mainsail with its applications, and count second 5's late releases over many seeds. The first window of the slot is applied about 1 ms late, against 0.5 ms in other epochs.
- `run`'s preview repeats the host's network, flows and first slot, on the same cores. It is about 40% of a start's processor time. A host on this machine could share them.
- One traffic entry is one task, since its ranks are shuffled by one generator. Its powers could be worked out in ranges.
- `sample_flows`, `cut_chunks`, `Blocks` and the last merge are each a serial pass over all flows.
- Every local host still builds everything, so many hosts on one machine gain only from the cheaper draw.
