# The live view's loss counted only packets that had ended

**Found by** a model, in an independent check of 0.5.1.

**How it showed.** With 11 Mbit/s into a 10 Mbit/s downlink and a 2 s queue, the newest 1.5 s read 100% of loss, not 11%. With the receiver's host killed behind a 6 s queue, the pair ended at 26%, and the report had 39%.

**Cause.** Hosts told the view only of endings. A drop ends at once, a queued packet only on arrival, and one that goes with a host never.

**Fix.** Hosts also count entries. Loss is the share of the packets sent that are known to be lost. One with no fate is `host lost` once its receiver's host is down, or when a run that lost a host is over.
Holding a row back until all its packets had ended was the other choice, but the plots would then run a whole queue behind.

**Tests.** `tests/system/test_live_loss.py`, and three in `tests/unit/tools/view/history_test.cc`.
