# Release 0.4.1 against 0.4.0

Commits 17816e8 and 47f0170 took turns on one quiet 32-core EPYC guest, three times, with seeds 5101 to 5103. Every run is here. None was replayed.

## Offline, on all 32 cores

In M packets a second, over runs of about 3 s. Each seed gave one digest, in both releases and on any hosts. A ratio is the median over that of one host.

| | hosts | 0.4.0 | ratio | 0.4.1 | ratio | aim |
|---|---|---|---|---|---|---|
| Halyard at scale 4 | 1 | 83.5, 87.6, 85.6 | | 92.7, 91.3, 87.0 | | |
| | 4 | 49.9, 51.8, 51.4 | 0.60 | 53.6, 61.3, 50.7 | 0.59 | 0.8 |
| | 8 | 34.8, 37.1, 34.1 | 0.41 | 45.0, 51.7, 45.9 | 0.50 | 0.68 |
| Mainsail at scale 0.4 | 1 | 105.8, 113.3, 101.6 | | 102.3, 112.4, 103.1 | | |
| | 4 | 63.0, 60.8, 61.9 | 0.59 | 70.8, 76.8, 72.3 | 0.70 | 0.8 |
| | 8 | 49.1, 44.8, 43.9 | 0.42 | 57.4, 60.2, 54.5 | 0.56 | 0.68 |

[Handing uplinks on](../handing-uplinks-on.md) made eight hosts 1.3 times as fast. Four hosts on Halyard gained nothing beyond the noise. Crossings still cost what they did, and placement still prices them too low.

Mainsail starts in 1.5 to 1.6 s on one host, against 3.4 to 4.3, and in 3.1 to 3.3 s on eight, against 5.2 to 7.5.

## Real time, on 16 cores

Halyard with its applications, for 8 s. The figures are late releases, whose limit is 0.1%. At most 0.004% of real packets were late in any run.

| scale | 0.4.0 | 0.4.1 |
|---|---|---|
| 1.5 | 0.000, 0.000, 0.000 | 0.000, 0.001, 0.001 |
| 2 | 0.007, 0.005, 0.147 (`usable`) | 0.089, 0.091, 0.214 (`usable`) |

The verdicts are the same, but **at scale 2 the new release is later with every seed.** The cause is not known. Halyard's endpoints are now [steered](../a-million-real-packets.md), and [slots are begun earlier](../slots-of-a-large-sky.md), where lateness at Mainsail's handover also rose. Time those two alone first.
