# During a run, `cluster up` exited 0 over missing copies

**Found by** a model, trying to break [the fix for damage](up-exits-0-over-older-damage.md).

**How it showed.** A file of a saved result was deleted on two of three hosts, which were in another run. `up` exited 0 with one copy left.

**Cause.** In a run a host replaced only what it knew to be damaged, and the client did not count copies.

**Fix.** For `up`, a host does a whole round of repair in a run too. The client also exits 5 if a result still has too few copies after 10 s.

**Tests.** `test_up_restores_missing_copies_during_a_run`.

**Cost.** Copies that are missing are sent during the run, at full speed.
