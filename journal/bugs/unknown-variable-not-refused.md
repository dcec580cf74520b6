# A mistyped variable in a table was taken

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** `--set 'variables={kbsp=500}'`, which is what Python sends for a nested dictionary, ran with the default.

**Cause.** Only the walk for dotted keys checked the name.

**Fix.** [Both spellings now take one walk](arm-drops-empty-table.md).

**Test.** `Layers.AnUnknownVariableIsRefusedInAnySpelling`, in `tests/unit/model/scenario/layers_test.cc`.

That first refused the shipped failover study, which gives values from Python to variables that only its commands name. A variable that the scenario's text uses is no slip, so it needs no default: `Layers.AVariableThatACommandNamesNeedsNoDefault`.
