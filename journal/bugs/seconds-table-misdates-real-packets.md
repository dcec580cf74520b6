# Offline, `seconds.csv` put real packets in the wrong seconds

**Found by.** A model, in an independent check of the core at 7c64d223.

**How it showed.** A steady 100 packets a second read 66, 131, 126, 1, 118 and 58.

**Cause.** The host added the edge's counts to each second when it came to record it. Offline, the edge could be seconds further by then.

**Fix.** The offline edge stops at each whole second, and keeps its counts for it. A packet that ends in a second's last 10 ms may count in the next, since the edge runs that far ahead of the workers. Counting rows in the merge was rejected, because stored results would have changed.

**Test.** `tests/system/test_offline_seconds.py`.
