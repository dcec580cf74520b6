# A mirror that is made again holds up real packets on a slow network

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** At 20 Mbit/s, restarting an idle holder made packets up to 1.9 s late, for 5 s. It did not show at 50 or 100 Mbit/s.

**Cause.** From reading: [a new mirror](outside-mirrors-never-come-back.md) is sent at 3 MiB/s or more, whatever the network carries, and so fills the link's queue.

**Fix.** None yet, and none was tried. The pace should back off as that of applications' output does. Making mirrors again stays, since this costs only time, and a missing mirror costs records.

**Test.** `tests/open_bugs/test_new_mirror_on_a_slow_network.py`.
