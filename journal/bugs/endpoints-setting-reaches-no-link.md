# An endpoint's setting could reach none of its links

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** With `links`, `access_delay` beside a traced dish and `loss` beside only a ground link were accepted, and changed no packet.

**Cause.** The endpoint's keys are defaults for its dishes, and nothing asked whether any dish took them.

**Fix.** Each must have a dish that can take it. If `--set`, an arm or `--vary` gave it, one dish must also lack a value of its own. A default in the file that every dish replaces stays allowed, since otherwise a sweep could not vary the link's key. Passing the keys on to ground links was not chosen: the manual says that they inherit nothing.

More widely, a key that no reader took is refused anywhere, such as a link's `trace_offset` with no trace. Stored scenarios only warn: see [scenario format 8](../scenario-format-8.md).

**Test.** `IdleSettings.AreRefusedUnlessStored` and `TheFilesLinksCannotUndoWhatIsSet`, in `tests/unit/model/scenario/idle_settings_test.cc`.
