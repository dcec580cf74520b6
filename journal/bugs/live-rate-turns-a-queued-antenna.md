# A live change of a satellite's rate turned an antenna that had a queue

**Found by.** A model, in an independent check of 0.5.1.

**How it showed.** Under `capacity`, the queue went on leaving on the ended link: 6,063 packets were delivered, against 5,813 for the same event planned.

**Cause.** An earlier fix had gateways choose by the rates that events give satellites. A change to a satellite still waited for antennas' queues only if it took the satellite down.

**Fix.** Under `capacity`, a change of a satellite's rate waits for them too. It holds later if gateways have long queues.

**Test.** `test_a_live_rate_of_a_satellite_turns_a_queued_antenna_under_capacity`.
