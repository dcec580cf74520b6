# Varying an endpoint's `handover.outage` did nothing beside its dish's own

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** Both arms lost the same packets.

**Cause.** [The check of an endpoint's keys](endpoints-setting-reaches-no-link.md) passed `handover` as a whole.

**Fix.** Each key in it is checked.

**Test.** `IdleSettings.TheFilesLinksCannotUndoWhatIsSet`.
