# Hosts crashed as a run's edge was destroyed

**Found by** a model, in the tests of another fix.

**How it showed.** Four tests of takeovers failed with a segmentation fault. No release had it.

**Cause.** The fix for [forwarded ports](forwarded-port-to-a-dead-device-is-delivered.md) read the run's clock whenever a transmitter was finished. The edge's destructor finishes it again, when the clock may have gone.

**Fix.** It reads the clock only if rows are held, as before.

**Test.** `tests/system/test_takeover.py`.
