# An event's delay at a server vanished behind a trace

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** With a traced delay of 60 ms, adding 30 ms at the server gave 60. At a dish it gave 90.

**Cause.** A server's link has no queue, and did not pass the code that adds to a traced delay. The trace's last link then made up that much less.

**Fix.** It passes that code too, and `skein path` follows. Packets come to a server in any order except just after its delay has fallen, so only then does one wait for another.

**What is left.** A trace stands for all between the two ends, so a delay on a link between routers shows only where it makes the route slower than the trace.

**Test.** `test_an_events_delay_at_a_server_adds_to_its_peers_trace_and_reorders_nothing` in `tests/system/test_routing.py`.
