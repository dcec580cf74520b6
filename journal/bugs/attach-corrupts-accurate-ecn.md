# `attach` corrupted the counter of Accurate ECN

**Found by** a model, in an independent check of 0.5.1.

**How it showed.** One mark was reported to the sender as 33.

**Cause.** In cutting a joined frame, skein cleared CWR in every segment but the first. That is right for classic ECN. With Accurate ECN the bit is part of a counter.

**Fix.** It is cleared only if the kernel's header for the frame says classic ECN. The edge's joining of segments was checked too, and already left any with those bits alone.

**Tests.** `WireFrames.OnlyClassicEcnKeepsCwrToTheFirstSegment`, and more cases in `segment_run_test.cc`.
