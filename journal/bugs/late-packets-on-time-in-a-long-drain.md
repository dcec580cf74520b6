# Late packets were recorded as on time in a long drain

**Found by** a model, in an independent check of the promises. Overloaded runs in loose order had 39 and 45 `delivered` packets that their probe never got.

**How it showed.** One run was kept. Its 45 packets were released between 11.55 and 11.96 s, by their rows, and the probe listened until 12.73 s. Its socket reported no overflow. Each row had `released_ns` equal to `due_ns`, which no real send gives.

**Cause.** The packets were seconds late, behind a host that could not keep up. They came after the applications had ended and [the clock had begun to skip](../a-drain-takes-its-time.md), and from then on every release was given its due time. So skein lost none, but it hid their lateness, and said that they had arrived while the probe was there.

Our first guess was the probe's socket. It reports an overflow only with a later datagram, and it had none.

**Fix.** Skipping adds no lateness, and now removes none: a packet that was due before the skipping began counts as released when that began. The true time is later still.

**Test.** `APacketThatWasLateWhenTheClockBeganToSkipStaysSo`, in `tests/unit/dataplane/edge/edge_test.cc`.
