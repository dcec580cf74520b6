# A live change of rate leaves the old backlog in `buckets.csv`

**Found by** an independent check run by a model (its `core` part).

**How it showed.** An endpoint's uplink held 100 packets at 1 Mbit/s, and `skein event` faded it. They then waited up to 4.8 s, but their rows kept a `backlog_ns` of 0.96 s. Fates and due times were right.

**Cause.** Under tail drop a packet's wait is noted when it is first booked, and not when `Departures::time_again` moves its turn.

**Fix.** None yet. It was not tried, for want of time. A row keeps only its longest wait, so one that has been noted cannot be taken back, and refused packets copy it. Waits would have to be noted as packets leave.

**Test.** `tests/open_bugs/test_queues_at_changes.py`.
