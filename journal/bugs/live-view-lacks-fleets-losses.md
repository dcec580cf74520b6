# The live view lacked a fleet's lost packets

**Found by** a model, reading the code after [the same fix in results](fleet-losses-hidden-from-explain-and-checks.md).

**How it showed.** A terminal pinged a fleet that had no endpoint on its satellite. The table of pairs stayed empty.

**Cause.** The view kept only rows between two endpoints.

**Fix.** It keeps those to a fleet too, in the table, the plots and the metrics. They come from the sender's host.

**Test.** `tests/system/test_live_fleets.py`.
