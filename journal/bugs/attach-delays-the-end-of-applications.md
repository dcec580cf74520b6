# Applications ran on while a cable was emptied

**Found by** a model, in an independent check of 0.5.0's fixes.

**How it showed.** With no `grace`, and an attached machine that was out of reach at the end, a run of 5 s sent pings until 6.8 s and could be `valid`.

**Cause.** [An earlier fix](killed-attach-loses-waiting-frames.md) gave cables their 2 s by waiting for them before any application was signalled.

**Fix.** All processes get SIGINT together, and applications are killed after their `grace`. Only a cable's end is spared for longer.

**Test.** `test_applications_do_not_run_on_while_a_cable_is_awaited` in `tests/system/test_attach.py`.
