# A sample shares out a full queue's loss wrongly

**Found by** a model, in [an independent check](../check-of-the-background.md).

**How it shows.** Real bursts of 20 packets, into a link that is offered 105% of its rate, lost 5.9% where the whole load gives 26.8%. A paced flow lost 10.6% for 6.9%. Both runs were `valid`.

**Cause.** A queue that is full of lumps has whole lumps of free room, into which a burst slips.

**Fix.** None yet. A result warns if a queue between routers dropped real packets. A verdict of `late` for all such runs would also reject Halyard, whose pairs are within about a point.

**Test.** `tests/open_bugs/test_background_errors.py`.
