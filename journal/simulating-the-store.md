# Simulating the store

**Problem.** The faults in [one-result.md](one-result.md) passed every system test. Each needs a rare order of events, a system test
takes about 10 s, and none can be replayed.

**Options.** Only 3 was built.

1. Rewrite replication as state machines with no I/O. Copying an object is a plain loop over blocks, with errors as exceptions, and
   would become several states. That rewrite would be the riskiest change of all.
2. C++20 coroutines. Every caller up to the commands would have to become one.
3. Keep the blocking code, give it a `Disk`, a `StoreNetwork` and a `Scheduler`, and run it on fibers from Boost.Context.

**Chosen.** 3. The disk's seam is below the store, not above it, so the order of syncs is under test too. A seed is 130 s of a cluster's
life, and takes 34 ms of a core on a busy machine. Seeds 0 to 99,999 passed.

Two things about fibers were not obvious. The C++ runtime keeps the exceptions being handled for each thread, and our code waits inside
handlers, so that record is swapped with the stack. And a crash cannot be an exception, since destructors write to the disk. A killed
process instead runs on with every call failing, and changes nothing.

**Does it find faults?** Each fix was taken out of a copy of its file, and seeds 0 to 999 were run.

| taken out | seeds that fail, at first | with hosts taking turns |
|---|---|---|
| A listing writes no revision | 397 | not run |
| Only with every host may anyone but the client write a result | 1 | 40 |
| `rm` succeeds only with every host | 0 | 21 |
| `last` refuses a partial view | 0 | 46 |
| A result with a lost part is not `saved` | 117 | not run |
| Hosts give up the client's right when asked | 2 | 4 |
| The client offers every host the same draft | 1 | 0 |
| One silent host is borne only if the others have caught up | 0 | 0 |
| Folders are synced after a rename | 746 | not run |

**Wrong at first.** I expected independent crashes and partitions to find everything. They found neither the `rm` nor the `last` fault:
those need one set of hosts to be off, and then just the others. That is now a fault of its own, and clusters are mostly larger.
Over half of all runs also failed to start, because the storm was too thick, so it was thinned. A clean pass meant little until the fixes had been taken out.
The rule about one silent host still rests on argument alone.

**What it found in the product.** A host that met a damaged file while its disk was full could not move the file aside, and the
exception ended the host (1% of seeds). It now remembers the file. One other failure in 4,000 seeds was the model's: a file that
recovery had cut back to before its damage still counted as damaged.

**Not modelled.** The run itself and the merge are stand-ins in this world. Failed syncs and lying page caches are left to
`test_failing_disk.py`, and several processes on one store to the unit tests.

## What `strays` once left unchecked

The world `strays` fetches each run while most hosts are on the wrong disks. A seed failed that check, which was then narrowed to stores with no mirror. It also left out seeds with old disks or cuts.

That hid [a real wrong answer](bugs/results-from-partial-evidence.md#a-disk-from-mid-run-and-two-empty-ones-gave-a-run-another-result). The check is whole again, and now also covers rounds in which no host has its own disk.
