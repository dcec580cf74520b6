# A mirror that is made again holds up real packets on a slow network

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** At 20 Mbit/s, restarting an idle holder made packets up to 1.9 s late, for 5 s. It did not show at 50 or 100 Mbit/s.

**Cause.** [A new mirror](outside-mirrors-never-come-back.md) was sent at 3 MiB/s or more, whatever the network carried. The link's counters showed it taking 2.2 of 2.5 MB/s, behind a standing queue of 30 to 57 kB. The run's own streams got the rest.

**Fix.** What the part grows by goes at once, as to any mirror. What was missed goes 8 KiB at a time, each once the holder has echoed the last. For a distant holder a slice is longer, for 3 MiB/s.

**Failed try.** Backing off at a queue, as applications' output does, [starved the mirror](remade-mirror-starves-on-a-busy-link.md).

**A wrong test.** The first restarted the holder 40 s into a run whose own traffic fills the link from about 30 s on, and timed its packets. It so measured the run and the machine too. The present one reads the link's queue, which only the mirror uses.

**Cost.** A packet can wait for one slice, which is 3 ms at 20 Mbit/s. The echo is new in protocol 11.

**Test.** `tests/system/test_new_mirror_on_a_slow_network.py`.
