# What the fixes of 0.6.1 cost

Each pair of commits took turns, three times, on an idle 32-core EPYC guest. The old one is 9ffbef44, the restored work with no fix. The fixes were timed together, and not one by one.

## 9ffbef44 and 5fbbe8ce

The new one has the edge's fixes and the check against the exact model. Cells give the share of real packets that were late, and `valid` allows 0.1%.

| `bench/downloads.py` | old | new | thread time a packet, old and new |
|---|---|---|---|
| 4 flows on four cores, 8 s | 0.004% at most | 0.021% at most | 7.5 to 9.4 µs; 10.3 to 11.7 |
| 8 flows | 0.004% at most | 0.016, 0.111, 0.024, 0.008, 0.847, 0.624% | 5.7 to 7.1; 7.7 to 9.9 |
| 26 flows, with skein on 16 cores, 10 s | 0.052, 0.001, 0.869% | 4.4, 5.5, 1.7% | 7.7 to 8.7; 12.4 to 12.7 |
| 52 flows | 0.216, 0.042, 0.337% | 8.4, 9.1, 8.1% | 9.1 to 9.2; 13.2 to 13.3 |

The old one joined about three quarters of its packets from 8 flows up, which is the bug.

Halyard offline at scale 2.5 on 16 cores did 517, 568 and 501 M hops a second, and then 490, 493 and 520. The digests were equal.

## 9ffbef44 and 92bd994d

| | old | new |
|---|---|---|
| 12 flows on 16 cores | 0.007, 0, 0.011% | 0.006, 0, 0.006% |
| 18 flows | 0.004, 0, 0.179% | 0.625, 0.070, 0.004% |
| Halyard offline, M hops a second | 553, 592, 569 | 582, 506, 619 |
| Halyard at scale 1.6 for 15 s | `usable`, `valid`, `valid` | `late`, `valid`, `valid` |
| At scale 1 with a lead of 1 s | `late`, `valid`, `valid` | `valid`, `late`, `valid` |
| That command's time | 17 to 18 s | 25 to 26 s, with the check |

The first benchmark's 5% less offline did not come again. All 42 pairs passed the check in each of the three runs. The worst were 0.10 ms and 0.49 points off.

## 9ffbef44 and 30184d13

The new one also lets a link pass several packets in a nanosecond, which adds two vector operations to a hop. In six turns, Halyard offline did 521, 563, 545, 500, 555 and 600 M hops a second, and then 544, 598, 565, 543, 594 and 583. The digests were equal.
