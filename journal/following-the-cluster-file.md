# Following the cluster file

An independent check of 0.5.0 found five ways in which `cluster up` lost saved results or output, four of them with status 0. Each came from one design: the running hosts said who had left, by name, and took over by way of the file that they had been started with.

## Who has left

| option | |
|---|---|
| Ask the running hosts | Kept, but it knows nothing if they are down, or if all are replaced |
| A list in each store | It knows nothing if all are replaced, and a backup or a copied disk would bring a stale one |
| A note beside the keys | Chosen. `init`, `up` and `down` write it. A second operator's copy may be stale |

No source is complete, so `up` ends with a check that needs none: every revision is on every host, and it names its parts. The note also has the ids of saved runs, for the case that no host stays.

## Taking over

Heirs used to settle each run under their old file. A host that had just been started had the new one, and could not. Now the request names those that stay and those that leave. Each heir surveys both, and fetches what the common rule gives it, so they need no coordination.

A host whose port has changed cannot hand over to itself. Telling a move from a replacement by address failed on paper: an address may be another name of the same machine, and another machine may share the home folder. So the start is tried, and only if the data folder is taken is the namesake stopped.

Starting hosts that have left while they were down, just to empty them, was not built. Most have left because their machine is gone, and each would cost a minute of ssh. `up` names the results that are missing, and the way back.

`tests/system/test_operators_steps.py` walks through these edits at random, with crashes, lost disks and damage.
