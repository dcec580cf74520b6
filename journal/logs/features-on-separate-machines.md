# Do the features of 0.5.0 hold between real machines?

**The questions.** Local hosts share one processor model, one clock and a loopback. So only separate machines can say:

1. Does a scenario with every new feature give one digest on unlike processors, and replay after a machine is cut off under load? A controller's views and answers then cross a real network.
2. Is a host's sky back in 1 s after a cut, and are the others on time in 0.5 s? [Earlier victims](../faults-on-separate-machines.md) had no satellites.
3. What do eight machines carry, beside 0.4.0 on the same machines in the same minutes?

## Method

Eight Zen 5 guests of 8 cores, with round trips of 2 ms or more, and a client on a ninth. In most runs some guest lost 0.5 to 3 cores to its hypervisor. The builds were 47f0170 (0.4.0), e2fc885, and 0b05e74, which has the change below. Every attempt is here.

## Features

The scenario had 4,408 satellites and 100,000 terminals under `capacity`, open-loop traffic, web and bulk users, three managed queues, rain with a ramp, an obstructed dish beside a ground link, a device behind NAT, and a program in orbit. Programs numbered their own packets. The build was e2fc885.

| run | outcome |
|---|---|
| With `routing.balance`, offline, on each guest alone and on all eight | One digest, of 49.6 M packets. The guests had one processor model, so unlike ones were not tried |
| The same in real time, with default options | The rehearsal chose one host. `usable`, and the replay passed |
| With the example controller, on all eight | `late`: a guest stalled. All 9 answers came in time |
| The same, with one guest cut off | `degraded`, and 2 to 3 s behind from before the cut. All 14,354 real packets were identical in the replay, and no program got one twice |

**The second question is still open.** The rehearsal had again left the victim no satellites.
That run shows a cost of relief, too. A guest that began to lose 1.5 cores gave its satellites away, but the other working host still waited for it during nearly half of the time. It probably kept its users that back off, which cannot move.

## What eight carry

Offline, in M packets a second, with the builds in turns. Each seed gave one digest with every build. Alone, each guest ran two seeds, after a first that warmed it.

| | 47f0170 | e2fc885 | 0b05e74 |
|---|---|---|---|
| One guest, Mainsail at 0.2 for 3 s: mean and range | 43.6; 33 to 58 | 45.0; 38 to 51 | |
| Eight, at 0.8 for 5 s, seeds 9310 to 9313 | 113, 122, 92, 118 | 131, 78, 106, 96 | |
| Seeds 9321 to 9325 | 63, 90, 75, 99, 93 | 70, 95, 69, 108, 69 | 79, 82, 100, 68, 98 |
| Seeds 9331 to 9336 | 81, 44, 98, 110, 83, 94 | | 96, 83, 79, 101, 111, 108; again 70, 79, 73, 117, 103, 95 |
| One guest, Halyard at 2 for 2 s | 39.4; 31 to 52 | 41.4; 38 to 47 | |
| Eight, at 16 for 3 s, seeds 9311 to 9313 | 89, 102, 70 | 78, 112, 115 | |
| Seeds 9321 to 9323 | 73, 90, 98 | | 109, 118, 119 |

**Eight carried 2.0 times one on Mainsail, and 2.8 times on Halyard,** where the aim was five. On Mainsail that is a mean of 91 against 0.4.0's 85, which is within the noise: one build differed by up to 26 between two runs of a seed. On Halyard it is 115 against 87.
These guests are half as fast again as [earlier ones](../sixteen-machines.md), yet eight carry no more. That fits [the limit of lookahead over trip](../what-limits-eight-machines.md).

## Relief was too eager

In the run of 78, four of eight hosts were relieved, though none lost over 0.62 cores and 0.4.0's hosts were at work for two thirds of the time. The rule multiplied each host's chance of standing still. Eight hosts that lose 0.4 cores each then seem to cost three quarters of the time.

| option | verdict |
|---|---|
| Relieve nobody offline | Loses the case of one bad guest: 0.4.0 carried 44 when one lost 4.5 cores. Not built |
| Ask for a larger gain offline | Another constant to guess. Not run |
| Scale the stalls down, until they explain no more time than the run has lost | Built. On Mainsail, 5.5 hosts still had satellites at the end of the mean run, against 4.9. Any gain in speed is within the noise |

**Wrong guess:** that this would keep nearly all eight. Hosts also wait for uneven work and for the network, and the rule still puts that down to stalls.
