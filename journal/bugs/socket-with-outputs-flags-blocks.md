# A socket that was given standard output's flags stayed blocking

**Found by** a model, in an independent check of [the mark on skein's pipes](output-dropped-past-the-notifier.md).

**How it showed.** A program read the flags of descriptor 1, added `O_NONBLOCK` and gave them to a socket. The call succeeded, and the socket still blocked.

**Cause.** The filter took any request that bore the mark for one about skein's pipe, and ignored it.

**Fix.** It does so only for descriptors 1 and 2. For any other it asks init, which knows the pipes by their inodes.

**Cost.** `fcntl` on a copy of the output now waits for init, so [a signal can interrupt it](programs-can-tell-the-notifier.md). That needs a handler without `SA_RESTART` and a signal in those microseconds, where the socket blocked every time.
Where the kernel refuses a notifier, or if the socket is itself descriptor 1 or 2, it still blocks.

**Test.** `test_a_socket_that_is_given_the_outputs_flags_stops_blocking` in `tests/system/test_standard_streams.py`.
