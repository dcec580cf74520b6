# After a script was edited, one arm mixed two programs' runs

**Found by** an independent check run by a model (its `study` part).

**How it showed.** More seeds in the same folder gave one mean and interval over the old script's runs and the new one's.

**Cause.** A run's name covers its scenario and input files, but not what its commands name.

**Fix.** Each run notes the digests of the files that its commands name. A sweep refuses to resume, or to start a further run, once one differs.

**Test.** `test_a_sweep_does_not_resume_with_another_program` and `test_a_program_that_changes_during_a_sweep_gets_no_run` in `tests/system/test_sweep_truth.py`.

**Failed tries.** Putting the digests in the run's name would redo every run of a command that names its own log. Taking any file that changed during a run for output would miss a script that is edited then. Taking for output only what changed during every run [refused logs](bug-sweep-takes-log-for-program.md), and [missed an edit in the first run](bug-sweep-misses-changed-program.md).

**Cost.** Each such file is read once, and again whenever its time changes. Runs of earlier releases have no notes, and are not checked.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
