# One firewalled stream lost a host

**Who found it.** A model, as [relays](../relays-for-a-broken-link.md) were built.

**How it showed.** A firewall dropped one of a pair's four connections, and let the heartbeats pass. After 10 s a host was lost. If the stream was that of frames, the run was stopped as behind.

**Cause.** Only overdue heartbeats made the streams move to new sockets. The watch on the other streams could do nothing but cut.

**Fix.** A stream whose retransmissions go unanswered for 0.5 s is stuck. Only one end moves the streams, and only the other may have bytes to send, so heartbeats carry that news. If the move has failed for 1 s, passing heartbeats no longer prove the direct way, and a relay is tried.

**Cost.** One more byte in a heartbeat, in protocol 11.

**Test.** `test_one_firewalled_stream_loses_no_host`. `test_a_run_ends_though_the_connection_for_records_passes_nothing` now bars new calls too, or its stream would be mended before its limit was tested.
