# Changed tests since 60c2cf0a, checked independently

A model that wrote none of these changes read each against 60c2cf0a. It read only those below.

| change | verdict |
|---|---|
| `never_early.py` goes by `repeatable` where it went by `exact` | Right, since a setting of `[background]` now rules `exact` out. But nothing read `exact` any more, so a run that lost a host could claim it. The checker now asks that `exact` is `repeatable` with no such setting, and two planted breaches show that |
| `a_disordered_run_is_called_exact`, a planted breach | It still set only `exact`, and was caught only because its honest run happened to be repeatable. It now sets both |
| `EdgeTest.ABusySteeredShareSendsOnTicksAndNeverEarly` | As strict. Its clock runs 125 µs longer, but the last tick that it reaches is still the last packet's own. I first took that for weaker, and asked that every packet be released at its first tick. That failed 16 times in 20 on busy cores, since a steered packet counts as released only once its core has taken it |
| `SendTick.KeepsPacketsOnlyWhileTheShareIsBusy` | As strict. The tick went from 100 µs to 125 or 250, and the test has both exactly |
| `SchedulerThread.OneOfTheCrewLeavesAnothersTaskToItForAWhile` and `AWorkerRunsNoWindowsWhileItIsInTheCrew` | As strict. Only their set-up changed, since a crew's size is now measured |
| `ThreadPlan.ManySlowLinksGetWhatOneFastLinkDoes` and `EndpointsThatCouldFillAMachineGetHalfOfItUnasked` | As strict. They ask for exact plans, which changed on purpose. Each has a new case with the plan for a few endpoints |
| `ThreadPlan.SlowLinksAreSteeredOrHaveThreadsEnough` and `TaskCrew.SpareThreadsSleepUntilTheirWorkComes`, for the open bug's `test_many_slow_downloads_keep_time` | Weaker. A plan with one steered thread would pass, and one thread was the bug. `SixtyFourSlowDownloadsAreSpreadOverIdleCores` now asks for four threads and shares at the old test's load |

No test has the old one's limit of 1% late. That needs twelve quiet cores, and CI never enforced it, since the test was of an open bug. It has been [timed](../bugs/slow-links-share-one-thread.md).

## Since fa372f0f

Another model, which wrote none of these, read each, and ran only the rings.

| change | verdict |
|---|---|
| `no_moves` on some twenty tests and two whole files | As strict, in what each asserts. Several would be vacuous if their victim had been relieved. No longer tested by chance is a fault after a relief, so `test_a_host_that_was_relieved_takes_only_its_endpoint_down` and `test_a_host_is_lost_at_a_move` must stay. The whole of `test_host_loss.py` is marked, so its pauses never meet a move |
| `one_epoch.py` leaves some hops out of its search for loops | Right. It leaves out only a hop that is dated at its epoch's very start, and later than the hop before would have brought it. Any other second visit still counts. No planted breach puts a loop beside such a wait |
| The planted breaches `a_disordered_run_is_called_exact` and `exact_order_does_not_wait` | As strict. Each sets `repeatable` with `exact`, so the new check of those two cannot catch it in place of the old one |
| The dense oracle's guard, `HWY_IS_TSAN` | The same as before under GCC. Under Clang's TSan it now runs only the best instruction set, as was meant. Other builds run every set |
| The rings `between` and `knock-on` in `test_lead.py`, whose real flows went from 40 to 60 Mbit/s | As strict, with the same limits. The commit gives no reason, so I ran both at 40. The lead gave the exact model's figures, but the second pair had almost no queue, which the test demands |
| `moves.py` expects every real hop on the front's host | Right, and only with a `front_host` |
| The M/D/1 test of a sample accepts `late` | Stricter. Its limit on the wait is the same, and it now checks the estimate. The deleted test of a warning about lumps became `test_sample_verdict.py` |
| Slack's tests of a slot's start, of its taper's warning and of three refusals | They changed with the design. The open bug's test of a nearly full link is now an ordinary one, with a tenth of the limit |
| `HotBuckets` tests count learnt pairs by their rates | As strict. They ask for exact sets, which changed on purpose |
| `test_lead_on_hosts.py` waits for events | A little weaker. A hole's first 100 ms need not be rough, and in real time nothing asks that packets before the death are not. A new offline test asks that for its first 0.5 s |
| Loose order's tests are deleted, or run in exact order | Those of loose order went with it. `test_a_run_over_a_slow_network_equals_its_replay` is stricter than the one that it replaces, and a stored loose result has a test |
| `RealTime.APayloadGoesOnceToItsHostAndItsPacketWaitsForIt`, now in exact order | Weaker. The receiver stands still for its silent peer, so nothing arrives whether or not a packet waits for its payload |
| Tests of lumps in `test_sample.py` and `test_sample_verdict.py` list no pairs | As strict: they still meet lumps. `test_whole_flows.py` runs their hardest cases with the default pairs. The test of two events asks that the estimate of loss is above the error, and no longer near it, since it is now a bound |
