# `cluster up` wrote a host's key to `$TAPE`

**Found by** a model, in a check of the operator's tools.

**How it showed.** With `TAPE` set, that file was overwritten with a private key. A backslash in the cluster file's name also failed the start.

**Cause.** `tar` had no `-f -`, heeded `TAR_OPTIONS`, and unquoted its names.

**Fix.** All three are turned off.

**Tests.** `test_files_reach_a_host_whatever_tar_makes_of_their_names_and_its_environment`.

**Cost.** None.
