# Varying a link's `rate` did nothing beside `up_rate`

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** Arms labelled 1 and 5 Mbit/s both ran at the file's 10. So it was with `jitter`, and with an event's `rate`.

**Cause.** The table of keys that replace others in a weaker source lacked `rate` and `jitter`.

**Fix.** Both replace their two directions, as `queue` and `loss` did.

**Test.** `Layers.AKeyReplacesItsTwoDirections`, in `tests/unit/model/scenario/layers_test.cc`.
