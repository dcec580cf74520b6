# A full disk made another cluster's tombstone count

**Found by** a model, in an independent check of [the tombstones' rolls](../whose-removal.md), which had caused it.

**How it showed.** A lent host was added while the only keeper of a run was off. A third host's disk was full. Once the keeper was back, the run was deleted from every disk.

**Cause.** The full disk took the tombstone without its roll, and could not withdraw it. An empty tombstone counts for every host.

**Fix.** A tombstone is stored without its roll only if that has every host of the file. A full disk withdraws one by deleting it. A joining host also withdraws its own again, as before the rolls.

**Test.** `ATombstoneThatIsNotMeantForEveryHostIsNotLeftWithoutItsRoll`.
