# Taking over a lost host's satellites, and catching up

## The problem

A lost host's satellites stayed down for the rest of the run. In one test that was 86% of the sky. And when one of eight machines was cut off, the others stood still for 2.3 s and were late for 6 s more,
since they had 2.3 s of synthetic traffic to work off beside the new.

The targets: the satellites are back within 1 s of the report, and real packets are on time within 0.5 s of it, at the highest load that the survivors can carry.

## A placement from any epoch

Moves held only from a regular slot, and a frozen sky has none. A change already cuts a slot short and alters no fate. So a placement is now a change with no events, and the code that placed built slots again is gone.
The engine needed nothing: the oracle's random moves now fall on any epoch, and it agrees with the plain model. The price is a slot's build for every move.
**Wrong guess:** that nothing else could see such a slot. Its number was in every later epoch's digest, so a rerun that moved planes on a busy machine had another `epochs.csv`. The digest now leaves out slots that only a move begins.

## The takeover

| option | why not, or why |
|---|---|
| Only move the satellites, with no `down` | No slot loses them, but their queues empty with nothing in the log, so a replay differs |
| Down for good, and a second decision once a majority has confirmed that | It needs a change that ends another, and has a middle for a second fault to fall in |
| **One decision: a short `down`, and a placement** | Chosen. The log has an ordinary outage, so other events hold, and a replay on any hosts repeats it |

The majority is that of the hosts which proposed and are still up, as for users' events. A host that is cut off just as it decides may so keep its share of a takeover that a majority proposed. It takes nothing more.

Only the lost host's planes move, in runs, by the idle time that each proposal gives. The annealer would also move the survivors' own planes, which loose order cannot do exactly, and workers wait while it runs. It was not timed for this.

The `down` first lasted one epoch. After a kill at scale 1 the worst packet was then 77 ms late, against 41 ms before, and all were on time after 0.47 s, against 0.05 s.
The likely cause is that a hold leaves time to build one slot, and the second came 100 ms later. So each host now proposes an epoch by which both can be built, at most 0.7 s on.
At first that field was never filled in, so every figure here and on separate machines is of a `down` of one epoch. The simulator now checks it.

## Skipping births

In a gap, flows are stepped and their births counted, but nothing is filed. So `offered` and `skipped` add up to what a run with no gap offers, and later births are the same. Jumping flows to the gap's end would be quicker, but gives no count.

Three wrong guesses:

- **That the timeline's hold would do.** The workers stood at 2.56 s, and the first gap began at 5.4 s. The edge follows the clock, and had settled all the epochs between. Births now have a hold of their own.
  For the same reason the `down` begins at the report, and real packets that reach those satellites before then are `host_lost`.
- **That hosts may ask for more gaps for a fixed 3 s.** Between seven machines, with the first fault too, the run stayed 0.5 s behind for 16 s. On one machine, overloaded survivors asked for nine short gaps that no stand-still explained.
- **That they may ask until they are on time, for a minute at most.** Lag is not standstill. Overloaded survivors of a kill skipped 0.9 s in six gaps. And gaps were rounded up to epochs:
  with epochs of 5 s, a standstill of 1.3 s cost the births from 5 s to 10 s.

Now each host measures its standstills (`cluster/run/skip_allowance.hh`), and may ask for that much and 0.5 s, rounded down to epochs, until a second after the takeover.
The price is a longer tail where running through the gap takes over 0.5 s, as between distant hosts: the rest is made up under load.

## Figures

Halyard with its calls and its download, on four hosts of seven cores in one EPYC guest, in exact order. h2 is frozen or killed at 3.2 s:

```sh
bench/faults.py --duration 11 --at 3.2 --lasts 6 --victim h2 --fault 'kill -STOP $PID' --undo 'kill -KILL $PID' \
  -- --hosts 4 --cores 0-27 --scale 1 --sync exact --set seed=11
```

Each is one run. "After" still had a `down` of one epoch, the fixed 3 s, and a margin of an eighth where there is now a fifth. The final rules have not been timed on one machine.
The guest lost 1 to 2 cores to its hypervisor in every run but "before" at scale 0.5, which shows in the seconds far from the fault. Scale 1.5 was late before the fault.

| fault | scale | on time after the report, before | after | satellites back after the report |
|---|---|---|---|---|
| Frozen | 0.5 | 1.05 s | 0.36 s | 0.11 s |
| Frozen | 1 | 3.30 s | 1.16 s | 0.11 s |
| Frozen | 1.5 | never: 1.6 s behind | 3.90 s, and under 80 ms behind from 0.5 s | 0.20 s |
| Killed | 1 | 0.05 s | 0.47 s | 0.37 s |
| Killed | 1.5 | 0.21 s | never: 90 ms behind | 0.36 s |

"On time" is the start of the first half second in which most packets of every 50 ms are under 1 ms late. In the last row three hosts carry the whole sky, where before they carried three quarters of it.

Frozen at scale 1, and reported at 5.5 s. These are the packets between survivors' endpoints, by the second in which they were sent:

| second | before: sent | `host_lost` | late | median ms | after: sent | `host_lost` | late | median ms |
|---|---|---|---|---|---|---|---|---|
| 2 | 27,692 | 0 | 9.6% | 0.03 | 29,362 | 0 | 0.3% | 0.01 |
| 3 | 9,342 | 2,882 | 37% | 0.12 | 8,379 | 2,142 | 21% | 0.02 |
| 4 | 3,688 | 1,850 | 100% | 1,612 | 2,553 | 1,249 | 100% | 1,128 |
| 5 | 5,380 | 1,135 | 100% | 1,034 | 7,522 | 670 | 100% | 219 |
| 6 | 8,010 | 0 | 100% | 763 | 20,076 | 0 | 37% | 0.05 |
| 7 | 9,171 | 0 | 100% | 448 | 25,261 | 0 | 0.8% | 0.02 |
| 8 | 14,657 | 0 | 60% | 29 | 19,994 | 0 | 43% | 0.15 |
| 9 | 26,191 | 0 | 1.1% | 0.01 | 21,640 | 0 | 45% | 0.19 |

Killed at scale 1, and reported at 3.25 s:

| second | before: sent | `host_lost` | late | worst ms | after: sent | `host_lost` | late | worst ms |
|---|---|---|---|---|---|---|---|---|
| 2 | 30,051 | 0 | 8.7% | 14 | 33,283 | 0 | 1.2% | 4.9 |
| 3 | 15,362 | 2,138 | 13% | 41 | 16,451 | 1,625 | 9.7% | 77 |
| 4 | 25,586 | 0 | 2.7% | 3.8 | 26,025 | 0 | 1.2% | 4.5 |
| 5 | 26,069 | 0 | 1.2% | 3.2 | 24,609 | 0 | 0 | 0.9 |
| 6 | 26,148 | 0 | 1.6% | 3.6 | 24,141 | 0 | 0 | 0.9 |

[Separate machines](faults-on-separate-machines.md) have their own page.

## What is missed

The satellites are back in time. The tail is within 0.5 s after a kill, and after a silence only at scale 0.5.

Even with no births, hosts gain one lookahead for each trip of a frame. On one machine that is about 3.8 ms for 0.6 ms, so 2.3 s should take 0.43 s to make up, and took 0.36 to 0.5 s.
Between virtual machines a trip takes 1.5 ms or more, so the same sum gives 1.5 s or more. A shorter `host_timeout` shortens the tail in proportion.

The next design is loose order within the gap, where real packets are marked as not exact anyway. Hosts would then catch up each alone. It was not built: the order is fixed before the threads start, and a replay could no longer check the packets after the gap.
