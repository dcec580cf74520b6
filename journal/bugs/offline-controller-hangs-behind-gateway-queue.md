# An offline run with a controller hung behind a gateway's queue

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** With a controller or `routing.balance`, a run stood still for good once a packet for a server waited longer than `routing.lag` on its way down to the gateway.

**Cause.** The engine hands such a packet to the edge as soon as it is timed, a whole link early. The edge at once asked for the epoch of its arrival, which settles that epoch, and waits for it.
That epoch waited for an answer, and the answer's view for the thread that was waiting.

**Fix.** The packet waits at the edge until the workers have settled its epoch, about 50 ms ahead. The other callers of `EpochCursor::at` and `try_at` were read. Each asks for a time that the run has reached, or that is within the workers' own lookahead.

**Test.** `test_answers_hold_while_packets_for_a_server_wait_longer_than_the_lag`, in `test_wire_to_a_server.py`.
