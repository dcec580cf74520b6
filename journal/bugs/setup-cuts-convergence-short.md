# Routers learned of a failure as its `down` ended

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** A link that was down for 0.2 s and then set up for 1 s lost 0.2 s of packets, under a `convergence` of 2 s.

**Cause.** A link counted as lost only while an event had it down.

**Fix.** It also does while it is set up again.

**Test.** `SteeredRing.ALinkThatIsSetUpAgainIsNoNewsOfItsFailure`.
