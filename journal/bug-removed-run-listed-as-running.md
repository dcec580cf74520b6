# A removed run was listed as `running`

**Found by** a model's reading of the code.

**How it showed.** A run lost h2, and was saved while h2 went on alone. After `skein rm`, `skein runs` had it as `running`.

**Cause.** Any run that some host was in, and that the listing lacked, got such a row.

**Fix.** The listing names those of them that were removed. They get no row, and a line on standard error says that `skein stop` frees the host.

**Test.** `test_partial_answers.py::test_a_removed_run_is_not_listed_though_a_lost_host_is_still_in_it`.

**Cost.** One field in protocol 7.
