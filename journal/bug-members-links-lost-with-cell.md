# `links.csv` lacked epochs for members whose cell's host was lost

**Found by** a model's reading of the code.

**How it showed.** The host that kept a cell was killed. A member on a host that stayed up had no row for the epoch before the next host took over, in 2 runs of 2.

**Cause.** Only the cell's keeper wrote its members' rows, as only it knows their backlogs.

**Fix.** A member's own host also writes a row for each epoch, if it does not keep the cell. The merge uses that row only where the keeper's is missing, and leaves its backlogs empty. Stored parts have no such rows, so they merge as before.

**Cost.** One more record in each epoch for such a member.

**Test.** `test_a_members_link_is_recorded_once_an_epoch_after_its_cells_host_is_lost` in `tests/system/test_random_cells.py` now asks for every epoch, where it asked only for the last five.
