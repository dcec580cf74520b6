# A live fade differed from a planned one if it made a queue last over 60 s

**Found by.** A model, which compared 472 offline runs that had changes to a group with the same events planned. Two differed.

**How it showed.** A group with full queues went down, and its rate fell to 10 kbit/s a second later. The same packets were lost, but 52 more counted as `no_link`, and not as `queue_full`. In the other run a fade to 30 kbit/s, with rates that follow the elevation, moved a mean delay of 12 s by 3 µs. An endpoint's queue had the first fault too.

**Cause.** In the first, the planned run was the wrong one. It refused packets for a wait of over 60 s, though the `down` would take them within one. In the second, satellites were followed for 60 s from when a packet was timed, which is later if it is timed again.

**Fix.** A packet that its link's end takes within 60 s is not refused for its wait, unless its turn would be over four hours off. A packet that is timed again follows the satellites for 60 s from when it joined.

**What is left.** [The end of such a fade](live-lift-after-a-minutes-queue.md).

**Tests.** `test_a_live_fade_makes_a_groups_queue_last_over_a_minute` and `test_a_fade_after_a_down_alters_no_fate_of_an_endpoints_packets`, in `test_changes_meet_queues.py`.
