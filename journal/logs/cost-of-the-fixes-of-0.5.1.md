# What the fixes of 0.5.1 cost

Several fixes touch a packet's path: a store to shared memory for each real packet, a heap for packets to a server, a key by name for noisy links, and a user's receiver of 64 B in place of 32. They were timed together, not one by one.

f127570a (0.5.0) and d71610fc ran in turns, three times each, on 16 of the 32 cores of an otherwise idle EPYC guest. Each figure is the median and range of a whole command's seconds, with `--offline --cores 0-15`.

| load | 0.5.0 | with the fixes |
|---|---|---|
| Halyard at scale 2.5, for 6 s | 6.99 (6.78 to 7.15) | 7.05 (6.93 to 7.17) |
| At 0.5 for 4 s, with `fq_codel` on gateways and between satellites | 2.52 (2.45 to 2.79) | 2.52 (2.50 to 2.60) |
| The same with `equal_cost` under `hops` instead | 2.42 (2.27 to 2.42) | 2.34 (2.33 to 2.42) |
| The same with `balance` instead | 5.13 (4.84 to 5.37) | 4.94 (4.74 to 5.36) |
| 400,000 web users, for 8 s | 4.15 (4.04 to 4.15) | 4.11 (4.02 to 4.14) |

No difference passes the spread.

Real packets were tried with `bench/run real-load --cores 0-15 --scenario tcp-64 --scale 3 --duration 5 --seeds 1`. Both carried 378,000 to 387,000 packets a second. All six runs were `late`, with 0.7 to 8.4% of packets before and 0.3 to 8.4% after, so this shows only that no cost is large.

Not timed: several hosts, `attach`, the mirrors that a one-host run now has, a balancer under overload, and routes that are solved in 64 bits. A sweep's run starts up to 1.1 s later, timed once, since it first copies the scenario's folder.

## The later fixes

These add acknowledgements for users, a look-up for each careful hop, a wider key in the balancer's count, and checks of a device's addresses. 7c64d223 and 54bad94a ran in turns, three times each, as above. The guest's cores waited for its host's for 28 to 465 s in a turn, which swamps any cost. So each turn is given, in seconds.

| load | 7c64d223 | 54bad94a |
|---|---|---|
| Time that the cores waited | 320, 28, 141 | 31, 371, 465 |
| Halyard at scale 2.5 | 30.7, 9.1, 15.8 | 9.2, 21.8, 23.5 |
| With `balance` | 8.8, 6.4, 7.3 | 6.0, 10.6, 12.4 |
| With `balance` and `equal_cost` under `hops` | 8.0, 6.9, 6.5 | 6.0, 10.8, 10.3 |
| 400,000 web users | 7.3, 6.4, 11.6 | 5.2, 18.4, 23.7 |
| Real packets, in thousands a second, all `late` | 132, 348, 256 | 306, 279, 323 |

The medians are higher with the fixes, and so is the waiting. So the offline loads were timed again with 87dad0c4, on a guest that waited for under 0.1 s.

| load | 7c64d223 | 87dad0c4 |
|---|---|---|
| Halyard at scale 2.5 | 5.88 (5.85 to 6.83) | 6.44 (5.99 to 6.72) |
| With `balance` | 4.69 (4.36 to 4.89) | 4.08 (3.98 to 4.49) |
| With `balance` and `equal_cost` under `hops` | 4.81 (4.73 to 4.82) | 4.37 (4.21 to 4.39) |
| 400,000 web users | 3.96 (3.78 to 4.11) | 3.77 (3.76 to 4.13) |

Halyard's median is 10% higher, which is within the spread. Real packets were not timed again.

## A dead host's queues, and traces

004af504 and dce053ab ran in turns, three times each, on a guest that waited for under 0.1 s. These are medians and ranges, in seconds.

| load | 004af504 | dce053ab |
|---|---|---|
| Halyard at scale 2.5 | 6.72 (6.31 to 6.94) | 6.63 (6.26 to 7.16) |
| Halyard at scale 1, on three hosts | 5.58 (5.44 to 5.67) | 5.88 (5.29 to 6.06) |
| 400,000 web users | 3.87 (3.77 to 4.38) | 4.27 (4.08 to 4.30) |
| `tcp-64` at scale 1, in thousands of packets a second | 68 (63 to 76) | 60 (59 to 61) |

The offline ranges overlap. The real load overloads its one thread, which carried 12% fewer packets. That was not traced to a fix.

That loss did not repeat. 004af504 and e2963478, which also has the later fixes to antennas' rates, the balancer and path MTU, ran in turns five times each. The guest waited for under 0.3 s. Both builds' figures drift together from turn to turn, by more than they differ, so three turns had been too few.

| load | 004af504 | e2963478 |
|---|---|---|
| Halyard at scale 2.5 | 6.85 (5.88 to 7.53) | 6.80 (6.29 to 7.59) |
| Halyard at scale 1, on three hosts | 5.81 (4.67 to 6.07) | 5.28 (4.62 to 6.07) |
| 400,000 web users | 4.04 (3.66 to 4.53) | 4.17 (3.66 to 4.35) |
| `tcp-64` at scale 1, in thousands of packets a second | 66 (60 to 72) | 63 (58 to 71) |

## Long waits, large flows and a spare connection

e2963478 and 9ccca13c ran in turns, four times each, on a guest that waited for under 0.1 s. The fixes between them touch terminals' queues, traced rates, the load meter, users' acknowledgements and the gate of a LAN.

| load | e2963478 | 9ccca13c |
|---|---|---|
| Halyard at scale 2.5 | 6.32 (5.89 to 7.10) | 6.01 (5.94 to 6.48) |
| Halyard at scale 1, on three hosts | 5.28 (4.82 to 5.78) | 5.35 (4.86 to 5.44) |
| Halyard at scale 0.5, with `balance` | 4.32 (4.09 to 4.39) | 4.17 (4.00 to 4.26) |
| 400,000 web users | 4.02 (3.70 to 4.24) | 3.89 (3.79 to 4.04) |
| `tcp-64` at scale 1, in thousands of packets a second | 67 (65 to 73) | 67 (61 to 71) |

No difference passes the spread. None of these loads has a LAN. [A check found a large cost there](../bugs/lan-gate-asks-kernel-for-every-packet.md), whose repair was not timed in turns.

## All the fixes together

f127570a (0.5.0) and 10c1e3aa ran in turns, five times each. The guest waited for 6 to 50 s in a turn, and for 500 s in the first, so the ranges are wide.

| load | 0.5.0 | 10c1e3aa |
|---|---|---|
| Halyard at scale 2.5 | 8.5 (8.2 to 24.6) | 7.0 (6.6 to 29.4) |
| Halyard at scale 1, on three hosts | 6.6 (5.5 to 16.7) | 6.1 (5.8 to 21.9) |
| Halyard at scale 0.5, with `balance` | 6.4 (4.8 to 9.9) | 5.5 (4.4 to 7.3) |
| 400,000 web users | 5.0 (3.8 to 21.9) | 4.9 (4.0 to 5.6) |
| `tcp-64` at scale 1, in thousands of packets a second | 45 (40 to 72) | 41 (36 to 44) |
| `tcp-64` at scale 3, likewise | 335 (111 to 375) | 321 (65 to 382) |

The load at scale 1 looked slower, so it was timed alone against 8d685c30, seven times each, on a guest that waited for under 0.1 s. 0.5.0 carried 65 (60 to 70) thousand packets a second, and the fixes 65 (57 to 72).
