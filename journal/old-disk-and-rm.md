# A host that may have missed an `rm` says so

**Problem.** A host whose disk went back to before `skein rm` served the removed run, with no word, until it reached a host that had the tombstone. The README listed that as a limit of the design.

**It cannot refuse**, while `fetch` gives a saved result if even one host in reach has it. Take two histories of a cluster of three.

1. A run is saved. All hosts stop. h0 starts alone.
2. A run is saved, and h0's disk is imaged. The run is removed. All hosts stop. h0 starts alone, from the image.

In both, h0 has the same bytes on its disk, nothing in memory, and no peer. The client may be on a machine that never gave the `rm`. So `fetch` must do the same in both, and in the first it must give the result.

**The wrong guess** was that nothing could therefore be done. h0 does know that it cannot tell the two apart.

**The rule.** `rm` succeeds only once every host has the tombstone. So an answer has every removal if all hosts took part in it, or if one of them has caught up: since it started, it has compared its disk with every other's, and taken their tombstones.
That mark is kept only in memory, so an old disk cannot bring it back. Any other answer is still given, and says that it cannot tell whether the run has been removed. `runs --json` has `may_be_removed`.

| option | why not |
|---|---|
| Serve nothing after a restart until a peer has been heard | The last surviving host could never give its results, which is what three copies are for |
| Give the files, and exit with 5 | Scripts that rescue results from a last host would stop, for the sake of a run that is true and merely unwanted |
| Serve nothing from [a store that is a copy](bugs/results-from-partial-evidence.md#a-disk-from-mid-run-and-two-empty-ones-gave-a-run-another-result) | Restoring a backup makes just such a store. A block-level image is not seen at all |
| Have the client remember its removals | Another client does not, so the doubt would have to be said all the same |
| Count a host as caught up once it has met one that is | It could be emptied in the middle of an `rm`, and meet a host that the tombstone has yet to reach |

A machine that is put back together with its memory cannot be told from one that was paused.

## Across a partition

A host answers for the hosts that it reaches, and the client may reach more. `runs` asked each side, but took removals and notes only from the larger. It listed a run that the smaller had removed, and said that hosts which had just answered it had not.
`fetch` went on to the next host when one said that there was no such run, until it found one that had missed the removal.

Now an answer carries its **sight**: who took part, and whether that is enough to have every run and every removal. The client asks a host on each further side, joins the sights, and words the notes itself. A tombstone on any side wins, as it will when the sides meet.
That costs a `fetch` one more wait of 2 s for each further side, and nothing without a partition.

`rm` asks each host in turn, and reported the first failure. So one side could say that it had not found the run, while the other removed it. A removal that has taken effect anywhere is now what it reports.

**Tests.** `tests/system/test_removals.py`. The simulator's world `store` checks that a removed run is only ever served in doubt, whatever has become of the disks. Before, it excused every answer once a disk had gone back.
