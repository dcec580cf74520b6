# A traced ground link was warned about handovers

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** The warning advised a key that a ground link refuses.

**Cause.** It went by the lack of outages, which a ground link never has.

**Fix.** It concerns only dishes.

**Test.** `IdleSettings.AGroundLinkIsNotWarnedOfHandovers`, in `tests/unit/model/scenario/idle_settings_test.cc`.
