# `nodes.csv` counted a rerouted packet twice

**Who found it.** A model, as a lead in an independent check on the way to 0.5.1.

**How it showed.** A satellite had 733 packets, though `hops.csv` had only 672 come to it.

**Cause.** A packet that waits for an antenna which then turns comes to the same router again.

**Fix.** The engine counts those returns, and the table leaves them out. `loads.csv` and `buckets.csv` keep them, since the satellite's bucket is charged again.

**Test.** `test_a_packet_that_waited_for_an_antenna_that_turned_passes_its_router_once`.
