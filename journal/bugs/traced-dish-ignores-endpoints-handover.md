# A traced dish lost its endpoint's `handover` table

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** Adding a cellular link, which moves the trace into the dish's entry, removed every outage.

**Cause.** Only the link's own entry was searched for a `handover` table.

**Fix.** The endpoint's counts too.

**Test.** `IdleSettings.ATracedDishKeepsItsEndpointsOutages`, in `tests/unit/model/scenario/idle_settings_test.cc`.
