# A sweep missed a change to a program that a variable names

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** After an edit to `./send_${algo}.sh`, `${build}/send.sh` or a program on `PATH`, a resumed sweep averaged old and new runs.

**Cause.** [The earlier fix](bug-sweep-reuses-stale-runs.md) filled in only `$PWD`, `$HOME` and `~`.

**Fix.** The sweep fills in the scenario's variables, the application's `env`, its own environment and the command's plain assignments. It looks words up on `PATH` too. It runs nothing, so a name that comes from a pattern or from a command's output stays unseen.

**Test.** `tests/system/test_sweep_programs.py`.

**Failed tries.** Noting every program on `PATH` under its bare name would have refused a sweep that varies `PATH` on purpose. Such a program is noted under its path.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
