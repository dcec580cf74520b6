# `replay --exact` kept a sampled run's routing

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Under `valid`, it gave 38 ms as the exact model's figure, for 14, and passed the run.

**Cause.** It turned the sample off, but still fed in the answers that had been made from sampled loads.

**Fix.** It works the balancer out afresh, and refuses an earlier result that had both a sample and a controller.

**Test.** `test_the_balancer_is_worked_out_afresh`.
