# The list of runs went by clocks and missing records

Runs were ordered by a machine's clock, and a run's state was inferred from which of its objects were in sight. So `last` could name an earlier run, and `rm last` remove it.

Today the order does not depend on a client's clock, and `fetch last` and `rm last` refuse when it is in doubt.

## `fetch` took a run that was being removed for a damaged one

**Found by** a model's reading of the code.

**How it showed.** `skein rm` came after `fetch` had found the run, and before it had read it. `fetch` exited 1 with "no sound copy is within reach", and advised trying again.

**Cause.** Only the first look at a run allowed for its removal.

**Fix.** When finding a result or reading an object fails, the archive looks again. If the run has been removed, `fetch` says that there is no such run and exits 2, as it would a moment later.

**Test.** `test_partial_answers.py::test_fetching_a_run_that_is_removed_meanwhile_says_that_there_is_none` and `ArchiveTest.ARemovedRunIsGone`.

**Cost.** One more survey of the hosts after a failure.

## `fetch last` could give the run before the last

**Found by** an independent check run by a model (its part on the store's fixes), as it tried `rm last`.

**How it showed.** `fetch last` gave an earlier run without a word, if the last had lost all its records with its host's disk, or was made by an earlier release.

**Cause.** The first looks like a run that was refused, and the second has no place in the order. Only `rm last` took that for doubt.

**Fix.** Every `last` now refuses, and names both runs. A run of an earlier release raises no doubt if it started in the future, since its clock was wrong.

**Test.** The first two tests of `test_last_and_restores.py`.

## `last` follows a host whose clock is ahead

**Found by** an independent check run by a model (its part on the store's fixes).

**How it showed.** On four hosts, one had its clock an hour ahead. A run was saved while the first host was off, and the next ran on the first alone. `runs` listed them the wrong way round, and `rm last` destroyed the earlier one.

**Cause.** A run's order comes from the clocks and stores of its own hosts only. Those may hold no copy of the run that has the greatest order.

**Fix.** A host remembers the greatest order that its repairs have seen on any peer, and one that starts always repairs. `rm last` refuses whenever the ids give another last run. That covers a host which was idle during the run, and has not surveyed its peers since.

**Test.** `test_last_and_restores.py::test_rm_last_spares_an_earlier_run_of_a_host_whose_clock_is_ahead`.

## `last` followed the client's clock

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** After a run from a client whose clock was an hour ahead, `last` stayed that run, and `rm last` removed it.

**Cause.** Runs were ordered by id, and an id is its client's wall clock.

**Fix.** Each host answers a reservation with its own clock, or one more than the greatest order in its store if that is greater. The run takes the greatest answer, and stores it in the name of an empty object, so `last` needs only a listing. Runs of earlier releases come first, by their hosts' clock. If the ids give another last run than the order does, `rm last` refuses.

**Test.** `OneResultTest.LastFollowsNeitherIdsNorAClockThatGoesBack`, and the test after it.

**Failed tries** on paper: ordering by the hosts' clock alone, which without a cluster is the client's. Raising the id instead would make ids false for as long as the clock had been ahead.

**A first version** trusted the order over the ids. [A lost host](#rm-last-removes-the-run-before-one-whose-only-host-was-replaced), [a host's fast clock](#last-follows-a-host-whose-clock-is-ahead) and [an older release](#rm-last-passes-over-a-later-run-of-an-older-release) each broke that.

**Cost.** A host lists its store when it is reserved.

## A refused run became `last`

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** One full disk refused a run. The other hosts had stored its scenario, so it got an empty result, and `fetch last` wrote that over a real one.

**Cause.** Any object counted as a run that had ended.

**Fix.** The client removes a run that its first host has refused, since no host starts before that one. If that fails, or an earlier release left the run, `last` passes over it: it has no records.

**Test.** `test_one_result.py::test_a_refused_run_leaves_nothing`, and `OneResultTest.ARefusedRunIsNeverLast`.

## A removed run was listed as `running`

**Found by** a model's reading of the code.

**How it showed.** A run lost h2, and was saved while h2 went on alone. After `skein rm`, `skein runs` had it as `running`.

**Cause.** Any run that some host was in, and that the listing lacked, got such a row.

**Fix.** The listing names those of them that were removed. They get no row, and a line on standard error says that `skein stop` frees the host.

**Test.** `test_partial_answers.py::test_a_removed_run_is_not_listed_though_a_lost_host_is_still_in_it`.

**Cost.** One field in protocol 7.

## `rm last` removed the run before a saved one

**Found by** an independent check run by a model (its `history` and `operator` parts).

**How it showed.** A host was cut off, and the run was stopped and saved without it. That host went on alone. Once it was back, the saved run could not be fetched, and `rm last` removed the run before it.

**Cause.** A run counted as unended while any host was in it. And `rm last` took the latest ended run without a word, whatever came after it.

**Fix.** A run that has a result has ended. `rm` prints what it removed. `rm last` refuses if a later run is under way or has no records. It also refuses unless every host answers: it used to remove the run and exit 5, and a second try took the run before.

**Test.** `test_one_result.py::test_a_saved_run_has_ended_though_a_host_that_was_cut_off_is_still_in_it`, and `one_result_test.cc`.

## `rm last` passes over a later run of an older release

**Found by** an independent check run by a model (its part on the store's fixes).

**How it showed.** A run by this release was followed by one by 0.3.0, in the same store. `runs` listed them the wrong way round, and `rm last` destroyed the earlier one.

**Cause.** Runs of releases up to 0.3.0 have no order, and are put before all others whatever their recorded start. `Archive::last` compares ids only if the run that it chose has no order.

**Fix.** `rm last` refuses whenever the ids give another last run. Such a run is still listed first, and [`fetch last` refuses too](#fetch-last-could-give-the-run-before-the-last). Placing it by its recorded start would let an old run from a fast clock stay `last`, and `rm last` remove it.

**Test.** `test_last_and_restores.py::test_rm_last_spares_the_run_before_one_of_an_older_release`.

## `rm last` removes the run before one whose only host was replaced

**Found by** an independent check run by a model (its part on the store's fixes).

**How it showed.** A run on one host of three lost that host, which came back with an empty folder. `runs` listed the run first, `fetch last` gave the run before it, and `rm last` destroyed that one.

**Cause.** A run's `start-ORDER-HOSTS` is written only on its own hosts, while its scenario has three copies. A run with no start passes for one of release 0.3.0, and comes before all others. `Archive::last` compares ids only if the run that it chose has no start.

**Fix.** The start is saved with the scenario, so `runs` has the run in its place. `rm last` refuses, since that later run has no records. It also refuses whenever the ids give another last run.

**Test.** `test_last_and_restores.py::test_rm_last_spares_the_run_before_one_whose_host_was_replaced`.
