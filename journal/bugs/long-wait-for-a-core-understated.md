# A release that waited over 500 ms for its core had its lateness understated

**Who found it.** A model, reading the code.

**How it showed.** Only in a test, since none can hold a core up. A packet that the kernel held for 900 ms, and that no tap had counted, was recorded as released while it still waited.

**Cause.** `Transmitter::count_taken` took a steered send as done after 500 ms, so that a queue of the endpoint's own could not hold its row back.

**Fix.** The limit is gone. The tap's count already tells such a queue from a stalled core.

**Cost.** If that count is off, as after an interface was taken down over some frames, a wait in the endpoint's own queue can count as lateness past 500 ms too. That errs toward `late`.

**Test.** `ShapedEdgeTest.SoIsAllOfALongOne`.
