# `skein sky`, far into a run

**The problem.** `skein sky --at 23h` went through all 5,520 slots before that time, because an endpoint's satellite can depend on every earlier choice.

Building only the last slot would be quick, but wrong under `sticky` and `longest`, and after a `handover_to`. `far_epoch` builds the slots that can matter, with the run's own selector:

1. Under a policy that forgets, it starts a regular slot earlier, or at the oldest `handover_to` that may still hold.
2. Under one that keeps its satellite, it passes each stretch in which that holds and no event falls, at the cost of two positions.
3. In the slots that it does build, a satellite that cannot yet have risen keeps its last position.
4. With no synthetic terminals, `longest` works out the ground tracks of the satellites in reach, and not of all.

Only the first acts on `ground`, `highest` and `spread`. The other three were not timed apart. In seconds, from one run each on a busy machine, with the same answers:

| sky | policy | before | after |
|---|---|---|---|
| A real Starlink catalogue | `ground` | 41.6 | 0.26 |
| | `highest` | 6.7 | 0.19 |
| | `sticky` | 7.1 | 0.97 |
| | `longest` | 29.9 | 0.73 |
| `starlink-gen2` | `ground` | 32.6 | 0.06 |
| | `highest` | 1.0 | 0.04 |
| | `sticky` | 1.0 | 0.25 |
| | `longest` | 22.0 | 0.20 |
| Mainsail | `spread` | 12.2 | 0.06 |

## Other terminals' choices

On Mainsail, over half of the time went on its 399 other endpoints choosing too. Now only the endpoint and its cell choose.

`capacity` went through every slot with every terminal, on the guess that each choice depends on all others. But endpoints and cells get their places first, and choose as under `longest` unless that satellite is full.
So where all of them would fit on one satellite, `for_endpoints_satellites` makes the policy `longest`. In seconds, from one run each on a busier machine. The answers are the same wherever both were run:

| sky | policy | before | after |
|---|---|---|---|
| `starlink-gen1`, four endpoints | `capacity` | 18.4 | 0.13 |
| Mainsail | `sticky` | 2.4 | 0.78 |
| | `longest` | 4.4 | 0.61 |
| | `capacity` | Not run | 0.56 |
| | `capacity`, at 10 minutes | 7.5 | 0.11 |

## What is still slower

Under a policy that keeps its satellite, the time goes with the number of handovers, and so with dilation.
Dishes that avoid each other and have different phases never forget, and nor does a dish with its own phase or `avoid` under such a policy. They still go through every slot.
So does `capacity` where endpoints and cells could fill a satellite, as when they outnumber `max_terminals`: one can then turn another away at any time in the day. That takes as long as before, or without the other terminals if no cell has traffic.

It relies on `Sgp4::fate_by`, by which an object that has failed stays failed.

**Test.** `far_epoch_test.cc` compares it with every slot in turn, for each policy, with events, a cell, a track and dishes that choose for themselves. It does so for `capacity` with and without room.
