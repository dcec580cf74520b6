# A host that took another's place wrote a second result

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** A run's host and client died. The host was dropped, and its mirror's holder saved the result. The repaired host then took the holder's place in the file. `up` exited 0, and the run was `unknown` for good.

**Cause.** The host saw every host of its own file, and concluded the run before the hand-over.

**Fix.** A host that `up` starts while others have yet to hand over writes no first revision, but for a run's own client, until an `up` has seen that through. It holds for any such host, not only one that joins.

**Test.** `test_an_heir_writes_no_result_before_it_has_been_handed_the_saved_one`.
