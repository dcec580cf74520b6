# The loss of a host made the others abort

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** One of three hosts was killed while uplinks held over 400 ms, and handovers dropped packets. The survivors stopped at the timing wheel's assertion, and the run was not saved.

**Cause.** A loss hands terminals over at once, after their packets have been timed. The new uplink started empty, so its packets were due long before the old ones, yet were filed behind them. By the time that they were let go, their window had passed.

**Fix.** A long queue is timed again at a loss, as at any other change. A new uplink also waits for the packets that its old link is still to send, as a downlink always did, so times in a queue never go back. The assertion stays. See [one rule for a change that meets a queue](../a-change-meets-a-queue.md).

**Test.** `test_a_synthetic_terminal_loses_its_satellite`, in `test_changes_meet_queues.py`.
