# The halves of a split cluster deleted each other's results when they were joined

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** Each half removed its copy of the other's run. `cluster up` with the first file then exited 0, and neither run was on any disk. Adding one half's hosts to the other's file deleted one run.

**Cause.** The first file's note had every host as met, so none was joining, and all tombstones spread. A host that did join obeyed all of the cluster's.

**Fix.** A tombstone [names its hosts](../whose-removal.md). A joining host obeys another only if it has served no other cluster since it left.

**Tests.** `test_halves_that_go_back_to_the_first_file_keep_each_others_results`, and `test_what_lent_hosts_removed_is_not_removed_when_they_return`, which had asked for the second deletion.
