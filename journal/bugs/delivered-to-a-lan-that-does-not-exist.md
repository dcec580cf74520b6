# Packets for a LAN that did not exist were `delivered`

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** A packet for 10.16.1.2 counted as delivered to an endpoint with no devices.

**Cause.** Every endpoint's range is routed, since something may be attached later.

**Fix.** The receiver's host, which alone knows whether anything has been, drops it as `no_route`. Its row has the endpoint in `to` and `node`, as it did cross the sky. A replay [takes that from the recording](replay-delivers-what-eth0-refused.md).

**Test.** `test_an_address_on_a_lan_that_is_not_there_is_no_route_in_the_replay_too` in `tests/system/test_devices.py`.
