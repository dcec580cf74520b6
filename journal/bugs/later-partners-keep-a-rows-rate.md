# A catalogue's pair that joined the grid later kept its ended row's rate

**Found by.** A model, from reading the code while it fixed another bug.

**How it showed.** A row gave two satellites 1 Mbit/s for 10 ms. Hours of orbit later they became partners, and their link had that rate.

**Cause.** An ended row's rate holds so that its queue can drain, unless the pair is in the grid. Only the run's first grid was looked at.

**Fix.** Each row notes the first hourly pairing that gives its link after it.

**Cost.** With a catalogue and a table of rates or losses, every pairing of the run is worked out once before it starts.

**Test.** `test_a_pair_that_joins_the_grid_after_its_row_has_the_usual_rate` in `tests/system/test_ageing_catalogues.py`.
