# A slab with no links could hand over a packet after its window

**Found by** a new unit test of a long uplink queue, which stopped now and then with "expected that no packet comes after its window".

**How it showed.** One host had two workers, on crowded cores. The test stopped in 2 of 34 runs, both times with the same packet: it was due at an old satellite 70 µs into an epoch, and came a window late.

**Cause.** A packet that reaches its router over 50 ms ahead is held by the worker that booked it, and let go at least 12 ms before its time. By then its satellite may be another slab's. A worker's watermark leads it by the shortest link that leaves its slab, or by a whole epoch if there is none, so it could promise a time beyond a packet that it still held. Another thread had to run 90 ms ahead for that to show. Links of over 12 ms, as in a high shell, allow the same.

**Fix.** A worker's watermark leads by at most 10 ms, as a host's already did.

**Wrong guess.** The packet's time lay just after an epoch's start, so it was first taken for one that had missed its antenna as a slot began.

**Test.** `APacketThatIsHeldForAnotherSlabComesBeforeItsWindow` in `tests/unit/dataplane/engine/handover_test.cc` is that case alone. It shows the fault only when a thread is held up, so it is a weak guard: six at a time on three cores, it stopped in 4 of 257 runs without the fix, and in none of 475 with it.
The same queue with no `down` did not show it in 134 runs. The case of long links was reasoned, and not run.
