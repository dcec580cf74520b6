# A pause in loose order held up the other hosts

**Who found it.** A model, trying to break that fix before its release.

**How it showed.** With one host paused for 11 s at 8 Gbit/s, pings that never left the other were 2.7 s late.

**Cause.** [The wait for a choked peer](long-pause-in-loose-order-drops-packets.md) first began at 2^20 packets, to save memory. Release 0.5.0 had kept time up to 2^24.

**Fix.** It begins at 2^24, where packets used to be dropped.

**Test.** `ChokedPeer.IsOneWithOverSixteenMillionPacketsToComeAndGetsThemAll`, which needs no clock. The run that showed it was also repeated.
