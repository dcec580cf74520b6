# A variable could not name a preset

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** `presets = ["${sky}"]` was refused: there is no such preset.

**Cause.** Presets were laid under the file before variables were replaced.

**Fix.** Variables are settled first. No preset has any.

**Test.** `Layers.AVariableMayNameAPreset`, in `tests/unit/model/scenario/layers_test.cc`.
