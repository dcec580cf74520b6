# A host whose disk gave I/O errors could not be dropped

**Who found it.** A model, in an independent check of the operator's tools.

**How it showed.** `cluster up` said "cannot reach h3" of a host that answered, and the others kept their former file.

**Cause.** A host was excused from handing over only if its error had the words for a store that has gone. On the client's own machine, a look at its lock file then failed too.

**Fix.** Any host that answers that it cannot list its store is excused, and the cause is printed. It is still stopped only if every result is whole without it. One that has agreed to stop and has fallen silent counts as gone if its folder cannot be read.

**Test.** `test_a_host_whose_disk_gives_errors_can_be_dropped`.
