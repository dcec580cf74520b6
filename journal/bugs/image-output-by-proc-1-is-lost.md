# What an application printed to /proc/1/fd/1 was lost

**Found by** a model, in a check of the clients and connectors.

**How it showed.** Images often log that way. The write succeeded, the application's files stayed empty, and the run was `valid`. A write to `/proc/1/fd/2` emptied skein's own log.

**Cause.** Process 1 is the sandbox's init, for all of a host's endpoints. Its output is `/dev/null`, and its error is the host's.

**Fix.** For every application, with an image or without, the folder of its own first process is mounted on `/proc/1/fd`. Once that process has ended, the write fails aloud.

A first try failed for an image's user under root. The mounted folder kept its old owner, since the kernel renews that only as it looks the folder up by its own name.

**Test.** `test_what_is_printed_to_the_first_process_is_the_applications_output`.

**Cost.** One more mount for each application.
