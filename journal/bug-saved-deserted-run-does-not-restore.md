# A deserted run that read `saved` could not be restored to a cluster

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** `skein run` was killed, and `runs` listed its run as saved. A backup of it, merged into a cluster, was `not saved`.

**Cause.** The listing showed the result that `fetch` would write, but wrote none. To a cluster, copies with no result may be from before the run was saved.

**Fix.** A store without a cluster writes the result as it lists a run that was deserted there. It leaves copies alone, since they may still be arriving.

**Test.** `test_a_deserted_run_that_is_listed_as_saved_restores_anywhere` in `tests/system/test_store_safety.py`.

**Failed try.** The first fix asked the listing's own view whether this disk had been in the run. A listing of all runs does not gather that.
