# Hosts that were killed with unread bytes left only a draft

**Found by.** `test_hosts_die_one_after_another`, which failed once.

**How it showed.** Three hosts of five were killed on a busy machine, and the run was `not saved`.

**Cause.** Such a host's kernel resets its connections. [A reset now waits for the timeout](reset-loses-a-host-despite-a-relay.md), and the loss was then put down to silence. The client takes a silent majority for one that may have gone on. No release had this.

**Fix.** The loss names the reset as its cause, as it did before.

**Test.** `test_a_host_that_dies_with_unread_bytes_leaves_no_draft`, in `tests/system/test_awkward_moments.py`.
