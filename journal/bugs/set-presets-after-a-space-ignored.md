# `--set ' presets=[...]'` was ignored

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** The run kept the file's presets, and exited 0.

**Cause.** The untrimmed text was compared with `presets`, so the key was set after presets had been read. Nothing then noticed a key that no reader took.

**Fix.** A setting is parsed once, and its parsed key decides. Any key that is left unread when a scenario has been loaded is refused.

**Test.** `Layers.EverySettingWinsOverTheFileFromEverySource`, in `tests/unit/model/scenario/layers_test.cc`. It puts spaces round every key.
