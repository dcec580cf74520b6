# `skein exec` dropped what a child printed after its command had ended

**Found by.** A model, in a check of the commands.

**How it showed.** `skein exec home -- sh -c '(sleep 0.5; echo late) & echo early' | cat` gave only `early`. A local shell gives both lines.

**Cause.** `exec` ends with its command on purpose: [it once never ended](unlike-a-plain-process.md) while a child went on printing. The manual did not say so.

**Fix.** Only the description has changed. It says that output ends with the command, and to `wait` for a child. Waiting for the end of the streams would make `exec` hang on every daemon that it starts.

**Test.** `test_exec_ends_with_its_command_though_a_child_goes_on_printing` in `tests/system/test_exec_output.py` holds it to that.
