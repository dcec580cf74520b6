# A short row in one arm changed its outages

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** The row shortened that arm's epoch, and its outages then differed from the other arm's.

**Cause.** An outage was drawn by its epoch's number.

**Fix.** It is drawn by its time.

**Test.** `test_outages_do_not_depend_on_the_length_of_an_epoch`.
