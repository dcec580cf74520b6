# The halves of a split cluster were taken for one

**Who found it.** A model, in an independent check of the operator's tools on the way to 0.5.1.

**How it showed.** A cluster's folder was copied, and each `cluster.toml` kept some of the hosts. A run was removed from the second. `up` of the first then deleted it there too, and stopped the second's hosts.

**Cause.** A host counted as another cluster's only if its file had another name.

**Fix.** It also does if its file lacks a host that this cluster has had. A copy that keeps every former host, beside a file that keeps none, still looks like a replacement of them all.

**Test.** `test_the_halves_of_a_copied_folder_are_two_clusters`.
