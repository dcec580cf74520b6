# Whose removal a tombstone is

**Problem.** A tombstone was a bare name, and repair spread every one. Two clusters with the same keys often hold copies of one run, as after a split. If a host ever passed from one to the other, each removal reached both. Independent checks by models showed that [six](bugs/returning-host-removes-saved-results.md) [times](bugs/rejoined-halves-destroy-each-others-runs.md), and each patch to `cluster up` left another way open.

| option | |
|---|---|
| `up` has a joining host forget its tombstones | Built first, and kept as a second defence. It misses starts by hand, and merges in which nobody seems to join. It also [forgot too much](bugs/readdressed-host-forgets-removals.md) |
| An id in the cluster file or its keys | Every copy has it, and a split begins with a copy |
| The file's path | Under systemd all clusters have the same, and a rename changes it |
| A digest of the list of hosts | Any edit would void a removal that some host has yet to hear of |
| The hosts' names | Replaced machines keep theirs, and may then be lent under them |
| The hosts' names and addresses: the tombstone's **roll** | Chosen |

**The rule.** A removal counts only while no host outside its roll has more of the run than its revisions. Otherwise each host withdraws its tombstone, and repair copies the run again. A host keeps the withdrawn roll, so the next to return with the same tombstone does not take its new copy.

A roll never grows just because a survey found no copy: the disk that has one may not be mounted.

**Leftovers.** A host that was dropped has copies of runs that were removed since, and is on none of those rolls. On disk that is the same as a host that was down while its peer was lent. So its copies go only if `up` is adding it, and it has been with a host of the roll at every start since it last caught up. They also go if it has handed over, and has not served since.

The first version had a joining host obey every tombstone. A check's case showed that this deletes a second cluster's results when its hosts are added to the first.

**Cost.** Where it cannot be told, a removed run comes back, whole or in part, and must be removed again. That is so for a dropped host that is put back by hand, and in [some other cases](bugs/removed-run-returns-with-an-old-host.md). A tombstone takes a block of the disk if there is room. The protocol is 12.

**Limit.** Tombstones of 0.5.0 have no roll. They get that of the first cluster in which every host answers, unless `up` is adding their host.
