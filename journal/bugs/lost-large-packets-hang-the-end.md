# A link that dropped only large packets hung the run's end

**Who found it.** A model, in an independent check with faults between hosts.

**How it showed.** Packets over 1,400 B from one host to another were dropped, as by a tunnel with no path MTU discovery. The run said `draining and saving` for 10 minutes, and then lost a healthy host.

**Cause.** Heartbeats and handshakes are small, so the direct way seemed open. The stuck stream moved to a new direct socket each second. So no relay was tried, and no socket lived long enough to be cut for passing nothing.

**Fix.** While a peer's heartbeats pass, each probe and renewal carries 9 kB both ways. Such a way then fails like any broken one: a relay takes over, or the pair is cut. A call to a silent peer is not padded, since that would only make its sign of life slower.

**Cost.** One more field in a greeting, in protocol 11.

**Test.** `test_a_link_that_drops_only_large_packets_goes_by_a_relay`.
