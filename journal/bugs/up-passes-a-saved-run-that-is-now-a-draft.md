# `cluster up` took a piece of a saved run for its result

**Who found it.** A model, in an independent check of the operator's tools on the way to 0.5.1.

**How it showed.** A run was saved on two disks, which were then not mounted. A third had its scenario and a torn part. `up` exited 0 and took the run out of its note, while `fetch` exited 5.

**Cause.** A noted run counted as present if it was listed at all.

**Fix.** A draft does not count.

**Test.** `test_a_piece_of_a_saved_run_does_not_pass_for_its_result`.
