# `cluster up` waited for ever for a hung machine

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** The machine took the connection, and its sshd said nothing.

**Cause.** Neither skein nor ssh had a limit.

**Fix.** ssh is ended after 60 s, and the host is named.

**Test.** `test_a_login_that_hangs_is_given_up`, in `tests/system/test_edited_cluster_file.py`.
