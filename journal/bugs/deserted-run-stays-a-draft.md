# A deserted run stays a draft after one lost disk and one dropped host

**Found by** a model, reading the project's documents.

**How it shows.** A run's client dies, its only host loses its disk, and a third host that was down all along is taken out of the file. The run is `not saved` until `skein save` is given.

**Cause.** The hosts cannot tell that the third never came up. It and the lost disk would then have been the two copies of a result that the client was told is saved.

**Fix.** None yet. [Asking a run's own hosts](../a-runs-own-hosts.md) does not help, since the doubt is about a host outside the run. Writing a result regardless could give a run two.

**Test.** `test_a_deserted_run_gets_a_result_after_one_lost_disk_and_one_dropped_host`.
