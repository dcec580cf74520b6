# A reset loses a host despite a relay

**Who found it.** A model, as [relays](../relays-for-a-broken-link.md) were built.

**How it showed.** A firewall reset the connections between two of three hosts. One of them was lost, though the third reached both.

**Cause.** A reset is one way in which a killed process is noticed, so it cut the peer at once.

**Fix.** A reset stream waits for a new socket, as one whose relay died does. The kernel keeps the bytes that it had acknowledged, so none is lost. The host probes the peer at once. If the port reads as closed, it asks each other host to pass a probe on, and a relay now says when it finds the port closed too. The peer is cut only if all say so, or if it refuses the probe. An orderly close still cuts it at once.

Waiting out `host_timeout` after every reset would have been simpler. But a host that is killed with unread bytes in all four sockets would then hold the run up for all that time.

**Cost.** Such a kill is noticed one handshake later for each other host, or after the timeout if one of those is silent. With two hosts, a firewall that also resets new calls cannot be told from a kill. Nor can a stream move during the goodbye.

**Test.** `test_a_link_that_is_reset_goes_by_a_relay` and `MovingStream.LosesNoByteWhenItsSocketIsReset`. `test_a_host_that_is_reset_by_all_is_lost_without_the_timeout` guards the quick notice of a kill.
