# 32 logins at once were too many for a jump host

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Several hosts were not started.

**Cause.** A stock sshd drops connections at random once 10 are logging in, and none was tried again.

**Fix.** Eight log in at a time, and one that ssh fails is tried three times. A login gives up its turn after 2 s, so dead machines do not hold up the rest.

**Test.** `test_a_login_that_is_dropped_is_tried_again`, in `tests/system/test_edited_cluster_file.py`.
