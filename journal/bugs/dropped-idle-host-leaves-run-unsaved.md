# A deserted run gets no result if a host that was down throughout is dropped

**Found by** a model, in an independent check of [the fix for a dropped latecomer](stale-holder-writes-another-result-after-a-drop.md), which caused it.

**How it shows.** One host is down before the run and stays down. The power is cut, a host of the run loses its disk, and the idle host is taken out of the file. The run stays `not saved`. `fetch --revision latest` reads it, and putting the host back saves it.

**Cause.** The holders' notes end when they die. They cannot tell a host that stayed down from one that came up later and took a result.

**Fix.** Only the operator knows that the host and the disk are gone for good, so `skein save RUN` says so, and the messages about a draft name it. It takes the same claim from every host as a host's own writing does, and waives only the tests for a result out of sight. Its revision is marked as the operator's, and loses to any other first revision that turns up: a client may have been told that that one was saved.

Counting such a host as harmless was the earlier rule, and gave a second result for a saved run. `cluster up` could tell the hosts which runs the client's note has as saved, but another client's are not in it.

**Tests.** `tests/system/test_save.py`, two in `one_result_test.cc`, and the simulator's world `drafts`. The open test asked that the hosts save the run by themselves. Its successor has the same faults, and asks that they do not until they are told.
