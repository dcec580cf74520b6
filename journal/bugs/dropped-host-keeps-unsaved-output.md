# A dropped host was stopped with the only copy of some output

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** No host had had room for a run's output, so it lay in one store's `unsaved/`. That host left the file, and `cluster up` stopped it and exited 0.

**Cause.** It was asked only for its sealed objects.

**Fix.** It first offers such output to the others, and reports what is left. It runs on until a host that stays has that, or the run is removed.

**Test.** `test_a_host_goes_on_while_it_has_the_only_copy_of_some_output`, in `tests/system/test_dropped_hosts.py`.
