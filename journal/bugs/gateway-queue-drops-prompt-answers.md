# A gateway's queue made prompt answers late

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** In real time, while packets for a server waited about a `lag` in a gateway's queue, every answer of a controller that answered at once was dropped as late.

**Cause.** The edge settled every epoch up to such a packet's arrival: see [the hang that this also caused](offline-controller-hangs-behind-gateway-queue.md). So the answer's epoch was always gone.

**Fix.** The packet waits until the workers have settled its epoch.

**Test.** `test_answers_hold_while_packets_for_a_server_wait_longer_than_the_lag`, in `test_wire_to_a_server.py`. Offline, an epoch that is asked for too soon is a hang, so it needs no clock.
