# A device could not reach an endpoint with several links

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** The endpoint's replies went up to the satellite.

**Cause.** A packet from a link's address was looked up in that link's table, which has only a default route.

**Fix.** A rule before it sends what is for the endpoint's LAN to the main table. It is there from the start, since a cable may open the LAN later.

**Test.** `test_a_device_reaches_each_address_of_its_endpoint_over_the_lan` in `tests/system/test_rules_of_every_link.py`.
