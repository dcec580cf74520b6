# `skein check` gave figures that it could not foresee

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Under `dualpi2` it gave a delay of 509 ms, and the run 25. It likewise gave the loss of shortest paths for a run that would be balanced or steered, and empty queues for users that fill them.

**Cause.** The flow model knows only tail drop, fixed routes and open-loop traffic.

**Fix.** Such a figure is null, and `unforeseen` names the cause. A managed queue costs only the delay, and only when it is full. Balancing costs figures only when the balancer would act.

**Not chosen.** Taking a discipline's target as its wait would be a guess: traffic that does not back off can hold a queue far above that.

**Test.** `test_check_gives_no_figure_that_only_a_run_can` in `tests/system/test_check_against_run.py`.
