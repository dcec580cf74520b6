# A live change of rate left the old backlog in `buckets.csv`

**Found by** an independent check run by a model (its `core` part).

**How it showed.** An endpoint's uplink held 100 packets at 1 Mbit/s, and `skein event` faded it. They then waited up to 4.8 s, but their rows kept a `backlog_ns` of 0.96 s. Fates and due times were right.

**Cause.** Under tail drop a packet's wait was noted when it was first booked, and not when `Departures::time_again` moved its turn.

**Fix.** A packet carries its wait, and that is noted as it departs, when no change can reach it. A refused packet has met the wait of the last one that was taken, so that one also carries a time for each epoch in which packets were refused behind it. Rows are written in order, so theirs are still open then.

**Options that were not built.** Noting the wait again at each change is one line, but a row keeps its longest, so a fade that is lifted would leave too long a backlog. Counting departures, to tell which packet a refusal follows, fails when a change makes a packet wait over 60 s: it then ends out of its turn.

**Not changed.** `links.csv` gives the backlog as it was known at the epoch's start, which is what an application was told then.

**Test.** `test_a_change_gives_an_endpoints_link_the_backlogs_that_an_event_does` in `tests/system/test_queues_at_link_changes.py`: a fade each way, a rise, a fade past the limit of 60 s, and a `down`.
