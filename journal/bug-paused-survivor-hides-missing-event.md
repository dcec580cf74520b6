# A result lacked a confirmed event, and did not warn of it

**Found by** an independent check run by a model (its `history` part).

**How it showed.** Of two hosts, h1 was paused. h0 confirmed an event alone, and then lost its disk. The result said nothing of events, as it does after a cut.
And `run` printed "hosts copy it once they can" of a draft that is never stored.

**Cause.** The warning named only hosts that some other had lost. A host that wakes from a pause records no loss of its peers.

**Fix.** A host that dropped out or failed counts as having parted from all the others. A stored result keeps its warnings, since its saved summary decides them. A draft is called one.

**Test.** `Merge.AHostThatWasPausedCannotVouchForTheEventsOfOneWhoseRecordsBreakOff`, and `test_out_of_sight.py::test_a_client_that_is_cut_off_with_one_host_leaves_the_result_to_the_others` for the draft.

**Cost.** None.
