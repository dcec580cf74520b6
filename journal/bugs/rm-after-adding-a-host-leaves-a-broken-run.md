# A run that was removed while a host was being added came back broken

**Found by** a model, in an independent check of [the tombstones' rolls](../whose-removal.md), which had caused it.

**How it showed.** `up` had started the new host, but could not yet restart the others. `rm` exited 0, and after the next `up` the run was listed with no copies.

**Cause.** The roll came from the former file. The new host's copy of the revision then overruled it.

**Fix.** The roll also has the hosts of the client's file, and a revision alone overrules nothing.

**Test.** `test_rm_applies_to_a_host_that_the_others_have_yet_to_hear_of`.
