# Output with more levels than descriptors could not be replaced

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** With 2,200 nested folders under `ulimit -n 1024`, a second `fetch --out` removed `summary.json` and then failed with "Too many open files". So did 300 under a limit of 256.

**Cause.** `std::filesystem::remove_all` holds a descriptor for each level.

**Fix.** When that fails, `remove_tree` empties the folder with one level open at a time. It follows no link, and checks each step back up. Results, sweeps and the store all remove through it.

**Test.** `test_more_levels_than_descriptors_are_replaced` in `tests/system/test_long_output_paths.py`.

**Cost.** None.
