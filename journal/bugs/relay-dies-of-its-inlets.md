# A run at its limit on open files lost the output of all its applications

**Found by** a model, in an independent check of [the relay's look at its pipes' flags](output-dropped-past-the-notifier.md). No release had it.

**How it showed.** 2,968 applications ran under the `ulimit -n` of 12,000 that skein asks for. The run was `degraded`, and every `.out` file was empty.

**Cause.** The relay holds a third descriptor for each stream, and was to let go of those near its limit. It judged the room left by the newest one's number. Closing some leaves holes, which the next ones fill, so it ran out unawares and exited.

**Fix.** It counts its descriptors, and closes the oldest of the third ones to keep 64 spare.

**Test.** `test_output_needs_no_more_open_files_than_a_run_is_admitted_with` in `tests/system/test_standard_streams.py`. It has 200 applications, which is too few for the first form of the bug. A second form, which closed only a few at a time, failed such a run with 300.
