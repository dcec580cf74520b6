# Hole punching failed below port 32768

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Two devices behind `nat` met on port 40000, and never on port 10000.

**Cause.** The NAT dropped a peer's early packet only from port 32768, so that servers on the endpoint itself could have the rest. The kernel remembered any other, and so gave the device another port.

**Fix.** The rule no longer guesses from the port: unasked UDP is dropped unless a socket of the endpoint wants it.

**Cost.** `nat` needs the module `nft_socket`, and a closed UDP port below 32768 is now silent too.

**Test.** `test_devices_share_their_endpoints_link_with_or_without_nat` in `tests/system/test_devices.py`.
