# A reset loses a host despite a relay

**Who found it.** A model, as [relays](../relays-for-a-broken-link.md) were built.

**How it showed.** A firewall reset the connections between two of three hosts. One of them was lost, though the third reached both.

**Cause.** A reset is one way in which a killed process is noticed, so it cut the peer at once.

**Fix.** A reset stream waits for a new socket, as one whose relay died does. The kernel keeps the bytes that it had acknowledged, so none is lost. The host probes the peer at once, and cuts it if it refuses. Otherwise the link is treated as any silent one. An orderly close still cuts the peer at once.

**Failed try.** The first fix also cut a peer whose port read as closed to every host, which relays reported. It noticed every kill at once. But a firewall that reset all of a host's links for a second still lost that host, and so did any such firewall between two hosts.

**Cost.** A host that is killed with unread bytes in all four sockets, as after a stall, is lost only once it has been silent for `host_timeout`. A stream that is reset while the hosts first connect, or say goodbye, still cuts its peer.

**Test.** `test_a_link_that_is_reset_goes_by_a_relay`, `test_resets_for_less_than_the_timeout_need_no_relay` and `MovingStream.LosesNoByteWhenItsSocketIsReset`.
