# A mirrored file had a content that the file never had

**Found by** an independent check run by a model (its `store-fixes` part).

**How it showed.** An application appended rows to a 10 kB file and counted them in its middle, and its host was killed. The result had 62 rows and a count of 1.

**Cause.** If a file had grown, only the first and last 2 KiB of what had been sent were compared.

**Fix.** Up to 1 MiB, all that has been sent is compared by its digest whenever the file changes.

**Test.** `FileTailTest.AFileThatGrowsAndChangesInItsMiddleIsSentAgain`.

**Cost.** A changed file of up to 1 MiB is read again at each turn. Larger files [are patched](bug-long-file-with-header-is-not-mirrored.md).
