# `handovers.csv` had more rows than the summary counted

**Found by** a model, in an independent check of 0.5.1.

**How it showed.** A run of 30 s with slots of 15 s listed four handovers, and its summary had two. Two were at exactly 30 s.

**Cause.** The summary counts until the run's end or stop. The table went on while packets drained.

**Fix.** From part format 9 the table ends where the count does. Later rows are in `handovers_after_end.csv`, since `explain` needs them for the last packets.

**Tests.** `tests/system/test_handovers_after_a_stop.py`.

Found with it, and fixed: the report listed events that a stopped run never reached (`test_report_tables.py`). The globe cut off its key with `record.loads`, and left out the name of a near neighbour; an exported plot cut off the last line of its key (`test_page_layout.py`).
