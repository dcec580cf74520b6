# Resuming a sweep

**Problem.** A sweep outlasts its user's attention. It gets killed, its scenario gets edited, and its grid grows. A row that comes from an older
scenario is a wrong answer that nothing downstream can detect.

| option | why not |
|---|---|
| Number the runs, and keep a manifest that must match | Adding one seed either redoes everything or needs rules for merging manifests |
| Hash the scenario's file and the options | A new comment redoes everything, and an edited CSV redoes nothing |
| **Name each folder after a hash of the resolved scenario and its inputs** | Chosen. A run is finished if its folder exists, and there is no other state |

These were reasoned about, not built. The price is that every scenario is resolved at each start. For one-second offline runs with 2,000 terminals, on
16 cores shared with other work (load average 45), once each:

| runs | first time, 8 at once | again, all finished | peak memory, again |
|---|---|---|---|
| 10 | 1.2 s (4.3 s one at a time) | 0.10 s | 28 MB |
| 200 | 13.8 s | 1.2 s | 28 MB |

Memory is flat because runs share one copy of each input file.

**Threads, not a child `skein run` for each.** A child would read the scenario again, and so see an edit; it would outlive a killed sweep and race with
the next; and its run's id would be known only once it had started. In one process the id is on disk before the run starts, so a run that a cluster finishes
alone is collected and not repeated.

**What is finished.** `late` and `degraded` runs are kept, since repeating them unasked would hide how often they happen. `--redo` asks.
A run stopped by Ctrl-C can be `valid`, so the verdict alone would have let half a run into the table; the stop's reason is checked too.

**Left out.** Applications' own files are not hashed. Guessing them from a shell command would catch files that it writes, and then nothing would ever resume.
That was built all the same, and [later replaced](a-sweep-is-told.md#which-files).
