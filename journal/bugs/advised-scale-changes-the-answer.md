# skein advised a lower `--scale`, which changes real packets' answers

**Found by** a model, which sent one table of real packets through Halyard at three scales, on 60c2cf0a.

**How it shows.** `check`, `run` and a `late` verdict told a user with too few cores to lower `--scale`. With 40 calls and two downloads, Halyard's mean pair waits 1.4 ms and loses 0.3%. At 0.25 the pairs' waits were 4.4 ms off on average, and their loss 1.2 points. At 0.05 that was 21 ms and 9.3 points, and the worst pair's 141 ms and 85. Nothing in the result said so.

**Cause.** `--scale` keeps the synthetic share of each link, but slows the link under the real packets, which it does not scale.

**Fix.** Nothing advises it. It stays for studies of thinner links, and warns if the endpoints' links add up to a tenth of a link that it slowed. That goes by what they could send, and not by what they did, so that `check` can say it before the run. The stored scenario keeps the factor as `scaled_by`, so the summary has the warning too.

**Test.** `Scale.WarnsIfRealTrafficCanTakeMuchOfALinkThatItSlowed`, and `test_a_run_that_will_not_fit_says_so_and_goes_ahead`.
