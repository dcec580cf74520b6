# Is it the network that stops eight machines?

**The question.** On eight guests of 8 cores, every build stopped near 110 M packets a second offline, which is about three times one guest. Patches that cut the work by nearly a third hardly raised that.
The busiest host then sent about 1.1 Gbit/s, so the guests' tunnelled network was suspected. One machine cannot tell, since its hosts talk over loopback.
If it is so, fewer crossings are the lever. If not, a second way to cut the sky would be wasted.

## Method

Eight EPYC guests of 8 cores, with round trips of 2 ms or more, ran Mainsail offline at commit 1745b14. Each guest's interface counted what it sent: 15 to 37 kB to each peer for each millisecond of the run at scale 0.8, or 4.9 bytes for each packet offered.
Then a floor ran on the same guests, with no skein. Its hosts exchange watermarks over plain TCP every 1.5 ms of run time, padded to those bytes, and its six workers only spin for a set share of each window.
A pace of 1 stands for 252 M packets a second. Runs of 4 s took turns.

It was a bad hour. In most runs some guest lost 1 to 4 of its cores to its hypervisor, so only large differences count.

| | lookahead | bytes | pace, three runs or more |
|---|---|---|---|
| skein, each guest alone at scale 0.2 | | | 29 to 41 M packets/s, with a mean of 34 |
| skein on eight | its own | | 0.35, 0.24, 0.30, or 61 to 87 M packets/s. Hosts were 32 to 72% busy |
| Floor, idle workers | 5.5 ms | none | 1.42, 0.69, 0.83 |
| | 5.5 ms | half | 0.91, 0.60, 0.97 |
| | 5.5 ms | all | 0.57, 0.54, 0.57, 0.64 |
| | 100 ms | all | **1.49, 1.39, 1.38** |
| Floor, workers that could reach a pace of 1 | 5.5 ms | none | 0.39, 0.51, 0.60, 0.38 |
| | 5.5 ms | all | 0.33, 0.30, 0.49, 0.33, 0.38, 0.32, 0.41 |
| | 20 ms | all | 0.48, 0.48, 0.59 |
| | 100 ms | all | 0.52, 0.58, 0.64 |
| | 100 ms | none | 0.61, 0.68, 0.35 |

## Answer

**It is the network, but not its bandwidth.** With a long lookahead the same guests carried skein's bytes at a pace of 1.4, which is 350 M packets a second, and 2.9 Gbit/s from the busiest.
With 5.5 ms, a program that does no work at all stops at 0.57, or 144 M. Hosts can be only one lookahead apart, so the pace is the lookahead over the slowest trip, and a trip grows with the bytes in it and with every stall.
Five times one guest is a pace of 0.68, which the floor did not reach with skein's bytes and lookahead, even when idle.

With busy workers the floor's pace was skein's own, about 0.35. Sending nothing raised that by a third, and a lookahead of 20 ms by two fifths. Stolen time held even 100 ms to 0.6.

**The wrong guess** was that fewer bytes are the one lever. A cut by regions or by a graph saves crossings, but passes through links of 1 to 1.5 ms. By these figures that would cost more than it saves on such a network, offline too, unless a halo buys the lookahead back.
So try a longer lookahead first, and measure any new cut against this floor in turns.

Not measured: the floor at a lookahead of 1.5 ms, a quiet hour, and Halyard's bytes.
