# A sweep missed a changed file whose name was part of a word

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** An edit between two sweeps passed with `sh $SKEIN_ENDPOINT.sh`, `curl -d @body.json` or `-cp a.jar:b.jar`, and one mean mixed both versions.

**Cause.** skein's own variables [were not filled in](bug-sweep-misses-file-named-by-seed.md), and a word was not parted at `@` or `:`.

**Fix.** The parts of a word between `@`, `:`, `!`, brackets and braces are names too, and so is what follows a short option, as in `-frules`.

**Test.** `test_a_change_between_sweeps_is_refused` in `tests/system/test_sweep_inputs.py`.

**Cost.** A few more files are looked for before each run.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
