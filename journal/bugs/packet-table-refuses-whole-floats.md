# A table of packets refused `1000000.0`

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** Python and R write whole numbers so, or as `1e+06`.

**Cause.** This reader had its own parser, for digits only.

**Fix.** It reads numbers as the other tables do, and then asks whether they are whole. `250.000` between semicolons is refused as ambiguous.

**Test.** `test_a_table_of_packets_takes_whole_numbers_in_any_form`, in `tests/system/test_files_as_meant.py`.
