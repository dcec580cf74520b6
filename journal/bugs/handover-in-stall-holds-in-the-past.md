# A change that was asked for in a stall held in the past

**Who found it.** A model, testing 0.5.0 as a user would.

**How it showed.** While a host was paused, the second of two requests for a handover was made 1.3 s before it was asked for. Its outage lost packets that had been sent before the request.

**Cause.** A host proposed the first epoch that it had not settled. Endpoints usually settle epochs as the clock goes, but the first request's proposal had held them for the whole pause.

**Fix.** In a run with endpoints, a proposal with a request in it is for no epoch that has begun by the clock. A loss still holds from where the packets are.

**Test.** `test_a_change_that_waits_behind_a_stalled_one_does_not_hold_in_the_past`.
