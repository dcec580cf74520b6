# A slow machine

**Problem.** In exact order every host waits for the slowest. On eight guests, one that was losing two to four cores to its hypervisor stopped three runs 5 s behind. The [lockstep test](lockstep-test.md) [kept it](bug-lockstep-test-keeps-a-slow-host.md) and chose loose order, and 20% of real packets were late.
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
