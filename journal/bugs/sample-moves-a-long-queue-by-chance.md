# A sample moves a long queue by chance

**Found by** a model, which tried to make a `valid` sampled run that was wrong.

**How it shows.** A link was offered three times its rate for 40 ms, into a queue of 100 ms. At a sample of 0.1 a pair's mean wait was 1.3 ms off, and the run was `valid`, with an estimate of 0.3 ms. With a queue of 5 s it was 1.1 ms off.

**Cause.** The estimate was of the bias: what lumps change on average over many runs. While an overload carries a queue far, that is small. But in any one run the backlog is off by the root of the lumps' variance.

**Fix.** The estimate is that root, and needs no measured constant any more. The same search found no `valid` run that lost too little, in 48 tries with bursts. The rule for loss was a guess all the same, so it went too: any whole packet that comes within two deviations of a queue's top is in doubt, by the lumps' share of that queue's variance.

**Test.** `test_a_run_is_late_if_chance_has_moved_a_long_queue`.
