# Choosing the order, and the hosts, by a lockstep test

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

The client decides, since only it can change the list of hosts. The limit of 6% lies between the two ranges above. It has not been tuned on real machines.

A lag is not a reason for loose order; only drift is. Progress divided by time would take a stall near the end for drift. So the test takes the closest approach to the clock in each third, and both steps must grow.

## Wrong guesses

- **Blame every peer whose watermark is in the way.** With 30 ms added to one of four hosts, no host stood out. Hosts that share no link have 10 ms of lookahead, so the far host waited for the slow one's neighbours.
  Now a host that waits says so each millisecond, and is excused while that word is fresh. A stalled host or a slow link cannot give it.
- **Read the lookahead at time 0.** That is a slot's first instant, when a handover cuts it to 1.75 ms whatever the sky. A test with a sparser shell showed it.

## What it misses

It takes the first epoch's lookahead, and the cost model's load, capped at 70%. A machine that turns bad during the run is not left out. It was tried only in network namespaces of one machine, with added delay.
