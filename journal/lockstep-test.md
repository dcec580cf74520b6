# Choosing the order, and the hosts, by a lockstep test

[Rehearsals](a-slow-machine.md) have since replaced this test.

## The problem

Hosts chose loose order unless their round trips were under 0.6 ms. Loose order is always `late`. On eight guests with round trips of 0.5 to 2 ms it left 4 to 9% of real packets over 1 ms wrong,
where exact order with 6 ms of access delay left 0.08 to 0.29%. Round trips also say nothing of a machine that its hypervisor stalls. A bare exchange of watermarks there was over 1 ms behind for 1.1 to 2.4% of the time,
and for 12 to 35% with one such machine. It steals from cores that sleep and wake, so a probe that spins misses it.

## Options

| option | verdict |
|---|---|
| A looser limit on round trips | Blind to stalls, and to the scenario's lookahead. Not built |
| Record each host's stalls and delays once, and simulate any subset | One measurement, but its answer is a model's. Not built |
| Run empty windows in lockstep, and again without a suspect | Chosen. 1.2 s when all is well, and leaving a host out is checked, not guessed. It is also the benchmarks' floor |

The client decides, since only it can change the list of hosts. The limit of 6% lies between the two ranges above.

A lag is not a reason for loose order; only drift is. Progress divided by time would take a stall near the end for drift. So the test takes the closest approach to the clock in each third, and both steps must grow.

## Wrong guesses

- **Blame every peer whose watermark is in the way.** With 30 ms added to one of four hosts, no host stood out. Hosts that share no link have 10 ms of lookahead, so the far host waited for the slow one's neighbours.
  Now a host that waits says so each millisecond, and is excused while that word is fresh. A stalled host or a slow link cannot give it.
- **Read the lookahead at time 0.** That is a slot's first instant, when a handover cuts it to 1.75 ms whatever the sky. A test with a sparser shell showed it.

## What it misses

It takes the first epoch's lookahead, and the cost model's load, capped at 70%. A machine that turns bad during the run is not left out.

## On real machines

Of ten 8-core guests it picked out each that was losing 0.37 to 1.0 of a core. Those sets were over 1 ms behind for 15 to 58% of the time, and quiet sets of five to eight for 0.03 to 0.7%: that is the floor at 3.8 ms of lookahead.
skein itself had 1.1 to 1.4% of its releases late on quiet machines at scales 1 and 2, and 4.7 and 6.1% in turns with two tests that gave 15 and 45%.

It also blamed the client's machine, whichever that was, in 6 of 8 tests. That machine stalls once, for 30 to 50 ms. The cause is not known; the client has just freed its forecast's memory, which these guests hand back to their hypervisor.
A second limit, of 2% of the time over 7 ms behind (221d005), made that worse and was taken back. Now each host forgives each peer its longest wait. In three more tests of ten machines it then left out the bad one each time, and once the client's too.

It also chose loose order in 4 of 14 tests on machines that keep pace. Its hosts were up to 70% busy, and did not send sooner when late, as the engine does. They now do, and are at most 40% busy (9ea673c).
Four tests on noisy machines then all chose exact order. The two versions were not compared in turns.
