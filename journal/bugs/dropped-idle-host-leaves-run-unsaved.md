# A deserted run gets no result if a host that was down throughout is dropped

**Found by** a model, in an independent check of [the fix for a dropped latecomer](stale-holder-writes-another-result-after-a-drop.md), which caused it.

**How it shows.** One host is down before the run and stays down. The power is cut, a host of the run loses its disk, and the idle host is taken out of the file. The run stays `not saved`. `fetch --revision latest` reads it, and putting the host back saves it.

**Cause.** The holders' notes end when they die. They cannot tell a host that stayed down from one that came up later and took a result.

**Fix.** None yet. Counting such a host as harmless was the earlier rule, and gave a second result for a saved run, which is worse. The client's note knows which runs were saved, so `cluster up` could tell the hosts. That was not built.

**Test.** `tests/open_bugs/test_dropped_idle_host.py`.
