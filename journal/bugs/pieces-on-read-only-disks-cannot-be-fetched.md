# A result whose pieces were on different read-only disks could not be fetched

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** Every disk was read-only, and each host lacked another object. `runs` listed the run, and `fetch` said that no sound copy was within reach. Full disks take the same path.

**Cause.** The host that answers a `fetch` first copies the whole result to its own disk.

**Fix.** If no host can do that, one lists the result, and the client reads each object from a host that has it. It is the last resort, since the usual way also reads and mends the copies.

**Test.** `test_a_result_whose_pieces_are_on_different_read_only_disks_is_given`.
