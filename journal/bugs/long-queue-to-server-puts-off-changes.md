# A queue on the way to a server put off unrelated changes

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** One ping through a gateway's queue of 3 s put a `skein event` on another endpoint off by 3 s.

**Cause.** The edge settled every epoch up to such a packet's arrival: see [the hang that this also caused](offline-controller-hangs-behind-gateway-queue.md). No change can be known in a settled epoch.

**Fix.** The packet waits until the workers have settled its epoch.

**Test.** `test_answers_hold_while_packets_for_a_server_wait_longer_than_the_lag`, in `test_wire_to_a_server.py`. Offline, an epoch that is asked for too soon is a hang, so it needs no clock.
