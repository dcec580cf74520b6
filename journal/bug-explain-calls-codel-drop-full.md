# `explain` said that a queue was full when CoDel dropped the packet

**Found by** an independent check run by a model (its `core` part).

**How it showed.** TCP sent about 3,350 packets in all through `fq_codel` with a queue of 10,000, which could never fill. Of a packet that CoDel dropped for its wait, `explain` said that the queue "had no room for it", in 2 runs of 2. That leads a user to enlarge the queue. `packets.csv` could not tell the two kinds of drop apart either. The report's loss bursts had the same words, and so had a drop for a wait of over 60 s, at any bucket.

**Cause.** A packet's record named the bucket that dropped it, but not the rule. `cause_of_loss` in `src/results/report/wording.cc` had one wording for all.

**Fix.** `packets.csv` has a last column, `drop_rule`: `no_room`, `codel` or `wait_limit`. `explain` and the report word each. Of an earlier release's result, which has no rule, they say only that the queue dropped the packet.

**Not taken.** A new `detail` would have needed a new part format, broken programs that know the details of 0.3.0, and made replays of stored results differ.

**Cost.** One byte in each packet's record, before compression.

**Test.** `tests/system/test_drop_rules.py` has each rule, in and out of a cell, and the long wait at a satellite and an antenna.
