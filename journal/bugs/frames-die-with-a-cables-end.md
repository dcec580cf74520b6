# Frames in a cable's killed process have no row

**Found by** a model, as what [an earlier fix](killed-attach-loses-waiting-frames.md) left.

**How it showed.** The cable's outer end was killed while 800 frames waited for it. The run was `degraded` and said why, but they had no rows.

**Cause.** The frames, and the count of them, are only at that end.

**Fix.** None: it is a limit of the design. That page has what was weighed.

None is possible for a cut, or for the death of the outer machine. Two runs in which the container sends 0 and 800 frames after the cut give the hosts the very same bytes, so they must have the same rows.
If the outer end alone is killed, another process could count what is left in a tap. It could not count a joined frame that had been read and not yet cut, so the run would have to be `degraded` for the same reason. It would also have to finish a note that the dead process had half written to the stream. That was not built.

**The argument, checked** by a model that had not written it. It holds. On Linux 7.3 the outer end was stopped, sent 0 or 800 frames, and killed. Both runs had the same 2 rows and were `degraded` for it. The tap had gone with the process, and its counts too.
Nor did those counts show the frames beforehand: a tap counts a frame as sent only when it is read, and had 3 and 5. Holding the sender back cannot help either, since the kernel takes a frame before skein hears of it.

**Test.** `test_a_cable_that_cannot_pass_on_what_waits_makes_the_run_degraded`, in `tests/system/test_attach.py`, checks that the result says so.
