# Packets to a server still overtook others if its delay fell twice

**Who found it.** A model, in an independent check of the first fix.

**How it showed.** With a `delay` of 700 ms, then 150 ms for one epoch, and then none, 75 of 1,451 packets overtook others.

**Cause.** [The first fix](server-link-reorders.md) kept order for as long as each fall was deep. A fall that comes before the last has passed adds to it.

**Fix.** Order is kept until every packet from before any fall can have arrived.

**Test.** `test_no_packet_overtakes_another_when_its_delay_falls`, in `test_wire_to_a_server.py`, has two falls.
