# The tests that 0.6.1 changed

A model that had written none of the changes read all 58 files of tests that lost a line between 9ffbef44 and 30184d13. It ran none.

It found 30 as strict or stricter, and 23 rightly replaced, since the behaviour was changed on purpose. One more was acceptable: two tests of blame now have the whole machine. It found no promise weakened. These were weaker.

| test | what was lost | outcome |
|---|---|---|
| Those of relief in `test_slow_machines.py` | They were given more cores, though they had failed through a bug of skein's | The two that had not failed are back on four cores. The thin link's are kept as they were, as that bug's tests |
| `test_the_table_is_the_same_however_it_is_run[lead]` | Offline, both sides now ran the exact model | It has `--unchecked` |
| `test_a_run_is_late_if_chance_has_moved_a_long_queue` | Deleted with the estimate | Back, and expects `inexact` |
| `test_a_group_with_a_full_disk_takes_the_spare_host` | It accepted exit 4 | It asks for 0 |
| `test_a_drop_behind_a_cold_link_is_rough_until_the_pair_is_learnt` | Deleted | Restored for a try, it gets `inexact`, and fails on its marks. Those came from the deleted estimate, so it stays out |

Two tests changed after that reading. `test_packets_that_met_a_hole_in_the_background_are_rough` had counted on the bug that a run with a table of packets never took over, and now expects the hole to end. `test_with_busy_neighbours` got eight cores. Another model read both. It found the first rightly replaced and the second weaker, so its form on four cores is kept among the tests of open bugs.

`test_check_foresees_the_exact_check_by_the_whole_load` then failed once, with 293 s for 128. Its load with a lead was near enough to the limit for `check` to time it, which `check` does only if cores are free just then. It now has a quarter of the load, and so uses no clock. Its assertions are the same. Nobody else has read that change.

The first sample of a sweep with a full disk had three hosts, one of them full, and asked for exit 0. The reader agreed that no result can be saved there, and that the test on four hosts replaces it.
