# A size, a count or a cost had no bound

Memory, threads, descriptors, time or an integer grew with something that a user or a caller controls. Nothing checked the limit, or caught the failure at it.

The rule is to bound each of them, and to refuse a scenario that does not fit before it starts. A host that still runs out leaves the run, says why, and takes the next.

## With very many antennas, several hosts lose packets

**Found by** a suspicion of an independent check run by a model, which then repeated.

**How it showed.** With 67,201 gateways of 250 antennas, the last gateway relayed every packet on one host. On two, 40% were `no_link`, and the run was `valid`.

**Cause.** A packet that crosses between hosts names its antenna in 24 bits, and the limits allowed 50 million antennas.

**Fix.** Over 16 million antennas in all are refused on several hosts, with the remedy. Such a scenario needs 18 GB on each host, so the packet was not made wider.

**Test.** `tests/system/test_many_antennas.py`.

## One request to the API aborted the host

**Found by** an independent check run by a model (its `stress` part).

**How it showed.** A chunked request with a trailer of 70 kB ended a long-lived host, and its run with it.

**Cause.** Boost.Beast's limits cover neither trailers nor a chunk's size line, and it throws at a field of 64 KiB. Nothing caught that. In 1.74 its limit on the header also misses one that comes a line at a time.

**Fix.** `HttpRequestReader` feeds Beast's parser from a buffer of the limit's size, and counts all that the parser takes. An error in a handler answers that request with 503. A request that has begun must be whole in 5 s, and an answered connection is closed after 5 s, so that forgotten connections do not use up an endpoint's 64.

**Test.** `ApiHttp.NoPartOfARequestPassesTheLimit` and `ApiHttp.ConnectionsThatAreLeftOpenGiveUpTheirPlaces`.

## An application at the user's process limit spoils the run

**Found by** an independent check run by a model (its `stress` part).

**How it showed.** The run ended with no record of its stop.

**Cause.** Applications and their host drew on one limit. The host needs a new thread to end the applications, and one for each call that it answers, and so does a client.

**Fix.** Before it makes the sandbox, the helper lowers its `ulimit -u`, so that applications leave a quarter of what is free, up to 512 threads. What is free is the lesser of the user's and the cgroup's room.
The kernel does not hold root to that limit, so the thread that ends the applications is also made before they start.

**Test.** `tests/system/test_process_limit.py`.

## When link state lags, one real packet doubles a host's memory

**Found by** an independent check run by a model (its `stress` part).

**How it showed.** One ping was enough.

**Cause.** An endpoint waited for the epoch of the present, so every epoch up to that one was built, while the workers stood still and kept them all. Any reader that follows the clock, such as the notices, could draw the builder on in the same way.

**Fix.** A packet waits in `EndpointLinks` until its epoch is built, and its thread goes on. The timeline builds routes only for the workers, and links at most 2 s further for readers that follow the clock. That is what `check` counts.

**Test.** `tests/unit/dataplane/engine/early_entry_test.cc` and `tests/unit/model/timeline/lag_test.cc`.

**Cost.** Once the workers are over about 3 s behind, notices are late too. Such a run is `late` already.

## Held outages that outlasted their slots made a run take minutes

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** Half a second of the `starlink` preset at dilation 300 took 16 s of processor time.

**Cause.** Each packet walked 1,200 slots ahead to find that its link never came back.

