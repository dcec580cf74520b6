# Frames in a cable's killed process have no row

**Found by** a model, as what [an earlier fix](killed-attach-loses-waiting-frames.md) left.

**How it showed.** The cable's outer end was killed while 800 frames waited for it. The run was `degraded` and said why, but they had no rows.

**Cause.** The frames, and the count of them, are only at that end.

**Fix.** None yet. That page has what was weighed.

**Test.** `tests/open_bugs/test_rows_of_a_cable.py`.
