# Do takeovers and relief work between real machines?

**The questions.** On one machine, hosts share a kernel, a clock and a loopback, and a dead host's cores go to the survivors. So only separate machines can say:

1. After a kill or a cut of one machine of eight, is its sky back within 1 s of the report, and are real packets on time within 0.5 s?
2. Is a machine that is slowed during a run relieved, with no change to the answer?
3. Do cheaper crossings raise what eight machines carry, though [lookahead limits them](what-limits-eight-machines.md)?

## Method

Two sets of eight EPYC guests of 8 cores, with round trips of 1 to 2 ms, and a client on a ninth. `bench/faults.py` ran Halyard with 6 ms of access delay, in exact order. Every attempt is below.
The first set ran commit c094577. The second, at an hour when half of the guests lost 1 to 4 cores to their hypervisors, ran 18d7fcf.

## Faults

| fault | set, scale | what happened |
|---|---|---|
| None, default options | First, 1 | The rehearsal left out a guest that lost four cores, but kept one that lost 1.6. Planes moved 20 times, and every real packet was late |
| None, six hosts | First, 1 | 4.1% of real packets were late, against 7.4% for 0.4.1 just before |
| A kill | First, 1 | Reported after 0.2 s. The sky was back 0.24 s later, and packets were on time after 0.44 s |
| A cut, as the run began | First, 1 | The sky was back 0.12 s after the report, but the run stayed 0.5 s behind to its end. Births were skipped only after the time that had stood still, and for 3 s at most. Both have been changed |
| 30 ms of delay on one host | First, 1 | It gave up its satellites only 7 s of run time later, since nobody was judged while a move was pending. The run fell 17 s behind, and was not stopped. Both have been changed |
| The same | Second, 0.7 | It gave up all 5,044 after 1.2 s of run time. The run was then 3.1 s behind, and caught up in 7 s. Real packets stayed 20 ms late, probably because its endpoints could not move |
| The same, on a host with no satellites | Second, 1 | The rehearsal had left the sky to three hosts, which were too few: 59% of real packets were late, from before the fault |
| A cut of a host with no satellites | Second, 1 and 0.7 | Nobody stood still. Under 0.6% were late in each second around it |

So a kill meets both aims. **A cut of a host that has satellites has not been shown to meet the second** between machines: both later victims had been relieved before the run.

**Wrong guess:** that something caps a late run's pace at 1, since two runs never caught up. Two hosts 1.3 ms apart caught up at 1.7. The likelier cause is the time stolen from three of the guests, which was not proved.

## What eight machines carry

The first set, offline, in M packets a second. Alone, a guest carried 24 to 36 of Mainsail, with a mean of 32, and 23 to 33 of Halyard, with a mean of 30. Old and new gave equal digests.

| | 0.4.1 | c094577 |
|---|---|---|
| Mainsail at 0.8 for 5 s, three seeds in turns | 79 (a core was stolen), 113, 112 | 99, 94, 98, with 4, 1 and 5 moves: **3.0 times one** |
| The same with 5, 6 and 7 workers, which made no move | | 91, 103, 115 |
| For 14 s, while one guest lost four cores | 43 | 56, with 22 moves |
| Halyard at 16 | | 81, 106, 97: **3.1 times one** |

Cheaper crossings gained nothing here, as the floor foretold, and eager moves lost an eighth. Since then planes move only from a host that sets the pace, and seven cores of eight forward offline. Neither has been timed between machines.
