# A view that missed a run's end keeps an old verdict

**Found by** an independent check run by a model (its `history` part).

**How it showed.** `status --view` was cut off until the run had ended. A host died meanwhile. The view then read `ended`, with that host up.

**Cause.** It showed the last summary that it had heard, and asked for none once the run was over.

**Fix.** The view stays at `saving` until it has read the saved revision from a host that holds it, and ends with that summary. Reading an object adds no revision. Without a cluster it reads the file, and
opens no store. There a run whose client has died has no revision, so after 3 s the view works the summary out from the parts.

**Test.** `test_live_answers.py::test_a_view_that_missed_a_loss_ends_with_it` and `test_without_a_cluster_a_view_that_missed_the_end_has_the_last_counts`.

**A changed test.** `test_status_shows_each_run_of_a_cluster_in_turn` waited for the word `ended` in place of a verdict. It now requires the result's verdict.

**Cost.** `status --view` reads `ended` once the result is made, and no longer when the hosts finish.
