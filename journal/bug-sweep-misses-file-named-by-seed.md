# A sweep missed a changed file that a command named through `$SKEIN_SEED`

**Found by** a model's reading of the code, which then repeated.

**How it showed.** A sweep of `cat in_$SKEIN_SEED.txt` kept its finished runs after that file had changed. So it did with `$SKEIN_ENDPOINT`, `$SKEIN_DURATION_S`, and the variable of a `for` loop.

**Cause.** [The sweep filled in](bug-sweep-misses-program-named-by-variable.md) only the scenario's variables, its own environment, and plain assignments.

**Fix.** It gets skein's own variables from the function that the launcher uses, and reads a script once for each turn of its loops, up to 256. Notes now have a heading, so that a file which those of 0.3.1 lack is not taken for a new one.

**Test.** `test_a_file_named_by_one_of_skeins_variables_is_seen`, `test_a_changed_program_is_seen[in a loop]` and `test_a_copy_of_the_runs_alone_knows_their_files[True]`.
