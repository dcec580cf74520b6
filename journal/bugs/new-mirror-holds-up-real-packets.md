# A mirror that is made again holds up real packets on a slow network

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** At 20 Mbit/s, restarting an idle holder made packets up to 1.9 s late, for 5 s. It did not show at 50 or 100 Mbit/s.

**Cause.** [A new mirror](outside-mirrors-never-come-back.md) was sent at 3 MiB/s or more, whatever the network carried. The link's counters showed it taking 2.2 of 2.5 MB/s, behind a standing queue of 30 to 57 kB. The run's own streams got the rest.

**Fix.** What the part grows by goes at once, as to any mirror. What was missed goes a slice at a time, and backs off when the holder's echo shows a queue, as applications' output does. In one run of each on a loaded machine, the worst lateness fell from 7.4 s to 0.1 s.

**A wrong test.** The first restarted the holder 40 s into a run whose own traffic fills the link from about 30 s on, and timed its packets. It so measured the run and the machine too. The present one reads the link's queue, which only the mirror uses.

**Cost.** A new mirror gains 8 KiB a round trip at most, so a distant holder catches up more slowly. The echo is new in protocol 11.

**Test.** `tests/system/test_new_mirror_on_a_slow_network.py`.
