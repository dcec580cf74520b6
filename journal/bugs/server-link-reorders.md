# Packets to a server overtook others when a delay ended

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** When a `delay` event on a server ended, packets on their way to it passed earlier ones. The manual had been given an exception for it.

**Cause.** Packets reach the edge in the order in which their satellites time them, not that in which they reach the gateway. So the wire kept no last arrival, as other links do.

**Fix.** `WireOrder` notes each fall in the delay. Until all from before it can have arrived, packets wait until every host has passed their time, and then cross in order, each at least 1 ns after the last.

Two others were considered. To order all packets would make every server wait for the hindmost host, behind a delay of as little as 131 µs. To hold each until the old delay has run out needs no order, but delays a packet that has none ahead of it.

**Cost.** The last packets of such a spell can be released late by as much as the hindmost host is behind.

**Test.** `test_no_packet_overtakes_another_when_its_delay_falls`, in `test_wire_to_a_server.py`. The plain model has the rule too.
