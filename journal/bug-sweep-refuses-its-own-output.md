# A sweep refused a program that its own command makes

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** A command that builds its script for each arm failed the sweep with "has changed". A log that only an interrupted run had written blocked resuming for good. Both worked in 0.3.0.

**Cause.** [The check for changed programs](bug-sweep-misses-changed-program.md) never took a script for output, and noted nothing at the end of an unfinished run.

**Fix.** A program is output if a run made it, or if a run wrote it and a command says that it does, as with `>` or `-o`. An unfinished run's notes show which files are output, but do not fix any file's content.

**Test.** `test_a_command_may_make_its_own_program` and `test_a_log_that_only_an_interrupted_run_wrote_is_output` in `tests/system/test_sweep_programs.py`.

**Cost.** An existing program that a run rewrites in another way, as `make` with varied flags does, cannot be told from one that is edited meanwhile. That is still refused, and the message says to build it in `$SKEIN_OUT`.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