**Fix.** Each cursor [remembers runs of outages](../far-epochs.md#the-cost-of-those-60-s), and that run takes 0.27 s.

**Test.** `EpochCursor.FindsTheEndOfARunOfOutagesInAnyOrder`.

## A large GeoJSON file takes more memory than `check` says

**Found by** an independent check of 0.3.0, run by a model.

**How it showed.** The host's peak was several times the estimate.

**Cause.** The whole document is parsed into memory, and each entry is then kept as a map.

**Fix.** JSON is read twice, first for its outline and then an entry at a time. KML's placemarks are taken one at a time too. The values are packed, with each key kept once. `check` counts the scenario's files, and the parsed form of the largest XML file.

**Test.** `test_reading_a_long_list_of_places_is_foreseen` in `tests/system/test_memory_as_checked.py`.

## Applications could take a host's last descriptors, and it aborted

**Found by** an independent check run by a model (its `stress` part).

**How it showed.** Sixteen endpoints held 64 connections each to the API, under a limit of 1,024 open files. The next application's start aborted the host. With none to start, it left the run because it could not read its own memory use.

**Cause.** The API left the host no descriptors, the launcher's thread caught nothing, and a statistic threw.

**Fix.** Once three quarters of the host's descriptors are in use, an endpoint's connections past two wait. If the launcher fails all the same, the host leaves the run and says why. The peak of memory keeps its last reading.

**Test.** `test_shortages.py`: `test_applications_leave_their_host_descriptors_of_its_own` and `test_a_host_with_no_descriptor_for_an_application_leaves_the_run`.

## Under `ulimit -v`, a host aborted

**Found by** an independent check run by a model (its `stress` part).

**How it showed.** At middling limits, a long-lived host died of `std::bad_alloc` while it built link state.

**Cause.** The builder's thread and its pool caught nothing, and the test of whether link state fits did not see the limit.

**Fix.** The pool hands its caller what a task throws. The builder hands that to whoever waits for an epoch, and to the run's `ThreadFailures`, as do the threads that forward, record, launch and serve the API. The run is refused or left, with the cause. The test of fit counts `ulimit -v` and `-d`. An allocation that fails inside one of the packet path's `noexcept` functions would still end the process.

**Test.** `test_shortages.py::test_a_host_outlives_a_limit_on_memory`.

## A host that could not start a thread aborted

**Found by** an independent check run by a model (its `stress` part).

**How it showed.** Under some values of `ulimit -u`, a long-lived host died while it prepared a run.

**Cause.** Cleaning up after the first failure started more threads, from a destructor. A thread pool that failed halfway would also have waited for ever.

**Fix.** Cleaning up uses the caller's thread when it gets no other. `ThreadFailures` takes what any of a run's threads or destructors throws, and the run's own thread then refuses or leaves the run, with the cause in plain words.

**Test.** `test_shortages.py::test_a_host_outlives_any_limit_on_threads`, and `ThreadFailures.*`.

**Cost.** [Measured with the other fixes](../logs/cost-of-fixes.md), Halyard offline on one host is no slower, within the runs' spread.

## Places in JSON took time that grew as their square

**Found by** an independent check run by a model (its `model-fixes` part).

**How it showed.** 40,000 places that were keyed by name took 31 s to refuse. A stored file with `features` twice had the places of both lists, where it had had the last one's.

**Cause.** Both came with [the fix for GeoJSON's memory](#a-large-geojson-file-takes-more-memory-than-check-says). With a callback, the JSON library searches an object's parent each time that the object ends.

**Fix.** A SAX handler builds the document and drops a list's elements as they end. Format 4 refuses a list that is there twice, and earlier formats take the last.

**Test.** `ManyObjectsOutsideTheListTakeLittleTime` and `AListThatIsThereTwiceIsRefusedThoughEarlierFormatsTakeTheLast` in `tests/unit/model/scenario/place_file_test.cc`.

## The keepers of several hosts could fill a machine's memory

**Found by** an independent check run by a model (its `edge-fixes` part), as a suspicion. It was confirmed by reading, and no machine was run out of memory.

**How it showed.** Each host's keepers may take a quarter of the memory, so four stalled hosts on one small machine could take it all.

**Cause.** The limit was worked out once, for each host alone.

**Fix.** For each 16 MiB that it adds, a keeper looks at what the machine and its cgroup have left. It stops when that is under an eighth and under 512 MiB. Frames then stay in the ring, which counts those that it has no room for.

**Test.** The two `Memory` tests in `tests/unit/base/cgroup_test.cc` cover the reading of what is left. No test fills a machine.

## A long drain is slow, however few its packets

**Found by** the random scenarios of an independent check run by a model (its part on answers), with seed 127.

**How it showed.** A scenario of 1.5 s, at dilation 60 with epochs of 5 ms, left packets waiting for about a minute of run time. Offline it made 2,470 hops in 8.6 s on one host, and passed the check's limit of 60 s on five.
A smaller one made 377 hops in 7.5 s on one host, and in 13.1 s on five.

**Cause.** The drain lasts 480,000 windows, and three things made each dear. Every idle slab slept for 1 ms in each 10 ms, so as not to race ahead while the hosts agreed on the end.
Every thread of every host polled for work, though one could do it all. And frames went several times in each lookahead, as suits a run in real time.

**Wrong guesses.** A busy machine was blamed at first, but the limit was also passed on one that was nearly idle. Then the 12,000 epochs were, but link state was an eighth of the profile.

**Fix.** A host knows when its drain is in a lull (`Lull`). One thread then runs every slab while the others sleep, and it sends frames only when it must wait. One slab rests, and ever more rarely.
Seed 127's offline run takes 1.8 s on one host. On five that share three busy cores it takes 17 to 24 s. The answers are the same.

**A fault that it uncovered.** Offline, a thread's time goes back when it takes a slab that is behind. A task that always has work then always came first. Another thread used to take that slab, but now they slept, and the engine's tests hung. A thread's last window is now never later than its time.

**Failed try.** Sleeping for 10 or 40 µs between polls, in place of yielding, was slower.

**Not done.** The hosts still take each step together, 52,000 here. To leap over idle time they would need the next event of every wheel, cell, handoff and endpoint's queue, and a mistake there would change answers.

**Test.** `tests/unit/dataplane/engine/lull_test.cc` counts the rests and the frames. `tests/system/test_long_drain.py` compares five hosts with one.
They replace a test with a limit of 3 s, which rested on the machine's speed.

## Many `down`s cost more memory than anyone foresaw

**Found by** independent checks run by models.

### A lost host took the square of its satellites

**How it showed.** A host with 10,000 satellites was killed, and its peer's memory grew by 1.4 GB. With 20,000 it grew by 5.9 GB, the peer stood still for over 2 s and left the run too, and nothing was saved.

**Cause.** A loss is read as a change with one typed setting, `satellites=[...]`. The place of a typed setting, which error messages quote, is its whole text. Each satellite's event kept a copy of that place.

| option | |
|---|---|
| Build the loss's events without the reader | Mends one caller. `skein event satellites=[...]` and `--set events=[...]` have the same square, and the log's text must read back to the same events anyway |
| Share one string between events | Every holder of a place would need the shared type, and a message would still quote 300 kB |
| **Cut the place of a typed setting at 200 bytes** | One line in `origin_of`, for every caller |

Asking whether a node was typed also copied that text. It no longer does.

| the survivor's peak grows by | before | after |
|---|---|---|
| 10,000 satellites lost | 1.4 GB | 42 MB |
| 20,000 | 5.9 GB | 86 MB |

**Test.** `EachOfManySatellitesThatGoDownTakesLittleMemory` in `tests/unit/model/timeline/changes_test.cc`.

### `check` left out the slots that events start

**How it showed.** With one of 19,600 satellites going down every 0.2 s, `check` named 0.88 GB and the host took 4.0.

**Cause.** Each time at which links change starts a slot, with a route table of its own. Only regular slots were counted, for memory, for the builders' cores and for the processor time.

**Fix.** Memory counts the most such slots that lie within the timeline's lead. Cores count their mean rate over the run, so a short burst may still make link state late, which the verdict reports. `check` now names 4.38 GB.
The slot that a live change starts is not counted: the tables that were built ahead of it are given back first. Counting it would have refused the replay of any run with ten changes a second.

**Not tried.** A shorter lead for routes where slots are dense would save the memory itself, at the price of less slack for the builder.

**Test.** `ItsMemoryIsForeseenWithTheSlotsThatEventsStart` in `tests/unit/model/timeline/timeline_test.cc`.

## 64 hosts on four cores never settle

**Found by** an independent check run by a model (its `stress` part).

**How it showed.** They went on dialling each other for minutes.

**Cause.** Every host surveys all the others at once, and a slow dial is repeated every 200 ms with none cancelled.

**Fix.** A process with over eight dials at once makes them two at a time, and the wait for a turn is not part of a dial's time limit. In such a crowd, a call that has been taken is repeated only after 2 s.

**Failed tries.** Letting more dials go whenever some were overdue, for the sake of silent hosts, fed the overload: 1,500 handshakes were under way at once. On loopback an overdue dial now only gives up its own place. Repeating taken calls slowly in every cluster made three stalled calls pass for a dead host. Ed25519 keys made a handshake no cheaper.

**Test.** `test_many_hosts_come_up_on_four_cores`, with 40, and `HandshakeTurns.*`.

**Cost.** In a cluster of over eight hosts, asking all of them takes longer if some are silent: up to 1 s more between machines, and up to 1 s for each paused host on loopback.

## Rare bursts take gigabytes before the run starts

**Found by** an independent check run by a model (its `stress` part).

**How it showed.** A scenario that `check` put at 144 MB took gigabytes.

**Cause.** Room for births is sized for a flow's peak rate through a whole block, and nothing bounded that peak. The case's flows peaked at over 1e10 packets a second. Births are at least 1 ns apart, so such a flow also sent far less than its `rate`.

**Fix.** A flow of over one packet a nanosecond is refused, with the cause. `check` counts the room that faster flows take below that. A thread's list of senders is sized by flows, and no longer by births.

**Wrong guess.** Sizing the room by a burst's length gains nothing: `on` is at least 1 ms, and so is such a flow's block.

**Test.** `tests/system/test_memory_as_checked.py`.

## `run --hosts 64` does not start on four cores

**Found by** an independent check run by a model (its `stress` part).

**How it showed.** The hosts gave up after 15 s.

**Cause.** Thousands of TLS handshakes start at once, within a fixed time, while the client dials each host again and again.

**Fix.** There were four causes, each hidden by the one before.

| cause | fix |
|---|---|
| 8,064 handshakes at once, within 15 s | They [take turns](#64-hosts-on-four-cores-never-settle), and each connection that is made moves the deadline on |
| Heartbeats that were late for want of a core drew probes, and each probe is a handshake | A peer on this kernel's loopback is probed only once TCP has had to repeat a heartbeat |
| Idle streams looked at 63 sockets every 1 or 10 ms, which took half of the four cores | They tick at most once in a millisecond for each host, and frames tick fast only from the start |
| Thousands of idle sockets sent keepalives together, and some were dropped. With `TCP_USER_TIMEOUT` set, Linux breaks a connection at the first that is unanswered | Streams with that limit send no keepalives. Heartbeats watch their peer |

The last could also lose a host on any network that drops one packet while a stream has been idle for 10 s, as during a long preparation.

**Wrong guess.** That the hosts lost before the start had been starved of a core. No heartbeat thread waited over 0.7 s; the kernel's `TCPAbortOnTimeout` showed the cause.

**Test.** `Mesh.NoStreamHasBothALimitOnStallsAndKeepalives` and `HandshakeTurns.*`. The whole case takes over a minute of four full cores, so it is not in the test suite, and the second and third fixes have no test of their own.

**Cost.** With 64 hosts a loss is reported up to 54 ms later.

## A slot that ends after 39 hours hangs the run

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A host spun for ever, nine hours into an offline run.

**Cause.** A slot's length is bounded, but not its end, which then overflows the links' finer clock.

**Fix.** No slot ends after 30 hours of run time. The case had stopped hanging when a bucket's stages were reworked for another bug, but that was luck: the slot's end still overflowed.

**Test.** `tests/unit/model/topology/slot_end_test.cc`, which also has a slot of 24 hours that starts in the 23rd.

## A slow cell is refused as needing 505 GB

**Found by** an independent check run by a model (its `study` part).

**How it showed.** A legal scenario was refused.

**Cause.** Link state is kept for as long as every member's largest packet would take, with no cap at the 60 s for which a packet may wait.

**Fix.** It went when [cells came to hold their packets](../cells.md). A cell now times nothing ahead, so no link state is kept for it.

**Test.** `test_a_slow_cell_needs_little_memory` in `tests/system/test_memory_as_checked.py`.

## Callers with no certificate shut out clients at other addresses

**Found by** an independent check run by a model (its `review` part).

**How it showed.** A stream of TLS hellos from one address held far more than 256 of a host's threads, and `status` from another address had no answer.

**Cause.** Each caller had a thread at once, and kept it until its handshake's arithmetic was done, even after it had been displaced. Accepting fell behind, and the kernel's queue filled.

**Fix.** A caller gets a thread only once it has shown a certificate. Until then the listener's own thread serves it, with one step of a handshake for each address in turn, and accepts between the turns. A displaced caller is closed at once.

**Test.** `EchoHost.CallersThatOnlySayHelloHoldNoThread`.

**Cost.** A host does its side of handshakes one at a time.

## A run that began inside a trace's last gap hung its host

**Found by** an independent check run by a model (its `core` part).

**How it showed.** With a trace that ends with no rate, and a `trace_offset` past the start of that gap, the first packet made a host spin for ever.
Ctrl-C did not end it.

**Cause.** A gap of over 30 s loses its packets, and a shorter one holds them. The last gap ends at the greatest time that there is, and the offset
put its start before 0, so its length overflowed and came out negative. It then counted as short, and the link searched for its end.

**Fix.** The start plus 30 s is compared with the end. No other code subtracts from the end of a trace's step without bounding it first.

**Test.** `test_a_run_that_begins_in_a_traces_last_gap_loses_its_packets` in `tests/system/test_tracks_and_gaps.py`.

## Connections to the live view left a run unsaved

**Found by** an independent check run by a model (its `review` part).

**How it showed.** Another user held 1,100 slow connections to `--view`. The client had no descriptor left to save the run. If a host also stalled, the client took it for dead and killed it.

**Cause.** cpp-httplib accepts without limit. And the client looked for its hosts by listing a folder, and read a failure as an empty folder.

**Fix.** The view is now one thread on Boost.Asio and Beast, which the API already used, and cpp-httplib is gone. It holds 128 connections, and the oldest makes room for a new one. Each has 5 s to ask and 60 s to read. The client asks the kernel whether its children live, which takes no descriptor.

**Test.** `test_view_callers.py::test_slow_callers_leave_the_run_its_descriptors`.

## One request to the live view took memory without bound

**Found by** an independent check run by a model (its `review` part).

**How it showed.** A request with 300 MB of headers grew `skein run --view` by as much.

**Cause.** Debian 12's cpp-httplib limits neither the number of headers nor a line that has not ended.

**Fix.** The view reads requests with the API's `HttpRequestReader`. A header may have 32 KiB, which leaves room for a browser's cookies for `localhost`, and a body is never kept.

**Test.** `test_view_callers.py::test_a_request_is_bounded_in_bytes_and_in_time`.
