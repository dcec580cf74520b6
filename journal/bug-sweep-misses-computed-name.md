# A sweep missed a changed file whose name was computed

**Found by** a model's reading of the code, which then repeated.

**How it showed.** With `cat in_$(expr 1 + 1)`, an edit to `in_2` passed, and one mean mixed both versions. So it was with a pattern such as `*.conf`, a name past a loop's 256th turn or the 1,024th word of braces, and a file that only the program opens.

**Cause.** A sweep read commands, and did not run them.

**Fix.** It [watches the scenario's whole folder](a-sweep-is-told.md#which-files), and each application's `inputs`.

**Test.** `test_a_change_to_a_file_whose_name_is_computed_is_refused` in `tests/system/test_sweep_inputs.py`.

**Failed tries.** [Braces](bug-sweep-misses-file-behind-braces.md) could be worked out, and were for a time. The rest were weighed, and not built. To run `$(...)` would repeat its effects outside the endpoint. A pattern such as `*` also matches the runs' output and the user's other files, and would refuse sound sweeps. To see what programs open needs ptrace or a seccomp stop at each `open`, which changes their timing.
