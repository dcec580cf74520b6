# A program in the background still lost output in silence

**Found by** a model, in an independent check of [the relay's look at its pipes' flags](output-dropped-past-the-notifier.md).

**How it showed.** Under `(node w.js 3>&1) &`, a write of 1 MB, a second after the stream was opened, kept 65,536 bytes. The run had no warning.

**Cause.** The relay closed its copy of the application's end of the pipe when the shell ended, though other processes still had theirs.

**Fix.** It keeps the copy until the run ends. The pipes of an application that has ended therefore stay open that long.

**What failed.** To stay within the limit on open files, the relay at first watched how high its descriptors' numbers had got. Closing some leaves holes, so it ran out with 300 applications. It now counts them.

**Tests.** `test_that_holds_for_a_program_that_outlives_its_shell` and `test_output_needs_no_more_open_files_than_a_run_is_admitted_with` in `tests/system/test_standard_streams.py`.
