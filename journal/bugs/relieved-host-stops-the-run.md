# A host that has given all its work away can still stop the run

**Who found it.** A model, in an independent check of the fixes to falling behind.

**How it showed.** In exact order, a host with no endpoint had been relieved of its satellites. Its link then fell to 0.7 Mbit/s, and the run stopped as behind, though no release was over 0.7 s late. At 2 Mbit/s it finished.

**Cause.** A run stops when any peer's frames trail by 5 s. A resting host still sends one at each step, which is probably what fills its link.

**Fix.** None yet, and none was built. Leaving a resting host out of that rule is not enough by itself: the edge keeps epochs, and holds a ground link's packets, until every host has passed them. Fewer frames from a resting host is the next thing to try.

**Test.** `test_a_thin_link_from_a_relieved_host_stops_no_run`, which is expected to fail.
