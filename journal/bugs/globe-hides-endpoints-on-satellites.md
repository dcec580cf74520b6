# The globe had no mark for an endpoint on a satellite

**Found by** a model, in an independent check of 0.5.0's pages in Chromium.

**How it showed.** Unless it was in the chosen pair, it could not be seen or clicked.

**Cause.** Such endpoints were left to be drawn as their satellites.

**Fix.** Each has a dot that can be clicked. With over 20, as in a fleet, the dots are small and only the chosen have names.

**Tests.** `test_an_endpoint_on_a_satellite_can_be_clicked` in `tests/system/test_globe_endpoints.py`.
