# `cluster up` failed if the ssh user had csh or tcsh

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** It printed `Unmatched '`, and exited 1. Release 0.3.0 started the same host.

**Cause.** The fix for [a new cluster file](bug-new-cluster-file-hides-results.md) put a text of several lines into the remote command, and csh allows no newline in quotes.

**Fix.** Each line is a word of its own. `!` and the backslash, which csh and fish read within quotes, are now escaped outside them.

**Failed try.** The text first went in the archive, from a temporary file. `up` then failed if `TMPDIR` named no folder.

**Test.** `test_over_ssh_any_login_shell_starts_a_host` in `tests/system/test_new_cluster_file.py`. It does not try fish.
