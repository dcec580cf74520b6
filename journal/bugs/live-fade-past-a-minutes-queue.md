# A live fade of a group differs from a planned one if it makes a queue last over 60 s

**Found by.** A model, which compared 472 offline runs that had changes to a group with the same events planned. Two differed.

**How it showed.** A group with full queues goes down, and its rate falls to 10 kbit/s a second later. The same packets are lost, but 52 more count as `no_link`, and not as `queue_full`. In the test, a fall to 60 kbit/s makes no difference. In the other run a fade to 30 kbit/s, with rates that follow the elevation, moved a mean delay of 12 s by 3 µs.

**Cause.** From reading: a packet that would wait over 60 s is refused as it comes, by the rates that are known then. One that a `down` is sure to cut is let go before a later fade is known. And satellites are followed for 60 s from when a packet is timed, which is later if it is timed again.

**Fix.** None yet, and none was built. Cut packets would have to be kept for up to 60 s, or the limit judged only up to a link's end.

**Test.** `tests/open_bugs/test_live_group_changes.py`.
