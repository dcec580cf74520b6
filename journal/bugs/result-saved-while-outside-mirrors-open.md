# A result was saved without a hung host's mirrors

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** A host hung in a run's last seconds. The saved result had none of its rows or output, though both of its mirrors did.

**Cause.** Mirrors [could now be outside the run](one-host-run-has-no-mirrors.md). Such a holder hears of no loss, and sealed only 8 s after the run had given the host up. The wrong guess was that one mirror is always in the run if any of its hosts is left.

**Fix.** Whoever makes the result first has the holders seal. Counting the run as under way while a mirror is open was rejected: a host that is cut off from the run, but not from its holder, would keep the client waiting.

**Cost.** One more survey, if such a run has a host missing.

**Test.** `test_the_result_has_a_hung_hosts_mirrors_from_outside_the_run`, in `tests/system/test_copies_by_disk.py`.
