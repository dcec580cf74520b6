# A number in a typed table became the whole table's text

**Found by.** A model, reading the code while it fixed arms.

**How it showed.** `--set 'routing={controller=5}'` gave the command `{controller=5}`.

**Cause.** Where text is wanted, a typed number keeps its spelling. That was looked up from the whole `--set`, also for a value within a table.

**Fix.** A value within a typed table or list is as it would be in the file, so this is refused as not being text.

**Test.** `Layers.ANumberInATypedTableIsNotTheWholeTablesText`, in `tests/unit/model/scenario/layers_test.cc`.
