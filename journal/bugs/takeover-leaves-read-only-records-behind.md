# Hosts that left a read-only disk took a run's only records with them

**Who found it.** A model, in an independent check of the operator's tools.

**How it showed.** A disk that all three hosts shared turned read-only in a run. They were given another machine. `cluster up` stopped them and exited with 0, and no host had a record of that run.

**Cause.** Streams that cannot be sealed are no objects, so the hand-over did not see them.

**Fix.** A host names the runs of which it has unsealed streams. While one has no result, no host that leaves is stopped, and `up` exits with 5, as for any result that cannot be taken over.

**Since then** the streams are [sent to the heirs](unsealed-records-are-not-handed-over.md), and `up` refuses only if that fails.

**Test.** `test_a_host_that_was_not_in_an_unsealed_run_does_not_pass_over_it`.
