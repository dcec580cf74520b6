# A slow machine

**Problem.** In exact order every host waits for the slowest. On eight guests, one that was losing two to four cores to its hypervisor stopped three runs 5 s behind. The [lockstep test](lockstep-test.md) [kept it](bugs/verdicts-and-blame.md#the-lockstep-test-can-keep-a-slow-host-and-choose-loose-order) and chose loose order, and 20% of real packets were late.
[Moving planes](moving-planes.md) could not help, for four reasons that the code shows:

- Every host kept an eighth of a share at least.
- A host with no satellites would still have been waited for, since its watermark was at most 10 ms past its own progress.
- Hosts were judged by two seconds of run time. A host that is 30 ms away leaves the run a tenth of its pace, so the run was stopped before it had been judged.
- Nothing measured the network.

## Not waiting for a host

| option | verdict |
|---|---|
| Drop it from the run | Its endpoints and the packets that it holds would be lost, and the run `degraded`. Not built |
| It promises to send nothing for the next seconds | A takeover could then not use it for that long, and it may be the only survivor. Not built |
| It says that it holds nothing, and each other host sees in its own epochs when it next has satellites | Built, in `peers/duties`. It needs no agreement of its own, and the host can come back at any epoch |

**Wrong guess:** that a host with no satellites has nothing to send. It keeps packets that reach their routers past the settled epochs, and the queues of terminals that have no satellite. A change that gives uplinks their first burst makes every host send every uplink that it ever booked. So each worker says when it is really empty.

## Finding the slow host

| option | verdict |
|---|---|
| Whom the others wait for | The lockstep test's way. Delay is passed on, and with two slow hosts of three neither stands out |
| Time behind by a host's own fault | Healthy hosts have that too, while they catch up after the slow one's stall. At 60% busy the slow one has only 1.7 times theirs, by arithmetic. Not built |
| Stalls, trips and speed, each measured where it happens | Built. A stall is over 2 ms with no progress and nothing in the way. Each frame has its sender's steady clock, whose offset cancels out of the two directions |

A unit test caught the first rule for far hosts. Once one of two had gone, the other and the healthy host were equally far from each other, and the healthy one went. Hosts are now ranked by their trips to all.

## Before the run

| option | verdict |
|---|---|
| Keep the imitation, and try more subsets | It needed the cost model for its load, and knew nothing of a slow processor |
| Start the run, and let the balancer act | The first seconds would be late, and endpoints cannot move. Not built |
| Rehearse with the real engine, and judge by the balancer's rule | Built. It costs the hosts' start-up again and a second. One with a laggard takes two seconds, and then another rehearsal |

## A move cannot hold from before the clock

**Wrong guess:** that a run is saved once the move is agreed. With 30 ms added to one of three hosts, the first host found it within a second, and the move was set for 1.4 s. The run was still stopped, at 0.93 s.
Endpoints keep time, and settle epochs as they do, so the run must first crawl through its arrears at a tenth of its pace. Time lost while a host is about to give up all its satellites was then excused, up to 30 s behind, and the same run ended whole. [That excuse is gone](bugs/relief-excuses-thirty-seconds.md).

## On eight guests

The first rule was tried on 8-core guests, with Halyard at scale 1 and Mainsail offline. Each row is one run unless it gives more.

| seen | cause | change |
|---|---|---|
| The rehearsal left one bad guest out, and kept another that went on to lose 1.6 cores. The run was late throughout, and that guest was relieved only at 11.6 s | By inference, every host of a late run shows some stalls, so it was not four times the best | Stolen time is a fault of its own |
| That run moved planes three times in 6 s, between hosts that were 40% busy | Once a run is behind, every host is late by its own fault for a third of the time | The host must also be occupied for 60% of the time |
| Offline, 99, 94 and 98 M packets/s with moves, and 103 with none. Hosts were 65% busy | A move starts a slot on every host, and they were waiting for the network anyway | Offline too, only a host that sets the pace gives planes away |
| Offline with one guest losing four cores, 56 M packets/s, and 43 with 0.4.1 | It was relieved | |
| With 30 ms added to a host from 2.6 s, it gave up its satellites only at 9.7 s, and the run fell 17 s behind | No host was judged until an earlier move, at 3.8 s, had been reached | Hosts are judged meanwhile |
| Offline with 5, 6 and 7 threads, 91, 103 and 115 M packets/s | | Offline the network is left an eighth of the cores. In real time it gets twice what it took in the rehearsal, up to a quarter; no real network card was at hand to show that this gains |

With those changes, at a noisy hour on a second set, a host with 30 ms added gave up all its satellites 1.2 s of run time later. The run was 3.1 s behind, and caught up in 7 s.
Rehearsals left out four to six of the eight, which were losing 0.3 to 4 cores. With three left, one run was 59% late and another 2.6%. So fewer hosts must now also be no later in their own rehearsal. That has not been tried on separate machines.

## What is left

- Endpoints, cells and users that back off stay on the host where they began. If that host turns slow later, the others still wait for those.
- A host with no satellites still builds link state. One that cannot do even that in time stops the run.
- Giving less to a host whose frames queue is checked only by a unit test. A system test relieves a host behind 4 Mbit/s wholly.

## Hosts on the same cores

On a crowded machine, three of ten rehearsals of three healthy hosts on the same four cores gave the whole sky to one of them: the others had stood still for 32 to 62% of that second. A test that then slowed one of those waited for a move in vain.
Such hosts stall each other, so a rehearsal now blames none of them for it. During the run they are still judged.

## Holding satellites in place

CI refused a commit because [a test's victim had been relieved](bugs/unsteady-tests.md#a-victim-had-no-satellites-to-lose) before it was killed. A study of a loss has the same need, to know beforehand which satellites go down.

| option | verdict |
|---|---|
| Relieve no host of a light run | In exact order all wait for a host that stalls, however light the load. A light run is also the one that can best do without it |
| Blame no host for stalls on shared cores, during the run too | One under a quota, or stopped by a signal, really is slow. Hosts could still be relieved for their trips or their speed |
| Have tests ask only for what the victim still had | They would pass with nothing lost, and a takeover would go untested |
| Start such a test again | That is a rerun until it passes |
| **`--no-moves`** | The rehearsal drops no host, and the balancer is never asked. Takeovers are as before. It is off by default, since a slow host then holds the others up for good |
