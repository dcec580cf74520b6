# Beside a host of another version, `fetch` called saved results `not saved`

**Found by** a model, reading the project's documents.

**How it showed.** One host of three ran another version. `runs` listed a result as `saved`, and `fetch` said `not saved`.

**Cause.** A listing took that host for out of reach. A save took it for one that is up and cannot hold a copy, as on a full disk.

**Fix.** A save takes it for out of reach too. No run starts on hosts of which one has another version, and that host's copies of earlier results are only out of sight.

**Test.** `test_a_saved_result_stays_saved_beside_a_host_of_another_version` in `tests/system/test_cluster_changes.py`.
