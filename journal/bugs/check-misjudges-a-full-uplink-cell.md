# `skein check` misjudged a full cell's uplink with loss or held outages

**Found by** a model, in an independent check of the fixes to `check` that compared it with runs.

**How it showed.** With `up_loss = "30 %"` and twice the cell's rate, `check` gave 30% `no_link` and 35% `queue_full`. The run had 15% and 50%. With held outages of 300 ms it gave 67 ms, and the run had 181.

**Cause.** The flow model lost packets on the link before the cell's queue, though they are lost after their turn. It drained a held outage's backlog at the member's own rate, though a full cell has no room to spare for it.

**Fix.** The cell comes before the link's loss. A held outage in a full cell counts as [a long turn](check-misjudges-turns-in-a-cell.md), so `check` gives no delay and says why.

**Test.** `test_check_foresees` and `test_check_gives_no_figure_that_only_a_run_can`, in `tests/system/test_check_against_run.py`.
