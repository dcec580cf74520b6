# An interrupted second try brought a spoiled run back

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** A run was left out because its settings file had changed. Ctrl-C came while it was being done again, and the next resume counted the old run: a mean of 50.5 in place of 1.

**Cause.** A run had one file of notes. A new try wrote over it, while the old result stayed, and the two were then read as a pair.

**Fix.** A result has its own notes, `.skein.files`, which are moved into place with it. A try's are apart. Those of 0.3.1 move into their result on a resume, unless a later try had begun. That result is done again.

**Test.** `test_a_spoiled_run_stays_out_when_its_second_try_is_interrupted` in `tests/system/test_sweep_inputs.py`.

**Cost.** One more small file for each run with applications.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
