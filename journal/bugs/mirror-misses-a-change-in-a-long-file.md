# A mirror missed a change in place to a long file

**Found by** a model, in reading the code.

**How it showed.** A change in the middle of a file of 12 MiB took up to 12 turns to reach the mirror. Among a dozen long files that kept growing, it never did.

**Cause.** Each file compared half of the pages that the turn had left, so the tenth got none. A file that was `unchecked` was also left out of the search for stores through `mmap`.

**Fix.** Long files have equal shares, of 16 pages at least. If a file's time has changed and it has not grown, they share 16 MiB a turn. `unchecked` files are searched too.

**The limit.** Linux does not say which pages were written. In a file that also grows, is longer than that, or is mapped, a change is found only when its page's turn comes. So no such file over 1 MiB is ever given as `whole`: it is `unchecked`, and the warning names it. Reading every growing capture whole in each turn would take the run's cores.

**Test.** `AChangeThatGrowthDoesNotExplainIsFoundAtOnce` and `EachOfManyLongFilesThatGrowIsCompared`, in `tests/unit/record/file_tail_test.cc`.
