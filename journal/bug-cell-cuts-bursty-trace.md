# `links.csv` gave a bursty trace's whole rate, though a cell cuts it

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A Mahimahi trace had 10 lines in every tenth millisecond, which is 12 Mbit/s. Its endpoint, alone in an idle cell of 30 Mbit/s, got 4.8 Mbit/s in 2 runs of 2. `links.csv` said 12, and there was no warning. A smooth trace in the cell got 12, and so did the bursty one with no cell. The API and `skein path` had the same fault.

**Cause.** Only two packets can have had their turns when a burst begins. A burst carries those and what the cell sends while it lasts, and its other lines go unused. The cut is right: a cell never passes its rate, and no packet leaves in a trace's gap. But `rate_within_cell` held only the trace's mean over the epoch to the cell's rate.

**Fix.** `src/model/topology/rate_within_cell.cc` takes full packets through the cell's turns and the trace's steps for one epoch, and subtracts what the link left unused. `links.csv`, the API's link, satellites and notices, and `skein path --format rate` all use it. A Mahimahi trace from `skein path` cuts each burst to within half a packet of that. No packet's fate or time changes.

**Tries that failed.** The mean of the lesser of each step and the cell's rate leaves out the two packets that are ready. On paper it gives 3 Mbit/s here, and 1.25 for one line every 4 ms in a cell of 5, which really gets all of its 3. A walk that began only a few turns before the epoch found one packet too many in each epoch: a burst that has come before leaves a packet half done. It now begins eight steps of the trace earlier.

**Cost.** For a traced member of a cell, each epoch takes a few steps for each packet that its bursts could carry. Long steps are skipped over. Smaller packets get less than the rate that is given, as the two that are ready hold fewer bytes.

**Test.** `test_links_gives_the_rate_that_a_trace_gets_in_an_idle_cell` in `tests/system/test_traced_members.py` compares the column with what seven traces carry, each way, to within 2%. `test_path_gives_the_rate_that_bursts_get_in_a_cell` is beside it.
