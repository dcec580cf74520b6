# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry
describes the code as it was when the decision was made, and a later one may overturn it. [docs/](../docs) describes skein as it is now.

## The model

| entry | about |
|---|---|
| [Planes and links in a real catalogue](finding-planes.md) | How planes and links are found in an element file, and what becomes of satellites that are in none |
| [The same orbits on every host, cheaply](portable-orbits.md) | Polynomials in place of libm, so that every host computes the same bits |
| [How 420,000 terminals choose a satellite](choosing-satellites.md) | The search by which terminals pick a satellite at each slot |
| [One route table, with no legs](flat-routes.md) | Why a route is one table entry, with no legs through gateways |
| [Programs on satellites](programs-in-orbit.md) | A server on a satellite, what its short link costs, and one name for a fleet |
| [Points of presence](points-of-presence.md) | Why a PoP is a route column and not a node, and the policy `ground` |
| [Routes: one flat table, filled by vector sweeps](route-tables.md) | How that table is filled |
| [A user's own routes](users-routes.md) | One-way weights in the sweeps, forks beside the table, black holes, and Hypatia's state |
| [How long a route table is kept](routes-held.md) | When a table is built and freed |
| [A controller in the loop](a-controller.md) | How links are measured, why an answer has a fixed time, and how answers are agreed and stored |
| [Balancing by load](balancing-by-load.md) | Why the balancer goes by what is sent and not by links' loads |
| [Epochs far ahead](far-epochs.md) | Why epochs far ahead are built sparsely, beside the timeline |
| [Time is as written, or is refused](time-as-written.md) | Outages that end within an epoch, and an epoch that is chosen to fit |
| [A queue whose rate changes](changing-rates.md) | A token bucket that stays one number when its rate changes |
| [Queues under traces and live changes](queues-under-traces-and-changes.md) | Queue sizes, traced delays, and a fade that is ended live |
| [One rate through handovers](one-rate-through-handovers.md) | Why an old and a new link never add up to more than a terminal's rate |
| [Queues at a change of link](queues-at-a-change-of-link.md) | Why a downlink's state is handed off, and an antenna's queue routed again |
| [A cut in the middle of a queue](cuts-in-a-queue.md) | A queue that holds packets for a satellite that goes down, and a backlog that differed by hosts |
| [A link that pauses](pausing-a-link.md) | Held outages, traces, areas, and the fit of the `starlink` preset |
| [Obstructions](obstructions.md) | A blockage as a pure function of the orbit, and how dishes save their maps |
| [Shares, ramps and rain](rain.md) | One form for every change of rate, the fit to WetLinks, a moving member of a cell, and the wall clock |
| [A far sky](a-far-sky.md) | `skein sky` builds only the slots that can matter |
| [A link that varies](a-link-that-varies.md) | Rates and delays for each slot, bursts of loss, and their fit |
| [Cells](cells.md) | A queue for each member, who keeps them through handovers, and why guessing each packet's time failed |
| [One's own links](own-links.md) | Tables of pairs, a setup time that needs no state, and loss drawn from the time of arrival |
| [Terminals assigned by capacity](terminals-by-capacity.md) | Antennas that turn to the load, and a greedy pass that must agree with itself |
| [Managed queues where the bottleneck is](managed-queues.md) | One control law for endpoints, cells and routers, and how a router holds packets |
| [Changing a group whose queues are long](long-queues.md) | Why only packets with a long wait are held, and the three rules for terminals' queues did not become one |
| [When an endpoint's queue decides](last-hop-queues.md) | Tail drop, head drop and FQ-CoDel on an endpoint's link |
| [Where synthetic packets come from](births.md) | Who draws synthetic packets, and when |
| [Background users that back off](users-that-back-off.md) | TCP in 128 bytes at fixed keepers, beside Linux's own; a cost that missed its aim |
| [Drawing births at a cost that follows packets, not flows](thin-flows.md) | One draw for each packet of an on/off flow |
| [Work that every host repeats](other-hosts-flows.md) | Passing over other hosts' packets a burst at a time, and why routes stay on every host |
| [Handing uplinks on](handing-uplinks-on.md) | One host books each uplink, one message for queues, and small gains of which two were taken back |
| [Where eight hosts' time goes](where-eight-hosts-time-goes.md) | Every core-second of four and eight hosts, what each change gained, and the ratios that were missed |
| [A packed crossing](a-packed-crossing.md) | Workers unpack frames themselves; cache misses, not passes, set the cost |
| [A cut by traffic](a-cut-by-traffic.md) | METIS makes fewer crossings, and loses by its lookahead |
| [Slabs in a dense sky](dense-skies.md) | Two ways to wait less, which hardly gained |
| [What one of many hosts holds](a-hosts-share.md) | Its own rows of the routes and its own links, and why it still follows every flow |
| [A birth, from its draw to the timing wheel](cheaper-births.md) | One cache line for a flow, births as copies of a pattern, and what is left |
| [Smaller rules that differ from the first specification](small-rules.md) | Judgements that were not measured |

## Users' files

| entry | about |
|---|---|
| [One reader, which writes down what it read](resolved-scenario.md) | How a scenario is read once, stored and sent to every host |
| [Reading users' files without changing stored scenarios](reading-users-files.md) | Files from spreadsheets and other emulators, and format 2 |
| [Reading files as they are meant](reading-files-as-meant.md) | Units in headings, a track's speed limits, and format 3 |
| [Logs as they were recorded](logs-as-they-were-recorded.md) | Empty columns, holes, stray fixes, files of one drive, and format 4 |
| [Knowing which files are skein's](replacing-files.md) | What `--out` may replace |
| [Keeping a saved result's values](saved-values.md) | What had changed between releases, and why the stored summary wins |

## The engine

| entry | about |
|---|---|
| [What moves at each hop, and in what order](packet-handles.md) | The 16-byte handle, and the order of packets in a window |
| [The hop without branches, and what a window waits for](plain-hops.md) | The inner loop, and what a window waits for |
| [Hops in vectors, and three designs that lost](vector-hops.md) | Four packets at a time, and why one host gained only an eighth |
| [Balancing workers, and the size of a window](balancing-workers.md) | Slabs cut again at each slot, and the 125 µs window |
| [When one worker stalls](stalled-workers.md) | Whether workers wait for one that has stalled |
| [What a bucket does with a packet that comes late](stragglers.md) | Five rules for a packet that comes after its window |
| [A scheduler of one rule, with slabs that drift](one-rule.md) | All threads alike, and the designs that lost |
| [Parcels in place of rings](parcels.md) | How packets pass between slabs |
| [A slot's start](starting-a-slot.md) | Why lateness gathered at the start of each slot |
| [Building the slots of a large sky, and starting it](slots-of-a-large-sky.md) | Draws in vectors, a lead that follows a slot's measured time, and set-up on all cores |
| [The gap between the offline rate and real time](real-time-gap.md) | What applications and slots' starts cost, a thread for tasks, and small machines |
| [A leaner hop, and what is left against the roofline](a-leaner-hop.md) | Each change to the hop loop, the sort and filing, with its own gain, and the losers |
| [A cheaper hop with small slabs, and a slot's first window](cheaper-hops.md) | Every option for a cheaper hop, with its numbers |
| [Terminals' links in batches, and a packet's end](terminals-links.md) | Jitter, loss, geometry and delivery in vectors, and why held outages were late |
| [No new hop engine](no-new-hop-engine.md) | Four designs that lost, and what is left in work that is done once a packet |

## Endpoints and applications

| entry | about |
|---|---|
| [One rule for congestion control](congestion-control.md) | Why an algorithm is the namespace's default, or is refused |
| [Keeping the output of a program that does not wait](output-that-does-not-block.md) | Node.js and pipes, and `skein exec`'s own streams |
| [Starting applications on time](starting-applications.md) | Shells that wait at a gate, and the limit on open files |
| [Starting and ending thousands of endpoints](many-endpoints.md) | What grew with the square, open files, and an overlap that gained nothing |
| [Where applications run, and as whom](endpoint-sandbox.md) | Namespaces without root, and cleaning up after SIGKILL |
| [Endpoints share nothing by accident](endpoints-share-nothing.md) | Shared memory, identity, and a next hop that answers |
| [Each run of a sweep has its own scratch files](scratch-files-of-a-sweep.md) | Overlays without root |
| [An endpoint's eth0, as applications may change it](endpoint-interface.md) | Offloads, MTU changes, and an interface that is taken down |
| [How the edge waits for a packet's instant](waking-for-a-release.md) | Sleeping or polling before a release |
| [When an edge thread stalls, or is busy](covering-for-the-edge.md) | The edge's work as tasks that any thread may take |
| [Threads and interrupts for real packets](threads-for-real-packets.md) | The plan starved the edge. Why Mainsail at 0.1 does not fit 16 slow cores |
| [A core for the builder](a-core-for-the-builder.md) | Applications starved it, and the hypervisor got the blame |
| [Toward a million real packets a second](a-million-real-packets.md) | Reading until the ring is empty, ticks, netlink, and a crew that grows with the load |
| [Sending to a fast flow](sending-to-a-fast-flow.md) | Joined TCP segments and steering |
| [Joined segments and steering: counting what they hid](counting-what-the-edge-hid.md) | How the result accounts for both |
| [When a packet is released, and why acknowledgements were late](when-a-packet-is-released.md) | Dating a release by the kernel's stamp |
| [How traceroute gets 12,000 names without slowing every look-up](naming-routers.md) | Routers' names in `/etc/hosts` |
| [Telling applications of handovers](notices.md) | Handover notices over HTTP |
| [Several links](several-links.md) | Why a link is an endpoint, how a ground link keeps exact order, two dishes, and MPTCP |
| [Devices, and attaching real ones](devices.md) | A LAN and its NAT, a cable through `skein exec`, and notices for a server |
| [What a warned video call should do](warning-a-video-call.md) | What the video call example does with a notice |

## Between hosts

| entry | about |
|---|---|
| [No consensus](no-consensus.md) | Why hosts first agreed on nothing after the start |
| [Changing a run while it goes](changing-a-run.md) | The log of changes, what it does to queued packets, and flooding in place of Raft |
| [A change costs what it touches](cost-of-a-change.md) | Shared and mended route tables, recalled choices, and a calendar in layers |
| [A change gives the answer of a planned event](changes-as-events.md) | Why an endpoint's queue holds its packets, and other queues put a change off |
| [Which host gets which planes and endpoints](placing-hosts.md) | Whole planes for each host |
| [Balancing hosts through a whole run](balancing-hosts.md) | One cut from slots all through the run, and what cutting again in each slot would add |
| [Placing by shell](placing-by-shell.md) | Annealing from whole shells, with a price on cuts |
| [Faults on separate machines](faults-on-separate-machines.md) | A kill, a cut and a slowed machine |
| [Taking over a lost host's satellites](taking-over.md) | Moves from any epoch, a takeover in one decision, and skipping births to catch up |
| [Moving planes during a run](moving-planes.md) | How queues follow planes, and when planes move |
| [Cutting a shell across its planes](cutting-across-planes.md) | Rows and spirals, the cut that runs fastest, the dips that stay, and what a halo would gain |
| [Keeping memory between runs](keeping-memory.md) | A host's large arrays wait for its next run, since freeing them can stall a guest's network |
| [Exact order everywhere, and one loose rule](exact-order.md) | Watermarks in place of patience, the overdraft and early booking |
| [One scheduler, and why it sleeps between machines](one-scheduler.md) | Workers, the edge and the network on the same threads |
| [Frames, and what stops eight machines](frames.md) | One stream a pair, payloads that stay at home, and the figures beside 0.1.0's |
| [Frames by need, side by side](frames-by-need.md) | When frames go, lanes, resting, and the runs on eight machines |
| [A frame's trip, and the software's share of it](a-frames-trip.md) | Each stage's time, one step between frames, and why the network's tail sets the pace |
| [Gateways that trail their satellites](lookahead-through-gateways.md) | More lookahead from gateways and the edge |
| [Whether hosts wait for each other](waiting-between-hosts.md) | Exact order against keeping time |
| [Choosing the order, and the hosts, by a lockstep test](lockstep-test.md) | Which order a run uses, and which hosts it leaves out |
| [A slow machine](a-slow-machine.md) | How a host that holds the others up is found, left out or relieved |
| [What made runs on separate machines late](stalls-between-machines.md) | Stalled connections, and detours round them |
| [TCP or UDP for synthetic packets, and what a batch costs](tcp-or-udp.md) | The transport for packets between hosts |
| [Four connections a pair, and cuts that concern one pair](four-streams.md) | Separate connections for heartbeats, messages and packets |
| [Stalls, and the timeout as a setting](stalls-and-the-timeout.md) | When a host that wakes may go on, and what counts as falling behind |
| [Relays for a broken link](relays-for-a-broken-link.md) | Streams move to sockets that a third host passes on |
| [Waiting once for a silent host](waiting-once-for-a-silent-host.md) | Lookouts, and sweeps that repeat a degraded run |
| [A stream that stopped until traffic ended](a-stream-that-stopped.md) | A TCP window that stayed shut after a pause |
| [The run clock, and how long to hold a packet](run-clock.md) | One clock for all hosts, by which no packet is early |
| [An outage of under 2 s must lose no host](short-outages.md) | Probes beside heartbeats |
| [Saying during a run which side is down](which-side-is-down.md) | What `status` says during a partition |
| [Knowing that the network has drained](ending-a-run.md) | Detecting that no packet is left anywhere |
| [A run's life as logic without I/O](run-life.md) | Membership and a run's states as classes that the simulator can drive |

## Results and the store

| entry | about |
|---|---|
| [What a stored object is](store-objects.md) | The format of a stored object |
| [A host that may have missed an `rm` says so](old-disk-and-rm.md) | Why it cannot refuse the run, and when it knows that it may have missed the removal |
| [A lost host's last packets](last-packets-of-a-lost-host.md) | Why they may have no row, and why that has no fix |
| [A long drain](a-drain-takes-its-time.md) | Why a stop does not cut the drain short |
| [Two lost packets are not a dead host](dialling-a-store.md) | Why a host is dialled several times at once |
| [A result is a list of parts, fixed when someone asks](revisions.md) | Results that never change, though lost hosts come back |
| [Who may write a run's result](one-result.md) | One first revision for each run |
| [Keeping what applications wrote](keeping-output.md) | Applications' output through crashes and full disks |
| [One source for a folder of output](one-source-for-a-folder.md) | Disk or mirror after a power cut, which mirror, and dropping replaced versions |
| [What the kernel does not promise](trusting-the-kernel.md) | Assumptions about the kernel that did not hold |
| [Records in lanes and columns](records-in-lanes.md) | Keeping a million real packets' records a second with no core of their own |
| [Long runs are quick to use](long-runs.md) | Parts read in place, an index of packets, and replays on many threads |
| [Merging parts in flat memory](merging-parts.md) | How hosts' parts become the result's tables |
| [What counts as late](what-counts-as-late.md) | The rules behind the verdict |
| [Replaying a run](replay.md) | Judging a run by replaying its real packets offline |
| [What loose order may call valid](loose-order.md) | Why a loose run once replayed itself, and how fast a backlog enters |
| [The verdict `usable`, and blame](usable-and-blame.md) | Why the proof went, and how lateness is traced to its cause |
| [What blame may name](what-blame-may-name.md) | One rule for the cause of lateness, and waits for link state |
| [A packet whose TTL runs out is lost](loss-is-loss.md) | Why no probe is guessed at, and how ECN and DSCP are recorded |
| [The report is drawn from the result's own small tables](report-from-tables.md) | What `report.html` is made from |
| [Watching the buckets on real paths](watching-buckets.md) | Measuring them without touching the plain loop |
| [Pages that a reader can trust, and what a study needs](pages-and-studies.md) | Throughput, marks, distributions, variables and intervals |

## Tools

| entry | about |
|---|---|
| [Predicting a run without running it](cost-model.md) | The fluid model behind `check`, and how it was fitted |
| [`check` times the engine](timing-the-engine.md) | Why the weights of that model gave way to a short run |
| [What `check` and `path` cost, and the memory that `check` missed](cost-of-a-preview.md) | The time and memory that `check` and `path` take |
| [Watching a run without disturbing it](live-view.md) | The live view's feed and drawing |
| [Resuming a sweep](resuming-a-sweep.md) | Which of a sweep's earlier rows still count |
| [A sweep on a cluster](a-sweep-on-a-cluster.md) | One run on each host, and resuming after an upgrade |
| [What a failure costs a sweep](sweep-retries.md) | Retries, hosts that come back, and runs that were cut short |
| [A sweep is told, and does not guess](a-sweep-is-told.md) | Which files it watches, and which numbers get a mean |
| [Studies that finish](studies-that-finish.md) | A tolerance that changes no verdict, and a record of every attempt |
| [Arms, checks and a run's end](arms-and-checks.md) | Studies that are no grid, and scenarios as tests |
| [A thin Python client](python-client.md) | Why the package calls the command, and what that costs |
| [What a sweep compares](comparing-arms.md) | Throughput's denominator, applications' numbers and their units |

## Testing and measuring

| entry | about |
|---|---|
| [Checking the promises from outside](checking-from-outside.md) | Probes and a checker that do not trust the result |
| [Checking the promises on separate machines](promise-checks.md) | Three checks on separate machines under faults, and what each found |
| [Catching a leaked or twice-freed packet](packet-audit.md) | How the sanitizer builds catch a packet that is leaked or freed twice |
| [Tests that can catch the mistakes of work on speed](tests-for-speed-work.md) | Dense windows, full frames and pinned digests, and the planted faults that they caught |
| [Simulating the store](simulating-the-store.md) | The store under seeded faults |
| [Testing on machines that are not ours](stock-machines.md) | Other compilers, older kernels and no root |
| [A cost for each stage of a hop](stages-of-a-hop.md) | Counting instructions where timings are too noisy, and each stage's budget |
| [What 200 busy cells cost](cost-of-busy-cells.md) | Four costs that were not the cells' own work, and what is left |
| [What the bug fixes cost in speed and availability](cost-of-fixes.md) | Old and new commits in turns, up to 0.4.0 against 0.3.0 |
| [Every host is silent on crowded cores](hosts-silent-on-crowded-cores.md) | Handshakes for callers that had gone, and a test that allowed a fixed time |
| [What skein is measured against](baselines.md) | The simulator and the kernel emulator that skein is compared with |
| [One host's figures, run by run](figures-of-one-host.md) | Every run behind the figures for one host, of release 0.3.0 and since. Twice its load was missed |
| [Is it the network that stops eight machines?](what-limits-eight-machines.md) | A floor with no skein, that sends the same bytes |
| [Do sixteen machines carry more than eight?](sixteen-machines.md) | Not these guests, whose stalls add up |
| [Faults on separate machines](faults-on-separate-machines.md) | A kill, a cut and a slowed guest of eight, and what the eight carry |
| [Every run behind the figures for several hosts](runs-between-machines.md) | Every run behind the figures for several hosts, with its stolen time |
| [Release 0.4.2 against 0.4.1](figures-of-0.4.2.md) | Sharding on one machine, true link rates, real time, and a whole Mainsail |
| [Release 0.4.1 against 0.4.0](figures-of-0.4.1.md) | Sharding on one machine, and a small loss in real time |
| [The figures of release 0.1.0](figures-of-0.1.0.md) | Honest load under the first verdict |
| [The first working version](first-working.md) | The figures of the first version |
| [Why the demo is often late on two cores](demo-on-two-cores.md) | The demo's verdict on a small machine |
| [Tests that need no clock](tests-without-a-clock.md) | A table of real packets for an offline run, and the tests that moved to it |

## The code

| entry | about |
|---|---|
| [Folders by subject, and the field's words](layout.md) | The folders of `src/`, and the words that the code uses |
| [One translation unit a folder, for lint and the sanitizers](one-unit-a-folder.md) | Unity builds for lint and the sanitizers |
| [A build in minutes, and a CI of a quarter of an hour](quick-builds-and-ci.md) | Unity builds for all, leased cores, and caches |

## Bugs that are open

Each page says who found the bug, how it showed, its cause, its fix and its test.

- [Output can still be dropped past the notifier](bug-output-dropped-past-the-notifier.md)
- [Without root, a sweep's run cannot change another user's temporary file](bug-sweep-cannot-change-others-temporary-file.md)
- [The lockstep test can keep a slow host, and choose loose order](bug-lockstep-test-keeps-a-slow-host.md)
- [A group's live fade puts off the change that lifts it](bug-fade-puts-off-its-lifting.md)
- [Programs can tell that skein has a seccomp notifier](bug-programs-can-tell-the-notifier.md)

## Bugs that are fixed

- [An altitude of `36.000` ft was read as 36 ft](bug-altitude-thousands-point.md)
- [With very many antennas, several hosts lose packets](bug-antenna-number-overflows.md)
- [One request to the API aborted the host](bug-api-trailer-kills-host.md)
- [An application at the user's process limit spoils the run](bug-app-at-process-limit-spoils-run.md)
- [`links.csv` differed with the number of hosts](bug-backlog-differs-by-hosts.md)
- [A backup from during a run replaced its saved result](bug-backup-during-run-replaces-result.md)
- [A merged backup left damaged objects in place](bug-backup-skips-unnoticed-damage.md)
- [A bare `baroaltitude` beside `geoaltitude (ft)` was read as metres](bug-bare-altitude-beside-feet.md)
- [When link state lags, one real packet doubles a host's memory](bug-behind-run-outgrows-memory.md)
- [`bench/run` ended in a traceback on a scenario with busy cells](bug-bench-fails-on-busy-cells.md)
- [Blame named the machine for skein's own work](bug-blame-names-the-machine.md)
- [An empty column hid a filled one](bug-blank-column-hides-filled.md)
- [A broken link gave a cell two keepers](bug-broken-link-splits-cell.md)
- [`buckets.csv` left out the endpoints' own links](bug-buckets-omit-endpoint-links.md)
- [A bucket with a burst carried many times its traced rate](bug-burst-passes-traced-rate.md)
- [A large burst under a fine trace made a run fall behind](bug-burst-under-trace-falls-behind.md)
- [A catalogue's links decay under dilation](bug-catalogue-links-decay.md)
- [The drain gave up on a packet that waited in a cell](bug-cell-backlog-ends-the-drain.md)
- [`links.csv` gave a bursty trace's whole rate, though a cell cuts it](bug-cell-cuts-bursty-trace.md)
- [A held outage overflowed a cell's uplink](bug-cell-drops-held-uplink.md)
- [A cell's row in `buckets.csv` had more drops than packets](bug-cell-drops-more-than-came.md)
- [A cell judged a traced member by its whole run's mean](bug-cell-goes-by-a-traces-mean.md)
- [A cell kept a sent packet through a trace's next gap](bug-cell-holds-sent-packet-through-gap.md)
- [A full cell fell silent for 52 ms after an outage of 1 ms](bug-cell-idles-after-outage.md)
- [A cell's queue kept the rate of an earlier slot](bug-cell-queue-keeps-old-rate.md)
- [A cell's queue was in no table](bug-cell-queue-not-recorded.md)
- [A cell worked on while all its members had no link](bug-cell-sends-through-held-outage.md)
- [A cell sent through its members' outage](bug-cell-sends-through-outage.md)
- [A fair cell wasted the share of a member whose link had faded](bug-cell-share-wasted-on-slow-member.md)
- [A cell stretched a link that had grown short](bug-cell-stretches-short-links.md)
- [`/sys/fs/cgroup` is empty on an endpoint](bug-cgroup-folder-is-empty.md)
- [In loose order, a change holds every host while one is stalled](bug-change-waits-for-a-stalled-host.md)
- [`check` missed the backlog of a cell's uplink](bug-check-misses-cell-backlog.md)
- [`check` misses a later phase that overloads a link](bug-check-misses-the-heavier-phase.md)
- [`check` did not time the engine, though its cores were free](bug-check-not-timed-on-free-cores.md)
- [`check` passed an `--out` that `run` refuses](bug-check-passes-unwritable-out.md)
- [`check` refuses some of `run`'s options](bug-check-refuses-runs-options.md)
- [A socket that chose its algorithm found no route beyond the main table](bug-chooser-skips-later-rules.md)
- [A client at one end of a broken link had the other end down](bug-client-on-a-host-blames-wrong-end.md)
- [After a long cut the client shows nothing, and ignores Ctrl-C](bug-client-stops-watching-and-ignores-ctrl-c.md)
- [`cluster down` in a run exited 0 with the run unsaved](bug-cluster-down-does-not-save.md)
- [`cluster down` exited 0 though it had stopped nothing](bug-cluster-down-exits-0-with-hosts-running.md)
- [`cluster down` ended a run that it had not seen, and exited 0](bug-cluster-down-kills-unseen-run.md)
- [`cluster down` said nothing of a run that had ended with no result](bug-cluster-down-silent-on-unsaved-run.md)
- [`cluster up` started empty twins of hosts that systemd had run](bug-cluster-up-starts-empty-twins.md)
- [CoDel went on dropping after its queue had been emptied](bug-codel-remembers-emptied-queue.md)
- [A confirmed event was missing from the result, with no word](bug-confirmed-event-missing.md)
- [A choice of congestion control can fail with `EINTR`](bug-congestion-choice-fails-with-eintr.md)
- [A socket that chose its congestion control kept an old default route](bug-congestion-choice-keeps-old-route.md)
- [Before Linux 5.19, a program's choice of congestion control was still overridden](bug-congestion-choice-overridden-on-older-kernels.md)
- [A program that chose reno ran cubic](bug-congestion-choice-overridden.md)
- [A copy of a sweep's runs forgot which files they had](bug-copied-sweep-runs-lose-their-notes.md)
- [A column of country codes was read as hemispheres](bug-country-code-flips-latitude.md)
- [A sweep that was killed refused its own log](bug-crashed-sweep-refuses-its-log.md)
- [Ctrl-C misses a host that is cut off at that moment](bug-ctrl-c-misses-a-cut-off-host.md)
- [Damaged copies passed `cluster up`](bug-damaged-copies-pass-cluster-up.md)
- [A route with a dead hop ran the machine's congestion control](bug-dead-hop-changes-tcp.md)
- [A dead host's application output had one copy](bug-dead-hosts-app-output-is-lost.md)
- [A dead host's large output was never stored](bug-dead-hosts-large-output-is-never-stored.md)
- [A satellite that decays in mid-run may get no warning](bug-decay-warning-only-at-the-end.md)
- [A later start flies a satellite that has decayed](bug-decayed-satellite-flies-again.md)
- [Output with more levels than descriptors could not be replaced](bug-deep-output-cannot-be-replaced.md)
- [A degraded run's replay was no longer compared to the nanosecond](bug-degraded-replay-is-lenient.md)
- [A write to /dev/stderr erased what had been printed](bug-dev-stderr-erases-output.md)
- [A track and a trace that were "kept in step" parted under dilation](bug-dilation-parts-track-and-trace.md)
- [`doctor` printed nothing if it could not keep its figures](bug-doctor-prints-nothing-without-a-home.md)
- [The documents disagree with each other](bug-documents-disagree.md)
- [`done` came while the link was out](bug-done-while-link-is-out.md)
- [`cluster down` stopped another version's hosts before their run was saved](bug-down-cuts-old-hosts-save.md)
- [A run that never began made every `cluster down` exit 5](bug-down-fails-for-run-that-never-began.md)
- [A planned `down` freed room in an endpoint's queue before it began](bug-down-frees-room-early.md)
- [A planned `down` freed room in a synthetic terminal's queue before it began](bug-down-frees-synthetic-room-early.md)
- [A host that is full and cut off loses printed output, and the result does not say so](bug-full-and-cut-host-output-short-without-a-word.md)
- [`--hosts 010` was read as 8](bug-leading-zero-is-octal.md)
- [A live change of rate left the old backlog in `buckets.csv`](bug-live-fade-leaves-old-backlog.md)
- [Notices that were due after the end made a run late](bug-notices-after-end-count.md)
- [After a power cut, a file that had just been replaced can come back](bug-replaced-file-comes-back-after-power-cut.md)
- [Packets in a satellite's own queue were dated lost after its `down`](bug-satellite-queue-loss-dated-after-down.md)
- [A slab with no links could hand over a packet after its window](bug-held-packet-behind-watermark.md)
- [`links.csv` left out what `burst` adds to a traced link in a cell](bug-cell-rate-leaves-out-burst.md)
- [`explain` left out the wait at the node that lost a packet](bug-explain-omits-last-wait.md)
- [A host that was down gave the time of another's loss](bug-down-host-dates-anothers-loss.md)
- [A run that was about to be refused kept hosts from stopping](bug-down-is-barred-by-refused-run.md)
- [`cluster down` said nothing of a run whose hosts had all crashed](bug-down-passes-over-crashed-run.md)
- [`cluster down` passed over a run that had no result](bug-down-passes-run-with-no-result.md)
- [`cluster down` said nothing of a run that had one copy](bug-down-passes-run-with-one-copy.md)
- [`cluster down` waited for minutes while runs were being refused](bug-down-waits-for-refused-runs.md)
- [A host that was taken out of the cluster file was still awaited](bug-dropped-host-still-awaited.md)
- [Many `down`s cost more memory than anyone foresaw](bug-many-downs-cost-too-much.md)
- [A slow link's default queue held less than a packet](bug-slow-link-has-no-queue.md)
- [Nine leads on faults, the store and ssh](leads-on-faults-and-the-store.md)
- [Three ordinary set-ups that failed](bug-three-ordinary-set-ups.md)
- [A program that dropped root could not write its output](bug-dropped-root-cannot-write-output.md)
- [Ctrl-C during a short stall marked a healthy application as failed](bug-early-stop-fails-healthy-app.md)
- [Packets were early while a time daemon slewed a clock](bug-early-while-a-daemon-slews.md)
- [An edit that sent hosts to each other's machines started them empty](bug-edited-file-starts-empty-twins.md)
- [Hosts that started once on empty folders turned valid results into degraded ones](bug-empty-start-replaces-results.md)
- [An ended live page has figures of another time than it says](bug-ended-page-has-wrong-moment.md)
- [Held outages that outlasted their slots made a run take minutes](bug-endless-held-outage-is-slow.md)
- [Every user could read an application's `env` in `ps`](bug-env-on-command-line.md)
- [An event with two nodes was confirmed, and changed one](bug-event-drops-repeated-key.md)
- [A slip in an event's node was blamed on its key](bug-event-typo-blames-the-key.md)
- [An event waited behind mirrored records, and the run was stopped](bug-event-waits-behind-mirror.md)
- [`exact` was true though a lost host had changed fates](bug-exact-is-true-after-a-loss.md)
- [An early `skein exec` ran before run time 0](bug-exec-before-time-zero.md)
- [`nohup skein exec` lost its command at logout](bug-exec-dies-under-nohup.md)
- [A command outlived `skein exec` when it had unread input](bug-exec-guest-outlives-client.md)
- [`exec` outlasted its command, and ignored signals](bug-exec-hangs-on-background-child.md)
- [`skein exec` ignored its caller's environment](bug-exec-ignores-callers-environment.md)
- [At a terminal, `exec` ignored a redirected standard error](bug-exec-ignores-stderr-redirect.md)
- [`skein exec` in the background could not be ended](bug-exec-in-background-cannot-be-ended.md)
- [`skein exec --run A` ran inside run B](bug-exec-lands-in-another-run.md)
- [`exec` lost a finished command's output when the run ended](bug-exec-output-cut-at-end.md)
- [`explain` said that a queue was full when CoDel dropped the packet](bug-explain-calls-codel-drop-full.md)
- [`explain` showed a wait in a queue as a link's delay](bug-explain-calls-queueing-delay.md)
- [`links.csv` and `explain` ignore a cell's rate](bug-explain-ignores-cell-rate.md)
- [`explain` listed old requests in place of a window's handovers](bug-explain-lists-ended-steering.md)
- [`explain` did not name the event that had lost a packet](bug-explain-misses-the-event.md)
- [A stop on the side that was down ended the whole run later](bug-failed-stop-ends-the-run-later.md)
- [A packet's cost grew with its cell's members](bug-fair-cell-cost-grows-with-members.md)
- [A fair cell gave a member with small packets a fifth of its share](bug-fair-cell-drops-small-packets-within-share.md)
- [A fair cell kept packets for three times its `queue`, and gave a wrong backlog](bug-fair-cell-misjudges-its-wait.md)
- [A fair cell delivered bursts at two to three times its rate](bug-fair-cell-passes-its-rate.md)
- [Among many members, a fair cell refused small packets that were within their share](bug-fair-cell-refuses-small-packets-within-share.md)
- [An event on another continent multiplied false alarms](bug-false-alarms-from-unrelated-events.md)
- [A far `down` changes which packets an antenna sends](bug-far-down-changes-antenna-turns.md)
- [`fetch` took a run that was being removed for a damaged one](bug-fetch-calls-removed-run-damaged.md)
- [`fetch` during a restore gives a result without applications' files](bug-fetch-during-restore-invents-result.md)
- [`fetch last` could give the run before the last](bug-fetch-last-gives-earlier-run.md)
- [A FIFO's reader lost its grace to a writer in the background](bug-fifo-reader-loses-its-grace.md)
- [Unanswered pings at a log's start were no outage](bug-first-unanswered-pings-no-outage.md)
- [Tests read a figure before it was downloaded](bug-flaky-export-race.md)
- [The first move was not from the host that the test had slowed](bug-flaky-first-move.md)
- [The end of one large run stalled the applications of the next](bug-flaky-four-hundred-endpoints.md)
- [A click on the globe missed its endpoint](bug-flaky-globe-click.md)
- [Two tests looked at the wrong instant](bug-flaky-looks-too-soon.md)
- [mtr sent nothing for 7 s](bug-flaky-mtr-silent.md)
- [A test of the report left out a packet's lag](bug-flaky-report-lag.md)
- [The live page moved under the pointer when the verdict changed](bug-flaky-table-moves.md)
- [The video call sent a frame from within an outage that it knew of](bug-flaky-video-call.md)
- [The test of a wait's cause failed on a busy machine](bug-flaky-wait-cause.md)
- [A flight with a gap of 90 minutes was refused](bug-flight-gap-refused.md)
- [A flood lost records, and its packets were shown as `host_lost`](bug-flood-loses-records.md)
- [An endpoint's `fq_codel` did nothing behind a busy cell](bug-fq-codel-idle-behind-cell.md)
- [One frozen disk blocked events, stops and the save](bug-frozen-disk-hangs-the-run.md)
- [A full disk confirmed an event, and the result lacked it](bug-full-disk-confirms-event.md)
- [Output on a full disk cost a healthy host its mirrors](bug-full-disk-output-drops-mirrors.md)
- [A full disk refused a run slowly, and with the wrong status](bug-full-disk-refuses-with-exit-1.md)
- [A control message was dropped, and the run hung](bug-full-outbox-drops-round-and-wedges-run.md)
- [Output with a gap in its middle was said only to lack its end](bug-gap-in-output-is-called-a-missing-end.md)
- [A handover's notice ignored a change that removed the gap after it](bug-gap-notice-ignores-change-in-outage.md)
- [A gap's notice ignores an event that ends the gap](bug-gap-notice-ignores-event.md)
- [A gateway did not count the packets that came down to it](bug-gateway-ranking-misses-uploads.md)
- [A track in feet under OpenSky's headings flies at 38 km](bug-geoaltitude-in-feet.md)
- [A large GeoJSON file takes more memory than `check` says](bug-geojson-memory-past-the-estimate.md)
- [One point with no time had a recorded GPX track refused](bug-gpx-point-without-time.md)
- [A host stopped reading its endpoints while others were in the grace](bug-grace-cut-short-on-other-host.md)
- [`hops.csv` named epochs that `epochs.csv` lacked](bug-hops-name-unlisted-epochs.md)
- [Applications could take a host's last descriptors, and it aborted](bug-host-aborts-out-of-files.md)
- [Under `ulimit -v`, a host aborted](bug-host-aborts-out-of-memory.md)
- [A host that could not start a thread aborted](bug-host-aborts-out-of-threads.md)
- [A host's key could give every command](bug-host-key-acts-as-client.md)
- [A result has a host `up` whose satellites were down](bug-host-up-with-satellites-down.md)
- [An idle cell is blamed for its member's own drops](bug-idle-cell-blamed-for-own-drops.md)
- [One endpoint's `tc` queue made others lose packets](bug-ingress-shaper-starves-others.md)
- [One `handover_to` inside another ended the outer one for good](bug-inner-handover-ends-the-outer.md)
- [An unfinished sweep exits with 1](bug-interrupted-sweep-exits-1.md)
- [Places in JSON took time that grew as their square](bug-json-places-quadratic.md)
- [The keepers of several hosts could fill a machine's memory](bug-keepers-fill-the-memory.md)
- [A container that outlasts the grace is killed with no word](bug-killed-container-not-reported.md)
- [A ring's keeper could block the ring by its death](bug-killed-keeper-blocks-its-ring.md)
- [A KML track's modes were ignored](bug-kml-modes-ignored.md)
- [A weight in a KML namespace was dropped](bug-kml-namespaced-weight-dropped.md)
- [`last` follows a host whose clock is ahead](bug-last-follows-a-hosts-clock.md)
- [`last` followed the client's clock](bug-last-follows-the-clients-clock.md)
- [A last row that was cut short was read as whole](bug-last-row-cut-short.md)
- [A sound event near the end was called bad input](bug-late-event-called-bad-input.md)
- [A view that opened late counted a pair's losses without its deliveries](bug-late-view-counts-only-losses.md)
- [A view that opened after a host's loss showed total loss before it](bug-late-view-invents-history.md)
- [A warning that was sent late counted as on time](bug-late-warning-counts-as-on-time.md)
- [A `down` still to come emptied the queue at an earlier handover](bug-later-down-empties-queue-at-handover.md)
- [A later revision was called saved, though its output was on one disk](bug-latest-revision-claims-copies-it-lacks.md)
- [An antenna lost its queue to a satellite that it had left](bug-left-satellite-down-cuts-antenna-queue.md)
- [A light synthetic uplink forgot its queue at each handover](bug-light-uplink-forgets-queue.md)
- [A link's drops were dated before the fade that caused them](bug-link-drop-dated-before-its-fade.md)
- [`/link` gave 200 Mbit/s inside a cell of 20](bug-link-ignores-cell.md)
- [A backup that was moved into a host's store again mended nothing](bug-linked-backup-mends-only-once.md)
- [245 packets crossed a link after a live `down`](bug-live-down-still-delivers.md)
- [After a live fade the drain gave up on a packet that was still being sent](bug-live-fade-ends-drain-early.md)
- [Ending a fade live let 80 packets be overtaken in a FIFO queue](bug-live-fade-overtaken.md)
- [The lockstep test ignored the short lookahead of cells](bug-lockstep-test-ignores-cells.md)
- [A client that was cut off with one host fixed that host's account as the result](bug-lone-host-fixes-the-result.md)
- [A long drain is slow, however few its packets](bug-long-drain-is-slow.md)
- [A long file whose header was rewritten lost most of its mirror](bug-long-file-with-header-is-not-mirrored.md)
- [Twenty quiet seconds of grace ended the drain](bug-long-grace-ends-the-drain.md)
- [One very long path kept all of a host's output from the result](bug-long-output-path-is-not-saved.md)
- [Output with a very long path made a sweep fail a valid run](bug-long-path-fails-sweep.md)
- [After a power cut, the start of a larger checkpoint replaced the whole old one](bug-longer-mirror-fragment-replaces-synced-file.md)
- [Some spellings of loopback listened on every interface](bug-loopback-address-listens-everywhere.md)
- [In loose order, a paused host froze another's endpoints](bug-loose-pause-freezes-healthy-endpoints.md)
- [A host that was lost in the grace was never routed round](bug-loss-in-grace-not-routed-round.md)
- [Packets for a lost host's member of a cell were put down to the cell](bug-lost-cell-member-drops-as-queue-full.md)
- [A traced gap vanished from an exported Mahimahi trace](bug-mahimahi-loses-trace-gaps.md)
- [An exported trace sent through a span that loses everything](bug-mahimahi-sends-through-lost-spans.md)
- [The manual gave a wrong default format, and wrong releases for two columns](bug-manual-has-stale-versions.md)
- [Thousands of applications make a run overrun its end](bug-many-apps-overrun-the-end.md)
- [64 hosts on four cores never settle](bug-many-hosts-never-settle.md)
- [A member's backlog left out the packet that was being sent](bug-member-backlog-reads-low.md)
- [`links.csv` lacked epochs for members whose cell's host was lost](bug-members-links-lost-with-cell.md)
- [Merging a backup deleted runs](bug-merged-backup-deletes-runs.md)
- [The manual's command put a cut backup over a sound store](bug-merging-a-cut-backup-destroys-run.md)
- [`/metrics` counted jitter as queueing](bug-metrics-call-jitter-queueing.md)
- [A disk from mid-run and two empty ones gave a run another result](bug-mid-run-disk-gives-rival-result.md)
- [After a power cut, the start of a new checkpoint replaced the whole old one](bug-mirror-fragment-replaces-synced-checkpoint.md)
- [A mirrored file had a content that the file never had](bug-mirrored-file-is-a-mixture.md)
- [Mirrored output makes the run late](bug-mirrored-output-makes-the-run-late.md)
- [Each live change logged withheld warnings again](bug-missed-notices-logged-again.md)
- [More releases were late than there were releases](bug-more-late-than-total.md)
- [Hosts whose folder had moved said that there were no runs](bug-moved-folder-reads-as-no-runs.md)
- [A host that had moved was called at its old address](bug-moved-host-called-at-old-address.md)
- [A backup that was put into a store whole was listed as a damaged run](bug-nested-store-is-a-phantom-run.md)
- [Over ssh, a new cluster file started every host on an empty folder](bug-new-cluster-file-hides-results.md)
- [The model changed, and the version did not](bug-new-model-keeps-old-version.md)
- [A run that queued behind a partitioned one gave it the down side's result](bug-next-run-makes-down-side-the-result.md)
- [A dead client's run had no result while any host was away](bug-no-result-with-one-host-away.md)
- [One odd cell hid two columns of hemispheres](bug-odd-cell-hides-hemispheres.md)
- [On a slow machine an offline run gave up its last packets](bug-offline-drain-gives-up.md)
- [`cluster down` with an old file killed the new cluster's hosts](bug-old-cluster-file-kills-new-hosts.md)
- [A disk from mid-run served other applications' files](bug-old-disk-serves-other-app-files.md)
- [A result of 0.2.0 lost values when 0.3.0 fetched it](bug-old-result-changes-on-fetch.md)
- [A result of 0.2.0 was fetched with other hosts down](bug-old-result-swaps-down-hosts.md)
- [A link passed its rate when its old satellite went down](bug-old-satellite-down-doubles-link.md)
- [An upgrade redid every run that had had a live change](bug-old-sweep-with-changes-redone.md)
- [A sweep of 0.2.0 with `format = 2` is done again whole](bug-old-sweep-with-format-2-redone.md)
- [One error ended an idle host](bug-one-error-ends-an-idle-host.md)
- [One application's output filled every disk](bug-one-full-disk-fills-every-disk.md)
- [One host's backup gave other results than were saved](bug-one-hosts-backup-gives-other-result.md)
- [One pause before a run chose loose order](bug-one-pause-in-lockstep-test-picks-loose.md)
- [One read error lost a run](bug-one-read-error-loses-run.md)
- [A cut of one second saved only two copies](bug-one-second-unreachable-saves-two-copies.md)
- [One state file starved all other mirrored output](bug-one-state-file-starves-mirrored-output.md)
- [One run by root hid all of a user's runs](bug-one-unreadable-run-hides-all.md)
- [`cluster up` as another ssh user started empty twins](bug-other-ssh-user-starts-empty-twins.md)
- [Another user could stall a fetch](bug-other-user-locks-out-folder.md)
- [Output could follow a gap in its mirror](bug-output-follows-a-gap-in-its-mirror.md)
- [With `overlap`, a packet waited behind packets that were lost](bug-overlap-keeps-a-cut-queue.md)
- [Time in an endpoint's own ingress queue counted as lateness](bug-own-ingress-queue-reads-as-late.md)
- [A program that tuned its route got the machine's congestion control](bug-own-route-changes-tcp.md)
- [TCP outside the main routing table runs the machine's congestion control](bug-own-table-changes-tcp.md)
- [A synthetic packet went round its satellite's bucket for ever](bug-packet-chases-terminal-for-ever.md)
- [The page hid that an endpoint had no satellite](bug-page-hides-down-endpoint.md)
- [The page showed a suspended run as live](bug-page-live-while-suspended.md)
- [The page said that nothing arrived while packets did](bug-page-says-nothing-arrived.md)
- [Small untruths on the pages](bug-page-small-untruths.md)
- [Checks that ran side by side refused each other's `--out`](bug-parallel-checks-refuse-out.md)
- [`paths.csv` had a moving endpoint where it started](bug-path-places-track-at-its-start.md)
- [`paths.csv` missed a run's last second](bug-paths-miss-the-last-second.md)
- [A pause of 1.99 s loses a host](bug-pause-under-2s-loses-host.md)
- [A pause during the save has the healthy host down](bug-pause-while-saving-blames-the-other-host.md)
- [A result lacked a confirmed event, and did not warn of it](bug-paused-survivor-hides-missing-event.md)
- [A host leaked memory after one broken link](bug-payloads-leak-after-a-broken-link.md)
- [Hosts stood still for good at a slot's start](bug-a-payload-waits-for-its-own-packet.md)
- [An event's `delay` did nothing if the peer had a traced delay](bug-peer-delay-hidden-by-trace.md)
- [A pipeline lost its output if its writer was in a redirected command](bug-pipeline-output-lost.md)
- [Lists in plain degrees were refused for their headings](bug-plain-place-headings-refused.md)
- [`at=+40s` held from 40 s](bug-plus-time-is-absolute.md)
- [A placeholder at 0, 0 became a PoP](bug-pop-at-zero-zero.md)
- [A PoP with no gateway near it gave a long delay with no word](bug-pop-far-from-gateways-silent.md)
- [Servers at one PoP were reached through a gateway that was down](bug-pop-hops-cross-a-down-gateway.md)
- [A second fibre made a PoP's route longer](bug-pop-route-not-shortest.md)
- [Path MTU discovery failed between servers at one PoP](bug-pop-servers-get-no-too-big.md)
- [A power cut emptied the folder that `--out` wrote](bug-power-cut-empties-out-folder.md)
- [After a power cut, output was short without a word](bug-power-cut-output-short-without-a-word.md)
- [The `starlink` preset's uplink is too fast](bug-preset-uplink-too-fast.md)
- [On a busy network, printed lines waited behind a large file's output](bug-printed-lines-stuck-behind-big-block.md)
- [The systemd unit's private folder barred every other cluster](bug-private-unit-folder-bars-every-host.md)
- [A packet in a router's queue was lost before its link went down](bug-queue-loss-dated-before-its-cause.md)
- [Rare bursts take gigabytes before the run starts](bug-rare-bursts-take-all-memory.md)
- [Hand-made frames are mishandled](bug-raw-frames-mishandled.md)
- [Some traces and tracks were refused for the wrong cause](bug-refusal-misses-cause.md)
- [A refused run became `last`](bug-refused-run-becomes-last.md)
- [Behind a firewall that rejects, a run read as ended](bug-rejecting-firewall-reads-as-no-run.md)
- [A removed run was listed as `running`](bug-removed-run-listed-as-running.md)
- [A file that was renamed lost its mirror](bug-renamed-output-loses-its-mirror.md)
- [A backup that was taken twice restored only the first one's runs](bug-repeated-backup-restores-only-the-first.md)
- [`replay` copied a private table into its result](bug-replay-copies-private-file.md)
- [A replay's `paths.csv` is sparse, and differs each time](bug-replay-paths-by-wall-clock.md)
- [A gateway named with a space at its end could not be replayed](bug-replay-refuses-name-with-edge-space.md)
- [A command with three single quotes cannot be replayed](bug-replay-refuses-triple-quotes.md)
- [`report` wrote through a link in a colleague's result](bug-report-follows-link.md)
- [The report ignores a changed address](bug-report-ignores-changed-address.md)
- [`report ID` left out every loss burst](bug-report-of-id-omits-losses.md)
- [A result could crash `report`, and send escapes to the terminal](bug-report-trusts-its-folder.md)
- [Restarting a finished majority gave the run to the host that it had taken down](bug-restart-gives-run-to-outvoted-host.md)
- [A restored object was still called damaged](bug-restored-copy-still-called-damaged.md)
- [A result was fixed while a host was still storing its output](bug-result-fixed-before-app-files-return.md)
- [After a partition the down side's result was saved](bug-result-from-the-down-side.md)
- [A large scenario gives a result that cannot be replayed](bug-result-scenario-over-limit.md)
- [A host that woke during the save made `run` say `not saved`](bug-returning-host-fails-the-save.md)
- [A member that came back moved its whole cell to another satellite](bug-returning-member-moves-sticky-cell.md)
- [A file that was rewritten was never mirrored again](bug-rewritten-file-is-never-mirrored.md)
- [`rm last` removed the run before a saved one](bug-rm-last-removes-earlier-run.md)
- [`rm last` passes over a later run of an older release](bug-rm-last-skips-older-releases-run.md)
- [`rm last` removes the run before one whose only host was replaced](bug-rm-last-skips-run-of-lost-host.md)
- [Removing a write-protected run locked the store](bug-rm-of-read-only-run-locks-the-store.md)
- [One command by root kept a store's owner from removing runs](bug-root-takes-shared-folders.md)
- [A busy log that was rotated lost its mirror](bug-rotated-busy-log-loses-its-mirror.md)
- [After a power cut, a rotated log was in no file of the result](bug-rotated-synced-log-vanishes-after-power-cut.md)
- [Any change of route made TCP over IPv6 forget its path's MTU](bug-route-change-forgets-ipv6-mtu.md)
- [`run` names a line of the resolved scenario](bug-run-blames-resolved-line.md)
- [A host's repair waited 2 s for each object](bug-run-waits-for-repair.md)
- [`skein runs` during a restore lost a sound run](bug-runs-during-restore-loses-run.md)
- [`skein runs` fixed a result while a part was damaged](bug-runs-fixes-result-without-damaged-part.md)
- [`skein runs` fixed a result while its output waited for room](bug-runs-fixes-result-without-unsaved-files.md)
- [`skein runs` left out a run that only a partition's smaller side had](bug-runs-omits-smaller-sides-run.md)
- [`skein runs` called saved runs `not saved`](bug-runs-trusts-a-cut-off-host.md)
- [A satellite's lost packets still took their turns](bug-satellite-keeps-queue-through-down.md)
- [A deserted run that read `saved` could not be restored to a cluster](bug-saved-deserted-run-does-not-restore.md)
- [A saved result lacked applications' output, and said nothing](bug-saved-result-lacks-output-without-a-word.md)
- [A second cluster over ssh took the first one's data folders](bug-second-cluster-takes-firsts-data.md)
- [`--set` could make `--vary` do nothing](bug-set-beats-vary.md)
- [`--set shells.1` changed the shell named 2](bug-set-by-number-name-changes-another.md)
- [`--set` of a table removed the preset's other keys](bug-set-table-wipes-preset.md)
- [`--set` of one variable deleted another](bug-set-variable-deletes-another.md)
- [A frozen disk that all hosts shared put every host down](bug-shared-frozen-disk-downs-every-host.md)
- [Records were lost when all of a cluster's disks filled](bug-shared-full-disk-loses-records.md)
- [A machine that shared the home folder deleted a live run's output](bug-shared-home-deletes-live-output.md)
- [A new cluster file with shifted ports left stores behind](bug-shifted-ports-leave-stores-behind.md)
- [A short pause dropped real packets](bug-short-pause-drops-packets.md)
- [One host's short pause made another lose records](bug-short-pause-loses-a-healthy-hosts-records.md)
- [A host was out of reach if the first address of its name was silent](bug-silent-first-address-hides-host.md)
- [Hosts that get no core leave the client with no result](bug-silent-hosts-leave-no-result.md)
- [Four kinds of file were misread with no word](bug-silent-misreads.md)
- [`run --hosts 64` does not start on four cores](bug-sixty-four-hosts-do-not-start.md)
- [A slot that ends after 39 hours hangs the run](bug-slot-past-39-hours-hangs.md)
- [A slow cell is refused as needing 505 GB](bug-slow-cell-refused.md)
- [A slow disk was taken for a frozen one](bug-slow-disk-is-taken-for-frozen.md)
- [A silent name server turned a short cut into a lost host](bug-slow-dns-loses-host.md)
- [A slow member's backlog makes others lose packets in an idle cell](bug-slow-member-fills-a-fifo-cell.md)
- [A substituted reader was interrupted while its writer still ran](bug-slow-writer-outlives-its-reader.md)
- [Small packets lose their share of a cell](bug-small-packets-lose-their-cell-share.md)
- [With `spread`, an unused satellite's `down` changed a terminal's choice](bug-spread-redraws-for-unused-satellite.md)
- [A stale mirror of applications' output outvotes a sound disk](bug-stale-mirror-outvotes-sound-disk.md)
- [After a power cut, a half-patched mirror replaced a synced database](bug-stale-mirror-replaces-synced-file.md)
- [Stations in degrees, minutes and hemisphere were read as whole degrees east](bug-station-list-loses-hemisphere.md)
- [`status` changes sides as a partitioned run ends](bug-status-changes-sides.md)
- [`status` and the view counted a down host's packets after the run was saved](bug-status-counts-down-host-after-stop.md)
- [On an endpoint, `skein status` denied the run that it was in](bug-status-denies-run-from-endpoint.md)
- [An endpoint went back to a satellite that it had been steered away from](bug-steering-returns-to-old-request.md)
- [Root could be refused a file in `$SKEIN_OUT`](bug-sticky-output-folder-refuses-root.md)
- [With `on_host_loss = "stop"`, a result lacked a confirmed event](bug-stop-on-loss-drops-confirmed-event.md)
- [The summary has a stop that only a cut-off host heard](bug-stop-on-the-down-side-stops-nothing.md)
- [An interrupted second try brought a spoiled run back](bug-stopped-redo-revives-spoiled-run.md)
- [A run that was stopped had no last sample of its routes](bug-stopped-run-has-no-last-paths.md)
- [A sweep stopped watching a file that was made after Ctrl-C](bug-stopped-sweep-stops-watching-file.md)
- [Callers with no certificate shut out clients at other addresses](bug-strangers-pass-their-limit.md)
- [A stray folder in `runs/` ended every host](bug-stray-folder-kills-host.md)
- [An application's own interface made its host write out of bounds](bug-stray-hub-interface-crashes-host.md)
- [One stuck connection held a run's end for 10 minutes](bug-stuck-connection-holds-the-end.md)
- [A record writer that was stuck lost records](bug-stuck-writer-loses-records.md)
- [Machines that traded addresses started empty under a new cluster file](bug-swapped-addresses-start-empty.md)
- [A sweep averaged a number that was cut short](bug-sweep-averages-cut-off-row.md)
- [A sweep averaged a total in JSON, or one with no label](bug-sweep-averages-json-and-unlabelled-totals.md)
- [A sweep averaged a row of totals whose label was not in its first cell](bug-sweep-averages-labelled-totals.md)
- [A sweep averaged rows such as `mean` and `std`](bug-sweep-averages-summary-rows.md)
- [A sweep checks only its first seed against the sky](bug-sweep-checks-first-seed-only.md)
- [A new install in the middle of a sweep failed its later runs](bug-sweep-fails-when-program-is-replaced.md)
- [Resuming a colleague's sweep destroyed a file that it linked to](bug-sweep-follows-link.md)
- [One host that was away for 10 s cost a sweep its runs](bug-sweep-gives-up-on-one-absent-host.md)
- [A sweep showed neither killed applications nor runs' warnings](bug-sweep-hides-killed-and-warnings.md)
- [A sweep kept a run that a pause had cut short](bug-sweep-keeps-paused-run.md)
- [A sweep kept a run that its host's shutdown had cut short](bug-sweep-keeps-run-cut-by-sigterm.md)
- [A sweep kept the run during which a program was edited](bug-sweep-keeps-run-of-edited-program.md)
- [A sweep knew failures and totals only by English words](bug-sweep-knows-only-english.md)
- [A sweep's mean skipped failures that named nothing](bug-sweep-mean-skips-bare-timeouts.md)
- [A sweep's mean left out JSON rows that reported a failure](bug-sweep-mean-skips-failed-json-rows.md)
- [A sweep's mean skipped failures that had a number or a colon](bug-sweep-mean-skips-numbered-timeouts.md)
- [A sweep passed over lines such as `rtt timed out`](bug-sweep-mean-skips-timeouts.md)
- [A sweep averaged percentiles, flagged totals and logged failures](bug-sweep-mean-takes-percentile-rows.md)
- [A sweep still mixed two programs' runs](bug-sweep-misses-changed-program.md)
- [A sweep missed nine ways of changing a settings file](bug-sweep-misses-changed-settings-file.md)
- [A sweep missed a changed file whose name was computed](bug-sweep-misses-computed-name.md)
- [A sweep missed a changed file that was named behind braces](bug-sweep-misses-file-behind-braces.md)
- [A sweep missed a changed file that a loop's second line named](bug-sweep-misses-file-in-continued-loop.md)
- [A sweep missed a changed file whose name was part of a word](bug-sweep-misses-file-named-by-endpoint.md)
- [A sweep missed a changed file that a command named through `$SKEIN_SEED`](bug-sweep-misses-file-named-by-seed.md)
- [A sweep missed a change to a program that a variable names](bug-sweep-misses-program-named-by-variable.md)
- [A file that was saved unchanged passed for a sweep's output](bug-sweep-mixes-after-idle-save.md)
- [A sweep stopped watching a program that was rebuilt](bug-sweep-mixes-after-rebuild.md)
- [A long loop hid the files that later loops named](bug-sweep-range-loop-hides-files.md)
- [A sweep read `1,200` as 1.2, and lost columns to a comma](bug-sweep-reads-thousands-as-decimals.md)
- [A sweep refused a program that its own command makes](bug-sweep-refuses-its-own-output.md)
- [A sweep refused a mend that was made while it ran](bug-sweep-refuses-mend-while-running.md)
- [A heading such as `50%` made a sweep leave out a table](bug-sweep-refuses-percent-headings.md)
- [After a script was edited, one arm mixed two programs' runs](bug-sweep-reuses-stale-runs.md)
- [Two runs of a sweep could get one id, and one was filed with the other's result](bug-sweep-runs-share-an-id.md)
- [A sweep left values and files out of its means with no word](bug-sweep-skips-without-a-word.md)
- [A sweep took a log for a program](bug-sweep-takes-log-for-program.md)
- [A sweep took a measure's name for a report of a failure](bug-sweep-takes-measure-for-failure.md)
- [A sweep took samples for totals](bug-sweep-takes-samples-for-totals.md)
- [`900 ms` and `4.2 s` were two measures](bug-sweep-unit-splits-measure.md)
- [`sweep-values.csv` left out runs that sent nothing](bug-sweep-values-omit-zeros.md)
- [A sweep took titles, data and totals for what they were not](bug-sweep-wrong-row-as-header.md)
- [`synthetic.offered` is too low after a broken link](bug-synthetic-offered-too-low.md)
- [An endpoint's `/sys` showed the machine's interfaces](bug-sys-shows-the-machines-interfaces.md)
- [`36.000` between tabs was always 36](bug-tabs-read-thousands-as-decimals.md)
- [A frame with a VLAN tag gets two rows](bug-tagged-frame-counted-twice.md)
- [A run that lost two machines of three never got a result](bug-taken-out-hosts-leave-no-result.md)
- [A run that outlived its sweep counted as having had a newer file](bug-taken-up-run-gets-new-file.md)
- [TCP kept a route that had gone with its next hop, or had expired](bug-tcp-keeps-removed-route.md)
- [In loose order hops get later without bound](bug-thin-network-never-stops.md)
- [A client is told that nothing runs, while a run goes on](bug-told-that-nothing-runs.md)
- [After a power cut, a torn file won over its whole mirror](bug-torn-disk-outvotes-whole-mirror.md)
- [A gap that outlasted the run was told short](bug-trace-gap-told-short-at-the-end.md)
- [An outage in a ping log replayed as a healthy link](bug-trace-hole-hides-outage.md)
- [A run that began inside a trace's last gap hung its host](bug-trace-offset-in-last-gap-hangs.md)
- [A trace's empty cells removed a link's bursts of loss](bug-trace-removes-own-bursts.md)
- [A trace's `rtt` beside its `delay` was unused, with no warning](bug-trace-rtt-unused-in-silence.md)
- [A trace switched its endpoint's outages off in silence](bug-trace-switches-outages-off.md)
- [One drive's track and trace were 30 s out of step](bug-track-and-trace-out-of-step.md)
- [A first point dated 1970 made a track stand still](bug-track-bad-first-date.md)
- [A logger's west was read as east](bug-track-hemisphere-columns.md)
- [A stray fix, or two ships' rows, made a track leap to and fro](bug-track-leaps-and-returns.md)
- [A moving endpoint had a satellite only while one was near where it started](bug-track-needs-sky-over-its-start.md)
- [Two clusters that got new keys swapped their stores](bug-two-clusters-swap-their-stores.md)
- [One of two `cluster down` at once called saved runs unsaved](bug-two-downs-call-saved-runs-unsaved.md)
- [Two `cluster up` at once left the ids of dead processes](bug-two-ups-leave-dead-pids.md)
- [An unannounced event warned a cell's other members](bug-unannounced-event-warns-cell.md)
- [A `down` that could move no terminal put a change off](bug-unrelated-down-puts-change-off.md)
- [A host that was started just after a kill did not start](bug-up-after-kill-finds-port-taken.md)
- [`cluster up` failed if the ssh user had csh or tcsh](bug-up-fails-under-tcsh.md)
- [`cluster up` could take an exiting host for a running one](bug-up-misses-a-host-that-is-exiting.md)
- [After an upgrade the old hosts could not be stopped](bug-upgrade-cannot-stop-old-hosts.md)
- [An upgrade forgot the removals of a store that had been moved](bug-upgrade-forgets-moved-tombstones.md)
- [An upgrade started empty twins of systemd hosts on loopback](bug-upgrade-twins-loopback-units.md)
- [After an upgrade, a killed sweep was refused for its own log](bug-upgraded-sweep-refuses-its-log.md)
- [A `usable` run said that real packets kept time when some had not](bug-usable-says-kept-time.md)
- [`--vary` dropped a burst that `--set` gave](bug-vary-drops-explicit-set.md)
- [Connections to the live view left a run unsaved](bug-view-callers-end-the-run.md)
- [A standing view exited when a run began in another network namespace](bug-view-dies-at-run-in-other-namespace.md)
- [A view that missed a run's end keeps an old verdict](bug-view-ends-with-stale-verdict.md)
- [During a partition, live answers were wrong for a moment](bug-view-flips-sides-in-mid-run.md)
- [The view kept `valid` for a run whose hosts had all crashed](bug-view-keeps-verdict-of-crashed-run.md)
- [After a short cut near a run's end, the view's counts for pairs are short](bug-view-misses-end-after-short-cut.md)
- [The live view missed a run's last moments](bug-view-misses-last-moments.md)
- [One request to the live view took memory without bound](bug-view-request-fills-memory.md)
- [The view said `no answer` while two hosts of three answered](bug-view-says-no-answer-while-hosts-answer.md)
- [After `cluster down`, the view stayed at `saving`](bug-view-stays-saving-after-down.md)
- [Columns headed as west or as radians were read as degrees east](bug-west-and-radians-pass.md)
- [Paths were shown that no packet could take](bug-paths-that-no-packet-takes.md)
- [Some commands exited with the wrong status](bug-wrong-exit-statuses.md)
