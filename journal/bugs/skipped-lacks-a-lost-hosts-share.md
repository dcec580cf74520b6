# `synthetic.skipped` lacked a lost host's share

**Who found it.** A model, as a lead in an independent check on the way to 0.5.1.

**How it showed.** With one host of three cut off it was 19,684, and 27,197 in the run's replay.

**Cause.** A gap in the births starts where the hosts stood still, but the takeover only where the clock has got to. In between, the lost host's flows were nobody's.

**Fix.** A gap notes the hosts that the log has down. Within it the others share those hosts' flows by satellite number, and count their births.

**Cost.** In a gap the survivors draw the lost host's births too, and look at every flow once more at each end of it.

**Rejected.** Counting in the merge would draw every flow from the run's start. The test first killed its host, but a death that is seen at once may leave no gap.

**Test.** `test_skipped_births_are_those_of_the_whole_sky`.
