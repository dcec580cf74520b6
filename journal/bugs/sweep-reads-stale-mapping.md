# A sweep's run missed its own change through a mapping or a hard link

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** One program mapped an old file, and another wrote to it. The first went on reading the old bytes, as did one that used another hard link. The run counted, and `skein run` gave the new bytes.

**Cause.** An overlay copies a file when it is first opened for writing. Earlier mappings and the file's other names stay with the original.

**Fix.** Before any program runs, skein opens the scenario folder's writable files for writing, so the kernel copies them with their owners and attributes. It then links their other names to the copies (`apps/sandbox/early_copies.cc`).

| option | verdict |
|---|---|
| The overlay's `index=on` | It needs root, and does nothing for mappings |
| Catch each `open` with seccomp or fanotify | It would slow every program that is measured |
| **Copy beforehand** | Needs no root. It must be bounded, since a scenario may lie in a home folder |

Only the last was built. It covers the 10,000 shallowest entries and 256 MiB, linked files first and then the smallest. A sweep of one short run took 3.0 s in place of 1.9 s with 10,000 files of 250 MB in all, and 1.6 s either way with none. Each was timed once.

**What failed.** At first a host's store in the scenario's folder was copied too. The overlay then held its files, and removing one freed no room until the run ended. `test_a_sweep_waits_for_hosts_that_worked_and_now_start_nothing` caught that, and stores are now passed over.

**What is left.** Files past those bounds behave as before. In a temporary folder, and [under `--ignore`](sweep-run-misses-outside-writes.md), only files with several names are copied, since a copy of the rest would cut a run off from a file that another program is writing. So a mapping of an old file there can still be stale.

**Tests.** `test_a_change_shows_through_an_earlier_mapping` and `test_a_change_shows_through_a_hard_link` in `tests/system/test_sweep_scratch_as_files.py`.
