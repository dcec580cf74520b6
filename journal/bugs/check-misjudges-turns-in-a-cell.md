# `skein check` misjudged the delay of a full `fair` cell with many members

**Found by** a model, while it wrote the tests for [another fix](check-drops-twice-before-a-cell.md).

**How it showed.** A cell of 12 Mbit/s with a queue of 50 ms was offered 20 Mbit/s in packets of 1,200 B. `check` gave 58 ms for any number of members. Runs had 54 ms with 3 members, 38 ms with 30, and 104 ms with 300.

**Cause.** The flow model treats traffic as a fluid, which waits as long as the queue allows. A member's queue holds whole packets, at least one, and each waits for a round of the other members.

**Fix.** `check` gives no delay where the time between turns is over a tenth of it, and names the cause, as it does for managed queues. A formula for a queue of whole packets was considered. It would need the pattern of arrivals: with 30 members, an offer of 13 Mbit/s gave 24 ms, and one of 40 Mbit/s gave 49 ms.

**Test.** `test_check_gives_no_figure_that_only_a_run_can` in `tests/system/test_check_against_run.py`.
