# A dead host's application output had one copy

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** The result of a run that lost a host had none of that host's output, did not say so, and losing its disk lost it for good.

**Cause.** Applications' files were copied to other hosts only at the run's end.

**Fix.** A host follows the files as they are written, rewritten and removed, and sends the changes to its mirrors, which keep them as `output-N-on-M`. That is dropped once the files themselves have two copies.
Otherwise the result takes its files from there, and warns that they may lack their end. Files that come back with the host's disk win, unless a power cut has left only their beginning. With neither, a warning says that the output is missing.

**Test.** `test_mirrored_output.py`.

**Cost.** Up to 10 MiB/s to each of two mirrors, sent only when no records are waiting, and up to an eighth of their free space. Output that comes faster lags behind, small files least.
