# Replayed pings lost twice what the log did

**Found by** a model, while it wrote the reader of logs.

**How it showed.** A log of pings 10 ms apart, with 10% lost at random, gave a replayed ping 19.3%.

**Cause.** A hole cut both directions at one time, and a ping crosses them a part of its round trip apart.

**Fix.** The directions take turns to lose a hole in whole, and the other leaves out a round trip of it. The same replay loses 9.7%: 4.9% up and 4.8% down. Always taking the uplink would be exact for pings, but would spare a download all scattered loss.

**Test.** `PingProbes.ReplayedPingsLoseWhatTheLogLostAndHalfOfItEachWay`. Three older tests looked for a hole in one direction, and now look in either.

**Cost.** Traffic in one direction meets half of the scattered loss. Where holes lie within a round trip of each other, a ping can meet two, so a dense loss p of fast pings replays as little as p - p²/4.
