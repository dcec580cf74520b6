# Frames that wait in a killed `skein attach` have no row

**Found by** a model, while listing a cable's queues.

**How it showed.** A container sent 800 datagrams while the command was stopped. The command was then killed. None had a row, and the run was not `degraded`. The same holds if it stays stopped until the run ends.

**Cause.** The frames, and the count of them, are only at the cable's outer end, which may be on another machine.

**Fix.** The command now only waits and passes signals on. Two processes in a session of their own hold the plug and the connection. They go on while the command is stopped, and take its death for SIGTERM, so they [pass on what waits](attach-drops-packets-unrecorded.md).

The LAN's end also tells its host when frames begin to flow, and when it has passed on the last. A cable that never got that far makes the run `degraded`, with a reason that names the endpoint. So that a short `grace` does not cause this, a cable always has 2 s to empty.

**What no fix can give.** If those processes are killed too, or their machine dies, the count dies with them. Rows for such frames would be guesses, so the result only says that some may be missing.
We weighed having the command keep the tap open, to count what is left in it if the outer end alone dies. But a running outer end keeps the tap empty, and what it holds in memory would still be lost.

**Cost.** One more process. Ctrl-Z no longer pauses the cable.

**Tests.** In `tests/system/test_attach.py`: `test_what_waits_in_the_cable_outlasts_a_kill_of_the_command` and the three after it. They replace a test that killed the outer end itself, not the command, and asked for 800 rows.
