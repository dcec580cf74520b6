# Both of a host's mirrors could be on its own machine

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Six hosts were listed machine by machine. One machine died with its disk, and the result had none of its first host's output.

**Cause.** The mirrors were the run's next two hosts.

**Fix.** They are chosen as copies are, by disk and machine. Of hosts that are as far apart, the next in the run still comes first. See [Copies by disk](../copies-by-disk.md).

**Test.** `test_a_mirror_is_on_another_machine_whichever_hosts_the_run_has`, in `tests/system/test_copies_by_disk.py`.
