# A program in the background still lost output in silence

**Found by** a model, in an independent check of [the relay's look at its pipes' flags](output-dropped-past-the-notifier.md).

**How it showed.** Under `(node w.js 3>&1) &`, a write of 1 MB, a second after the stream was opened, kept 65,536 bytes. The run had no warning.

**Cause.** The relay closed its copy of the application's end of the pipe when the shell ended, though other processes still had theirs.

**Fix.** It keeps the copy until the run ends. The pipes of an application that has ended therefore stay open that long.

**What failed.** To stay within the limit on open files, the relay at first watched how high its descriptors' numbers had got. That [could lose all output](relay-dies-of-its-inlets.md).

**Test.** `test_that_holds_for_a_program_that_outlives_its_shell` in `tests/system/test_standard_streams.py`.
