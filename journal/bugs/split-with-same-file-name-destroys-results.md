# The halves of a split cluster were taken for one

**Who found it.** A model, in an independent check of the operator's tools on the way to 0.5.1.

**How it showed.** A cluster's folder was copied, and each `cluster.toml` kept some of the hosts. A run was removed from the second. `up` of the first then deleted it there too, and stopped the second's hosts.

**Cause.** A host counted as another cluster's only if its file had another name.

**Fix.** A host tells where the user had its file. Unless this file is there, or was when its note was written, it is another cluster's. A second check broke a version that needed the other file to be in sight. The first try asked whether its file lacked a host that this cluster has had. That broke `test_a_removal_is_taken_over_though_another_host_has_moved_on`, since one file may be edited twice.

**Test.** `test_the_halves_of_a_copied_folder_are_two_clusters`.
