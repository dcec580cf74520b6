# A `failure` entry whose file was missing was silently off

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** A slip in the name let failed runs count.

**Cause.** Only entries that ask for a number were held to their files, and those only got a note.

**Fix.** A run does not count if a file that `measures` names is missing, or cannot be read as the entry asks. An empty file has no failure in it.

**Test.** `Measures.ANamedFileThatCannotBeReadFailsItsRun`, in `tests/unit/tools/sweep/measures_test.cc`.
