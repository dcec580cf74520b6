# An attached container lost its routes for good

**Found by** a model, in an independent check of 0.5.0's fixes.

**How it showed.** After it took `skein0` down and up, none of its pings was answered.

**Cause.** The kernel forgets an interface's routes and IPv6 addresses when it goes down. `attach` set them only once.

**Fix.** The cable's outer end keeps the interface by the rule that [a device has](device-loses-routes-after-down-up.md), which also covers an MTU under 1280.

**Test.** `test_a_container_gets_its_addresses_and_routes_back` in `tests/system/test_attach.py`.
