# A stopped run's last rows in `buckets.csv` read low

**Who found it.** A model, reading the project's documents.

**How it showed.** A run that was stopped at 1.3 s had rows that spanned an epoch of 10 s.

**Cause.** Rows ended at `duration`, but synthetic traffic ends at the stop.

**Fix.** Once a host hears of the stop, nothing later counts, and its open rows end there. A row that has counted a later packet by then ends with that packet.

**Rejected.** Shortening the span in the merge would keep what applications sent during `grace`, and read high.

**Test.** `test_a_stopped_runs_buckets_end_with_its_traffic`.
