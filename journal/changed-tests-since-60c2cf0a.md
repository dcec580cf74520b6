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

No test has the old one's limit of 1% late. That needs twelve quiet cores, and CI never enforced it, since the test was of an open bug. It has been [timed](bugs/slow-links-share-one-thread.md).
