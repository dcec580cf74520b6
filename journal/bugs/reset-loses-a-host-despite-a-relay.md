# A reset loses a host despite a relay

**Who found it.** A model, as [relays](../relays-for-a-broken-link.md) were built.

**How it showed.** A firewall resets the connections between two of three hosts. One of them is lost, though the third reaches both.

**Cause.** A reset is how a killed process is noticed, so it cuts the peer at once.

**Fix.** None yet, and none was tried. A reset stream would have to wait for a new socket, as a relayed one does, and a relay would have to say that the peer's port is closed. Otherwise every kill would hold the run up for the whole timeout.

**Test.** `test_a_link_that_is_reset_goes_by_a_relay`, which is expected to fail.
