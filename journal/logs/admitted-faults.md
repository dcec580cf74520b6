# What the documents admitted about faults

A model, reading the project's documents, listed these. Unless a row names a test or a run, its verdict comes from reading the code.

| admitted | outcome |
|---|---|
| A reset, or one firewalled stream, loses a host | Fixed: [the reset](../bugs/reset-loses-a-host-despite-a-relay.md) and [the stream](../bugs/firewalled-stream-loses-a-host.md) |
| A host that is silent for 7 s in the set-up makes the client give up | [Fixed](../bugs/client-gives-up-in-a-stalled-set-up.md) |
| Exit status 2 for a host that dies in the rehearsal, or that a sweep waits for | [Fixed](../bugs/dead-named-host-reads-as-bad-input.md) |
| 87,000 packets for a stalled host block a host's endpoints | [Open](../bugs/backlog-for-a-stalled-host-blocks-endpoints.md) |
| A run fell 21 s behind, and was not stopped | [One cause is fixed](../bugs/run-far-behind-is-not-stopped.md). The other, the wait for a slow host's relief, is kept |
| An overloaded run in loose order had 39 `delivered` packets that its probe never got | Not reproduced. In two overloaded loose runs with a pause of 2.5 s, all 3,241 `delivered` datagrams reached their socket. That probe learns of drops at its full socket only from a later datagram, so it would miss any at the end. That is a guess |
| In loose order, a stall during an agreement holds every host | [No agreement can close that gap](../bugs/waiting-behind-others.md#in-loose-order-a-change-holds-every-host-while-one-is-stalled), short of putting every change off by `host_timeout` |
| A slow host holds the others up, and slow link state stops the run | No bug. Exact order must wait for a host's endpoints, whose processes cannot move. The run is `late`, and names the cause |
| Survivors may never catch up; a lag of 17 s | No bug. They catch up only as fast as their spare cores and their network allow. Those seven machines [had trips of up to 2 ms, and three were short of cores](../stalls-and-the-timeout.md#how-fast-it-catches-up). The run is `late` or `degraded` |
| A sudden slew leaves the clock's bound too small for 40 ms | A peer's slew cannot be known before a heartbeat brings it. To allow for the kernel's fastest, a tenth, every real packet between machines would be held up to 4 ms more, and no such run would be `valid`. It stays a limit |
| Packets are held "until the host wakes or is lost", and the others' standstill puts the report of a loss off | The old figures were those of a fixed timeout, and still hold by default. A host that stands still can report nothing |
| Stalls and waits do not count towards 5 s behind | Counting them would stop every run whose `host_timeout` is longer, at the first stall that it is meant to ride out |
| If a host dies before the start, the run does not start | No result is lost: `skein run` names the host and exits with 1, and a sweep tries again |
