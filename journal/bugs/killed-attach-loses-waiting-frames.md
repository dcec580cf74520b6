# Frames that wait in a killed `skein attach` have no row

**Found by** a model, while listing a cable's queues.

**How it showed.** A container sent 800 datagrams while the command was stopped. The command was then killed. None had a row, and the run was not `degraded`. The same holds if it stays stopped until the run ends.

**Cause.** The frames, and the count of them, are only at the cable's outer end, which may be on another machine.

**Fix.** None yet. SIGINT, SIGTERM and the run's end [pass on what waits](attach-drops-packets-unrecorded.md). The host could call every cable that ends otherwise a loss, but it cannot know whether anything was waiting, so most such rows would be of packets that were never sent.

**Test.** `tests/open_bugs/test_killed_attach.py`.
