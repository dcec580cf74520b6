# A sweep misses a changed file whose name is computed

**Found by** a model's reading of the code, which then repeated.

**How it showed.** With `cat in_$(expr 1 + 1)`, an edit to `in_2` passes, and one mean mixes both versions. So it is with a pattern such as `*.conf`, a name past a loop's 256th turn or the 1,024th word of braces, and a file that only the program opens.

**Cause.** A sweep reads commands, and does not run them.

**Fix.** None yet. A new `--out` after such an edit avoids it, and so does naming the file in the command, as in `: in_2; ...`.

**Test.** `tests/open_bugs/test_sweep_blind_spots.py`.

**Failed tries.** [Braces](bug-sweep-misses-file-behind-braces.md) could be worked out, and now are. The rest were weighed, and not built. To run `$(...)` would repeat its effects outside the endpoint. A pattern such as `*` also matches the runs' output and the user's other files, and would refuse sound sweeps. To see what programs open needs ptrace or a seccomp stop at each `open`, which changes their timing.
