# Hosts stood still for good at a slot's start

**How it showed.** The engine's comparison with its plain model hung once in CI, with real packets on five hosts. Beside 23 other copies of itself, that seed hung within seconds. Every host stood at the start of one slot.

**Cause.** A real packet's payload goes straight to its destination's host, while its account crosses other hosts. The destination holds back the watermark of the host that brings the account until the payload has come. A payload waited for its host's next frame, and frames follow progress. There was one way out: it went at once if its host was held up by a peer's watermark. But hosts had since got another thing to wait for, the queues that are handed on at a slot's start. So one host waited for a second's queues, the second for a third's watermark, and that for the first one's payload.

**Fix.** A payload goes once no frame has gone to its peer for 1.25 ms, and offline at once, whatever its host waits for. The seed then passed 299 times running in the same crowd. `PayloadRoute.APayloadGoesAlthoughItsHostStandsStill` fails without the fix.

**Wrong guesses.** Resting hosts, moves inside a slot and links built on demand were all newer, and were suspected first. Stacks showed only idle threads. Printing each host's marks beside those that it had last sent gave the answer at once: one host had not taken marks that had reached it.

Naming the new wait in the old condition would have worked too, until the next kind of wait.
