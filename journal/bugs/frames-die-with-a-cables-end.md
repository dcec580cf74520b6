# Frames in a cable's killed process have no row

**Found by** a model, as what [an earlier fix](killed-attach-loses-waiting-frames.md) left.

**How it showed.** The cable's outer end was killed while 800 frames waited for it. The run was `degraded` and said why, but they had no rows.

**Cause.** The frames, and the count of them, are only at that end.

**Fix.** None. That page has what was weighed.

None is possible for a cut, or for the death of the outer machine. Two runs in which the container sends 0 and 800 frames after the cut give the hosts the very same bytes, so they must have the same rows.
If the outer end alone is killed, another process could count what is left in a tap. It could not count a joined frame that had been read and not yet cut, so the run would have to be `degraded` for the same reason. It would also have to finish a note that the dead process had half written to the stream. That was not built.

**Checked** by a model that had not written this, by reading. The argument holds: no rule can give different rows for the same bytes, and the run already says that rows are missing. It is stated as a limit, and its open test is gone.
