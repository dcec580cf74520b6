# `skein runs` left out a run that only a partition's smaller side had

**Found by** a model's reading of the code.

**How it showed.** Five hosts were cut into two and three, and the client reached them all. A run that had been saved on the two was not listed.

**Cause.** [An earlier fix](bug-runs-trusts-a-cut-off-host.md) took the runs of the side that reached most, and no others, because another side may have missed a removal.

**Fix.** A listing names every run that has a tombstone, and gives each run's order. The client adds the other sides' runs in their places, except those that some side has removed.

**Test.** `test_partial_answers.py::test_a_run_that_only_the_smaller_side_has_is_listed_unless_it_was_removed`.

**Cost.** A listing is longer by the ids of removed runs. One new field in protocol 7.
