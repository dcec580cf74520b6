# A run's end did not wait for all that was under way

A run ends in steps: its duration, the applications' grace, and the drain. Each step judged by one host, one process or a bound from the run's start, and so cut off work that was still going.

Today [packets flow through the grace](../../docs/applications.md#starting-and-stopping) and a pipeline's output is kept. The hosts [detect together](../ending-a-run.md) that no packet is left.

## The drain gave up on a packet that waited in a cell

**Found by** an independent check run by a model (its `core` part).

**How it showed** All that was ahead of a real packet in a cell's queue was lost on its links, so nothing was released for 25 s. The packet was `host_lost`, though no host was.

**Cause** The longest hop left out cells, which hold a packet for up to 60 s.

**Fix** It adds that wait, the packet's turn at the cell's lowest rate, and one more wait for its link.

**Test** `LongestHop.AllowsForTheLongestWaitInACell`.

## Ctrl-C during a short stall marked a healthy application as failed

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** Ctrl-C came while one host stood still for 0.3 s. The server on another host was stopped first, its iperf3 client exited with 1, and the result said that it had failed, in 5 of 16 tries.

**Cause.** An exit was excused from the scenario's `duration` on, for just this race, but not from the time of an early stop.

**Fix.** As a host finishes, it excuses every exit from the earliest stop that it has heard of, even one that came after its own. The last record of an application replaces an earlier one of its failure.

**Test.** `tests/system/test_early_stop.py`, and `FirstHost.ExitsAreExcusedFromAnEarlierStopThatItHearsAfterItsOwn`.

**Cost.** A stop for falling 5 s behind excuses nothing, since it is dated long before any application heard of it.

## A FIFO's reader lost its grace to a writer in the background

**Found by** an independent check run by a model (its `edge-fixes` part).

**How it showed.** In `writer > f & reader f`, a reader that needed 1 s for its report was killed, however long the grace was.

**Cause.** Since [a FIFO's reader is spared](#a-substituted-reader-was-interrupted-while-its-writer-still-ran), it waits for its writer. The shell starts this writer with SIGINT ignored, so it lasted the whole grace, and left the reader 0.5 s.

**Fix.** After half the grace, a process that ignores SIGINT and feeds such a reader gets SIGTERM. In a chain that is only the first, so the others pass on what they hold. The reader then sees its input end.

**Failed tries.** Interrupting the reader instead was weighed. `sort f` would then lose its output again.

**Test.** `test_a_writer_in_the_background_leaves_its_reader_time_to_finish`.

**Cost.** Such a writer has only half the grace. In 0.3.0 its reader was interrupted at once.

## A host stopped reading its endpoints while others were in the grace

**Found by** an independent check run by a model (its `apps` part).

**How it showed** A client wrote 200 kB on SIGINT and exited. With its server on another host, a fraction arrived. The rest had no row, and the run was `valid`.

**Cause** A host closed its endpoints as soon as its own last process had gone. Their kernels still had data to send and pings to answer.

**Fix** A new state, `kListening`, is a barrier: a host closes its endpoints only when the applications of every host that it has not lost have ended.
The checker's probe has `--linger`, since it had always exited at SIGINT, and so had never sent in the grace.

**Test** The first two tests of `tests/system/test_ending.py`, and `FirstHost.ItsEndpointsStayOpenThroughThePeersGrace`.

**Cost** One more message between hosts as a run ends.

## A container that outlasts the grace is killed with no word

**Found by** an independent check run by a model (its `apps` part).

**How it showed.** Its output was cut short, and the summary did not say so.

**Cause.** A process is traced to its application by its UTS namespace, which a container changes and the kernel reuses.

**Fix.** Each launch also has its own limit on file locks, which Linux does not enforce, every child inherits, and containers leave alone. The namespace is used only for a process whose limit was reset, as `su` may do.

**Test.** `test_a_killed_process_is_traced_to_its_application` in `tests/system/test_endpoint_oddities.py`.

**Failed tries.** These were weighed, and not built. A container also changes the session, the environment and the other namespaces. A cgroup needs privilege. A reaper for each application would double the processes.

## After a live fade the drain gave up on a packet that was still being sent

**Found by** an independent check run by a model (its `core` and `stress` parts).

**How it showed** `skein event` faded an uplink to 1 kbit/s, and one packet took 53 s. It was `host_lost`, and its buffer leaked. With the fade in the scenario it was delivered.

**Cause** The longest hop was worked out once, from the scenario's own events.

**Fix** It is worked out as the drain begins, from those and the run's log of changes.

**Test** `LongestHop.AllowsForALiveChangeAsForTheScenariosOwnEvent`, and `FirstHost.TheDrainWaitsForAHopThatAChangeHasLengthened`.

## Twenty quiet seconds of grace ended the drain

**Found by** an independent check run by a model (its `apps` part).

**How it showed** An application was quiet for 35 s after SIGINT, and then sent 100 packets. They were `host_lost`, though no host was.

**Cause** A host with no applications began its wait for leaked packets while another was in its grace. When that ran out it counted as empty for good.

**Fix** No host drains until every host's applications have ended, and its stillness starts only once its last packet has entered. That includes a replay's packets, which
would otherwise have met the same limit now that it is [in run time](#on-a-slow-machine-an-offline-run-gave-up-its-last-packets).

**Test** `test_packets_sent_after_a_long_quiet_grace_are_delivered_and_replayed`, and `FirstHost.TheDrainWaitsForAReplaysLastPacket`.

## A host that was lost in the grace was never routed round

**Found by** an independent check run by a model (its `history` part).

**How it showed** A host with only satellites was killed one second into a grace of 10 s. Every packet whose route crossed it was `host_lost` to the end.

**Cause** The log of changes closed at `duration`, to losses as well as to requests.

**Fix** It now closes in two steps: to requests at the end or the stop, and to losses once every host's applications have ended.

**Test** `test_a_host_that_dies_in_the_grace_is_routed_round`, and `FirstHost.ALossInTheGraceIsRoutedRoundButARequestIsRefused`.

**Cost** A change's `known` may now be up to 5 min past 24 h, for the grace of the longest run.

## Thousands of applications make a run overrun its end

**Found by** an independent check run by a model (its `stress` part).

**How it showed.** With 8,001 of them a run of 1 s took over 20 s.

**Cause.** The launcher holds its lock while any job is due, so the request to stop cannot get in.

**Fix.** It takes the lock only to sleep, and looks for a stop before each launch. The rest are `never_started`.

**Test.** `test_a_run_ends_while_applications_are_still_being_started` in `tests/system/test_endpoint_oddities.py`.

## On a slow machine an offline run gave up its last packets

**Found by** an independent check run by a model (its `stress` part).

**How it showed** With an engine far slower than real time, packets on a hop of 10 s were `host_lost` and leaked, and the digest changed.

**Cause** The drain compared the wall clock with the longest hop, which is run time.

**Fix** Each host reports the span of run time in which it has released nothing. The drain gives up only when those spans overlap by the limit. An engine that makes no progress at all for 10 min fails by name.

**Test** `FirstHost.TheDrainWaitsForASlowEngine`, and the tests that follow it.

**Failed tries** The first plan kept one count of all hosts' releases, and read it against this host's engine. But an idle offline engine can cover the whole limit between two of a peer's reports.

## A pipeline lost its output if its writer was in a redirected command

**Found by** an independent check run by a model (its `apps` part).

**How it showed** `while true; do ping -c 2 server >/dev/null && echo up; done | grep up` left an empty file.

**Cause** A reader was spared SIGINT only if some process had its pipe as descriptor 1 or 2. During a redirected command, a shell keeps it as descriptor 10.

**Fix** The kernel is asked whether the reader's pipe has any writer. That also spares a child which was given a pipe that its parent never uses, and the parent may be waiting for it. So such a child gets SIGINT after half the grace.

**Test** `tests/system/test_standard_streams.py`.

**Failed tries** The first plan searched all descriptors of every process. A busy shell moves its pipe between two of them faster than they can be read, so the search could miss both.

## A substituted reader was interrupted while its writer still ran

**Found by** an independent check run by a model, which tried to break [the fix for pipelines](#a-pipeline-lost-its-output-if-its-writer-was-in-a-redirected-command).

**How it showed** In bash, `prog > >(grep x)` lost all its output if `prog` took over half the grace to end. So did `prog | tee >(grep x)`.

**Cause** Bash leaves the pipe open as descriptor 63 in the reader's parent. So the reader was taken for a child whose parent only waits for it, and got SIGINT at half the grace.

**Fix** A reader is no such child if some process has the pipe as standard output or error, or if the parent is itself a pipe's reader.

A FIFO's reader was interrupted with every other process, since only a nameless pipe on standard input counted. Now a process is also a reader if it has a FIFO open on any descriptor, or a pipe that its arguments name as `/dev/fd/N`.
A reader whose output can come back to it is not spared, or the usual two-way relay of `nc` would never be interrupted.

**Failed tries** `poll` tells whether a plain pipe has a writer, but the kernel hides a FIFO's end from one who opens it late. `tee(2)` tells, and takes nothing from the pipe.

**Test** `test_a_substituted_reader_outlasts_a_writer_that_needs_most_of_the_grace`. `tests/system/test_named_pipes.py` has the named pipes.
