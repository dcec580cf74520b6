# A removed run came back if an old host started late

**Found by** a model, in an independent check of [the fix for hosts that were lent](lent-hosts-lose-their-result-on-return.md), which had caused it.

**How it showed.** `up` put a dropped host back, and the one host that both it and the tombstone knew started 1.5 s later. The run was `saved` again.

**Cause.** A silent host was nobody's kin, so the removal was overruled, and its tombstones were withdrawn for good.

**Fix.** While the answer hangs on a silent host, the run is neither deleted nor are its tombstones withdrawn.

**Test.** `Removals.AreNotWithdrawnWhileTheAnswerHangsOnASilentHost`.
