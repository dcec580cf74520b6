# A sweep missed nine ways of changing a settings file

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** One arm had runs of two settings, with no note, if the file had been empty or absent, was emptied or removed, had been touched or edited during a run, or was named with a backslash or after two `cd`s.

**Cause.** Empty and absent files were not noted. Any change during a run made a file that is no program output for good.

**Fix.** Absence is a content like any other. A file that one finished run left alone is input, unless a run made it, redirected to it or only added to its end. A change of its time alone hides nothing. Escapes and chains of `cd` are followed.

No call that an ordinary user may make says which process wrote a file. So a user who makes a file, or only adds to its end, while a run is under way is taken for that run. Refusing those too was weighed, but it would refuse every log.

The first try also refused a user who had added the file for want of which every run had failed. An older test caught that. A run with a failed application is in no mean, so it now fixes nothing.

**Cost.** An existing file that only some runs rewrite, with no redirection in the command, is refused. The message says to put it in `$SKEIN_OUT`.

**Test.** `tests/system/test_sweep_inputs.py`.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
