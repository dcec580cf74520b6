# A sweep knew a run by too little

A sweep decided which runs to keep, repeat or wait for by a name, an id or one field of the summary. Upgrades, lost hosts and simultaneous starts made those mislead.

Today [resuming](../../docs/sweep.md#resuming) keeps finished runs, and repeats those that were cut short or lost a host.

## An unfinished sweep exits with 1

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** A script took it for a refusal.

**Cause.** Any error but an unreachable cluster gives 1, a closed connection too.

**Fix.** The rule is turned round. A host's own refusal has a type, and only that and a refused key give 1. Whatever else leaves a run undone gives 5.

**Test.** `test_a_sweep_whose_hosts_die_as_they_start_is_unfinished` in `tests/system/test_sweep.py`.

**Failed tries.** The first test passed on the old code: it looked for hosts so slowly that they had started their run. It now looks each millisecond, and kills at two stages.

## The model changed, and the version did not

**Found by** an independent check run by a model, its `operator` part.

**How it showed.** A sweep of a busy cell by 0.3.0 had a mean delay of 44.36 ms, and a fresh one 47.53 ms. Resuming the old one with `--redo` kept its runs beside new ones, and said nothing. A replay of a result of 0.3.0 differed, and did not mention versions.

**Cause.** Sweeps and replays tell models apart by the version, and `CMakeLists.txt` still said 0.3.0.

**Fix.** The version is 0.3.1, and a test ties each version to a digest.

**Test.** `test_a_version_stands_for_one_model` in `tests/system/test_upgrades.py`.

## An upgrade redid every run that had had a live change

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** A finished sweep of the steering example was done again after the upgrade.

**Cause.** An earlier release's run is recognised by its result's scenario, which has the run's changes appended.

**Fix.** They are cut off first. Every release has put the same line before them.

**Test.** `test_a_run_with_live_changes_is_kept_under_another_releases_name` in `tests/system/test_sweep_truth.py`.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep of 0.2.0 with `format = 2` is done again whole

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Every finished run was done again.

**Cause.** An old run is named only as the latest format would name it, while the plan names it by the format that was asked for.

**Fix.** A finished run has a name for its own format, and for each later one that reads its files alike. It is kept if the plan has any of them. The same mistake hit `format = 3`.

**Test.** `test_a_sweep_of_release_0_2_0_keeps_its_runs` in `tests/system/test_sweep.py`, with each `format`.

## One host that was away for 10 s cost a sweep its runs

**Found by** an independent check of 0.3.0, run by a model (its part on hosts).

**How it showed.** Runs that needed it used up their three tries within seconds.

**Cause.** Only a group with no host at all was waited for.

**Fix.** A failure to start [costs no try for 3 minutes](../sweep-retries.md#hosts-that-are-only-partly-there), given a sign of an outage.

**Test.** `test_a_sweep_waits_for_a_host_that_its_runs_need` in `tests/system/test_sweep.py`.

**Cost.** A run that can never start may hold the end of a sweep for 3 minutes.

## A sweep showed neither killed applications nor runs' warnings

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** Arms whose application never wrote its last figures, or whose delay was not its trace's, were compared as plain `valid` runs.

**Cause.** Only a summary's reasons and failed applications were read.

**Fix.** Killed applications are in `reasons`. They and each warning are on the page and on standard error, with the number of runs that had them.

**Test.** `test_killed_applications_and_runs_warnings_are_shown` in `tests/system/test_sweep_truth.py`.

## A sweep kept a run that a pause had cut short

**Found by** an independent check run by a model (its `study` part).

**How it showed.** A one-host run that was paused for 2 s was `degraded`, and the sweep kept it as finished.

**Cause.** A host that wakes from such a pause records its own end, and only `incomplete` runs were done again.

**Fix.** [The same](#a-sweep-kept-a-run-that-its-hosts-shutdown-had-cut-short) as for a host that is shut down: a run with no host left up is done again.

**Test.** `test_a_run_that_a_pause_ends_is_done_again` in `tests/system/test_sweep_truth.py`.

## A sweep kept a run that its host's shutdown had cut short

**Found by** an independent check of 0.3.0, run by a model (its part on hosts).

**How it showed.** The table had a row with a part of the duration, and resuming did not repeat it.

**Cause.** A host that gets SIGTERM records its own end, so the run read `degraded`, where SIGKILL gave `incomplete`.

**Fix.** A run with no host left up, or that `on_host_loss` stopped, is done again.

**Test.** `test_a_run_that_a_host_cuts_short_is_done_again` in `tests/system/test_sweep.py`.

## Two runs of a sweep could get one id, and one was filed with the other's result

**Found by** an independent check run by a model (its `review` part).

**How it showed.** With 200 jobs, a table had a `valid` row for a seed that never ran.

**Cause.** An id had 16 random bits within each 4 ms, and a sweep's jobs all ask at once. The second run failed, and its next try found a saved run under the id that it had noted, and kept it unseen.

**Fix.** An id has 48 random bits. A sweep also checks that a recovered run's scenario is the planned one, which covers ids that an earlier release noted.

**Test.** `tests/system/test_run_ids.py`.

**Cost.** Ids are eight characters longer.

## `sweep-values.csv` left out runs that sent nothing

**Found by** an independent check run by a model (its `study` part).

**How it showed.** Averaging that table dropped exactly the calls that had failed, and disagreed with `sweep-means.csv`.

**Cause.** The zeros were added only to the samples behind the means.

**Fix.** A finished run has a row of 0 for each throughput and volume that it lacks.

**Test.** `test_a_run_that_sent_nothing_has_its_zeros_among_the_values` in `tests/system/test_sweep_truth.py`.
