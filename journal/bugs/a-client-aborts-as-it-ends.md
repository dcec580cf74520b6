# A client aborts as it ends

**Found** on eight guests, after a run in which one host was cut off for good. The result was saved and written, and the client then died with `free(): double free detected`. So its exit status was 134, and not the run's.

**Cause.** A lookout keeps calling a silent host until the process ends. It looks the host's name up in a book, which was a static object. The code meant the book to be made before the lookouts, and so to outlast them. But every call first asks whether a lookout is posted, which made the lookouts first.
It needs a host that has a name and not an address, which few tests have. The cause was found by reading, and the abort itself was not reproduced.

**Fix.** The book is never destroyed, so no order matters. `NameBookDeathTest` looks names up as a process ends. It failed before the fix once freed memory was spoilt, and passed by luck without that.
