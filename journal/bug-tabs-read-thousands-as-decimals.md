# `36.000` between tabs was always 36

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** A spreadsheet in a German locale, saved with tabs, had `36.000` and `975` kbit/s. The first was read as 36, with no warning.

**Cause.** A point was doubted only between semicolons, though such a spreadsheet also saves with tabs.

**Fix.** Between tabs, scenario format 5 refuses a column that has both forms and no sure decimal. A single digit or a negative number does not count, since many programs write `0` or `-1` beside fixed decimals. The first fix excused only `0`, which the `input-fixes` check caught.

**Test.** `Misreading.APointBetweenTabsMayGroupThousands`.
