# A sample shares out a full queue's loss wrongly

**Found by** a model, in [an independent check](../logs/check-of-the-background.md).

**How it shows.** Real bursts of 20 packets, into a link that is offered 105% of its rate, lost 5.9% where the whole load gives 26.8%. A paced flow lost 10.6% for 6.9%. Both runs were `valid`.

**Cause.** A queue that is full of lumps has whole lumps of free room, into which a burst slips.

**Fix.** The engine [estimates what lumps change](../the-error-of-lumps.md) at every bucket, and the run is `late` if that is over 0.5 ms or 1 point for any pair. The same rule covers waits at nearly full links, users that back off, and two live events that together shorten a queue.
Events on terminals' links are now judged in every combination, and a run in which only some entries are sampled gives no synthetic share lost.

**Test.** `tests/system/test_sample_verdict.py`, and `Sample.JudgesEventsOnTerminalsLinksTogether`.
