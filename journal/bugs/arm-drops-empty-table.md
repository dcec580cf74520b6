# An arm dropped an empty table, and could not set a whole one

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** `handover = {}` in an arm left a traced link without outages, and `trace = { up, down }` could not replace a file's name. Both worked with `--set`.

**Cause.** An arm's settings were flattened to their leaves. `--set` had one walk for dotted keys and another for tables.

**Fix.** An arm passes a table in braces on as a value. One function, `Assignment::put`, applies a dotted key and each key of a table alike, so a table can also address a list's entries.

The first idea was to keep flattening, and to put `KEY={}` before each table's leaves. That would have replaced the list in `endpoints = { home = { ... } }`, which worked.

**Test.** `Layers.AnArmKeepsAnEmptyTable`, in `tests/unit/model/scenario/layers_test.cc`. `Layers.EverySettingWinsOverTheFileFromEverySource` gives every key of the manual in every spelling, from `--set`, an arm and `--vary`.
