# `skein runs` called saved runs `not saved`

**Found by** a model's reading of the code.

**How it showed.** With h0 cut off from the other hosts, but not from the client, every run was `not saved`, with one copy.

**Cause.** The client took the first host's listing, and a host lists only the copies that it reaches.

**Fix.** A listing says which hosts it lacks. The client asks those too, starts from the listing that reached most, and adds up the copies of sides that have no host in common.
At first it added no run from a smaller side, which was [a bug too](bug-runs-omits-smaller-sides-run.md).

**Test.** `test_partial_answers.py::test_a_first_host_that_is_cut_off_does_not_make_saved_runs_unsaved`.

**Cost.** During a partition, `runs` waits for one host on each side in turn. New fields in protocol 7.
