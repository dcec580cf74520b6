# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry
describes the code as it was when the decision was made. One that is known to be overturned is marked here, and its first line says by what.
[docs/](../docs) describes skein as it is now. [The logs](logs/README.md) have the checks and every run behind the figures, and [the bugs](bugs/README.md) have their own index.

## The twelve decisions that shape skein

Read these first, in this order.

| | decision | why it matters |
|---|---|---|
| 1 | [Every host computes the same orbits](portable-orbits.md), to the bit | Link state never crosses the network, so no host can apply half of an epoch |
| 2 | [Routes are one flat table](route-tables.md) for each slot | A hop is one look-up, and all handovers of a slot take effect at once |
| 3 | [A packet is a 16-byte handle](packet-handles.md), taken in windows of time | Nothing scans the packets in flight, and nothing is copied |
| 4 | [Exact order everywhere](exact-order.md) | One answer on any hosts and threads. Replay and most tests rest on it |
| 5 | [A scheduler of one rule](one-rule.md) | Any thread takes any task, so a slow core does not stop the rest |
| 6 | [Endpoints are namespaces](endpoint-sandbox.md), with no root | Only real applications cost a process, and they run unmodified |
| 7 | [What counts as late](what-counts-as-late.md), and [replay](replay.md) | A result says whether the emulator kept time, and can be checked |
| 8 | [A result is a list of parts](revisions.md), fixed when someone asks | What was saved never changes, though lost hosts come back |
| 9 | [A sample](a-sample.md), with [whole flows](whole-flows.md) where it matters | A large load fits a small machine at true link rates |
| 10 | [A lead, and a front](a-lead.md) | Real packets wait for no worker and no other host |
| 11 | [Slack](slack.md), and [a cut by traffic](regions.md) | Machines wait less for each other, which doubles what eight carry |
| 12 | [A real packet's way](downloads-on-four-cores.md) follows the measured load | Eight downloads fit four cores |

[Where the time goes](where-the-time-goes.md) says what stands in the way now, and [No new hop engine](no-new-hop-engine.md) what is not worth trying again.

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
| [Demand matrices](demand-matrices.md) | Demands as ordinary flows, tallies for a million rows, and LEOCraft's stretch to 0.1% |
| [Applications from images](images.md) | Holding hosts to a digest, a layer for each endpoint, and root with one user id |
| [Background users that back off](users-that-back-off.md) | TCP in 128 bytes at fixed keepers, beside Linux's own; a cost that missed its aim |
| [Drawing births at a cost that follows packets, not flows](thin-flows.md) | One draw for each packet of an on/off flow |
| [Work that every host repeats](other-hosts-flows.md) | Passing over other hosts' packets a burst at a time, and why routes stay on every host |
| [Handing uplinks on](handing-uplinks-on.md) | One host books each uplink, one message for queues, and small gains of which two were taken back |
| [Where eight hosts' time goes](where-eight-hosts-time-goes.md) | Every core-second of four and eight hosts, what each change gained, and the ratios that were missed |
| [A packed crossing](a-packed-crossing.md) | Workers unpack frames themselves; cache misses, not passes, set the cost |
| [A cut by traffic](a-cut-by-traffic.md) | **Partly overturned.** METIS makes fewer crossings, and loses by its lookahead |
| [Regions](regions.md) | A cut by traffic under slack, which beats METIS and grows old in one slot |
| [Cutting again](cutting-again.md) | Shares by what each host gets done, and why a crowded machine is no slow host |
| [Slabs in a dense sky](dense-skies.md) | Two ways to wait less, which hardly gained |
| [What one of many hosts holds](a-hosts-share.md) | Its own rows of the routes and its own links, and why it still follows every flow |
| [A birth, from its draw to the timing wheel](cheaper-births.md) | One cache line for a flow, births as copies of a pattern, and what is left |
| [Smaller rules that differ from the first specification](small-rules.md) | Judgements that were not measured |

## Users' files

| entry | about |
|---|---|
| [A ping log is its probes](ping-logs-as-probes.md) | One rule for every form of log that ping prints |
| [One reader, which writes down what it read](resolved-scenario.md) | How a scenario is read once, stored and sent to every host |
| [Reading users' files without changing stored scenarios](reading-users-files.md) | Files from spreadsheets and other emulators, and format 2 |
| [Reading files as they are meant](reading-files-as-meant.md) | Units in headings, a track's speed limits, and format 3 |
| [Logs as they were recorded](logs-as-they-were-recorded.md) | **Partly overturned.** Empty columns, holes, stray fixes, files of one drive, and format 4 |
| [Logs as they are stated](logs-as-stated.md) | One rule for holes, times of arrival, and files that end before the run |
| [One migration for earlier scenario formats](one-migration.md) | Waivers in place of tests of a number, and why inputs are not stored as parsed |
| [Scenario format 8 has refusals, and no rules](scenario-format-8.md) | Refusing input that stored results still hold |
| [Knowing which files are skein's](replacing-files.md) | What `--out` may replace |
| [Keeping a saved result's values](saved-values.md) | What had changed between releases, and why the stored summary wins |

## The engine

| entry | about |
|---|---|
| [`valid` is measured](the-exact-check.md) | Why a run with a sample, a lead or slack ends with the exact model, and what that costs |
| [The error of lumps](the-error-of-lumps.md) | **Partly overturned.** Why a sample cannot be right at a full queue, and how a run knows when that matters |
| [Whole flows under a sample](whole-flows.md) | Why the flows that meet real packets at a busy bucket run whole, how far, and at what cost |
| [A sample](a-sample.md) | Any load on a small machine at true link rates: lumps, their bursts, and what is refused |
| [What moves at each hop, and in what order](packet-handles.md) | The 16-byte handle, and the order of packets in a window |
| [The hop without branches, and what a window waits for](plain-hops.md) | The inner loop, and what a window waits for |
| [Hops in vectors, and three designs that lost](vector-hops.md) | Four packets at a time, and why one host gained only an eighth |
| [Balancing workers, and the size of a window](balancing-workers.md) | Slabs cut again at each slot, and the 125 µs window |
| [When one worker stalls](stalled-workers.md) | Whether workers wait for one that has stalled |
| [What a bucket does with a packet that comes late](stragglers.md) | **Overturned.** Five rules for a packet that comes after its window |
| [A scheduler of one rule, with slabs that drift](one-rule.md) | All threads alike, and the designs that lost |
| [Parcels in place of rings](parcels.md) | How packets pass between slabs |
| [A slot's start](starting-a-slot.md) | Why lateness gathered at the start of each slot |
| [Building the slots of a large sky, and starting it](slots-of-a-large-sky.md) | Draws in vectors, a lead that follows a slot's measured time, and set-up on all cores |
| [The gap between the offline rate and real time](real-time-gap.md) | What applications and slots' starts cost, a thread for tasks, and small machines |
| [A leaner hop, and what is left against the roofline](a-leaner-hop.md) | Each change to the hop loop, the sort and filing, with its own gain, and the losers |
| [A cheaper hop with small slabs, and a slot's first window](cheaper-hops.md) | Every option for a cheaper hop, with its numbers |
| [Terminals' links in batches, and a packet's end](terminals-links.md) | Jitter, loss, geometry and delivery in vectors, and why held outages were late |
| [No new hop engine](no-new-hop-engine.md) | Four designs that lost, and what is left in work that is done once a packet |
| [A lead on several hosts](a-lead-on-hosts.md) | The feed in frames, lead with slack, holes after a loss, and noticing a killed process |
| [A lead, and a front for the real packets](a-lead.md) | Ten kinds of front, what was built, its error and its cost |
| [Choosing hot buckets](hot-buckets.md) | Seven rules, their errors and their cost, and three seeds against the exact model |
| [A lead or a sample](lead-or-sample.md) | Their errors and costs, side by side |
| [Why packets were rough](rough-packets.md) | The bound, named pairs and followed buckets; what the front must be given; real TCP |
| [A front that keeps time](a-light-front.md) | Where its time went, and what each change gained |
| [A front with room](a-front-with-room.md) | What a slot's start really cost, several slabs, and whose cores they take |
| [A slot's start in the front](a-slots-start-in-the-front.md) | Budgets and the feed's lists; the figures of a lead; when `check` says that one fits |

## Endpoints and applications

| entry | about |
|---|---|
| [A flow and its neighbours](a-flow-and-its-neighbours.md) | Why each real packet is sent by itself, and what still depends on other flows |
| [One rule for congestion control](congestion-control.md) | Why an algorithm is the namespace's default, or is refused |
| [Keeping the output of a program that does not wait](output-that-does-not-block.md) | Node.js and pipes, and `skein exec`'s own streams |
| [Starting applications on time](starting-applications.md) | Shells that wait at a gate, and the limit on open files |
| [Starting and ending thousands of endpoints](many-endpoints.md) | What grew with the square, open files, and an overlap that gained nothing |
| [Where applications run, and as whom](endpoint-sandbox.md) | Namespaces without root, and cleaning up after SIGKILL |
| [Endpoints share nothing by accident](endpoints-share-nothing.md) | Shared memory, identity, and a next hop that answers |
| [Each run of a sweep has its own scratch files](scratch-files-of-a-sweep.md) | Overlays without root, and the real copy that replaced them |
| [An endpoint's eth0, as applications may change it](endpoint-interface.md) | Offloads, MTU changes, and an interface that is taken down |
| [How the edge waits for a packet's instant](waking-for-a-release.md) | Sleeping or polling before a release |
| [When an edge thread stalls, or is busy](covering-for-the-edge.md) | The edge's work as tasks that any thread may take |
| [Eight downloads on four cores](downloads-on-four-cores.md) | The roofline of a real packet. Steering halves its cost, and threads follow the measured load |
| [A real packet's misses](a-packets-misses.md) | Overlapping the cache misses of a packet's way, reading large sends uncut, and the figures for TCP, QUIC and small datagrams |
| [Large sends are cut by the kernel again](large-sends-are-cut-by-the-kernel.md) | A lost send had one row, and what it costs to give each segment its own |
| [The edge at release 0.6.0](the-edge-at-0.6.0.md) | Where a packet's time goes, joined datagrams, a busy machine, and every run beside 0.5.1 |
| [Where a real packet's time goes](a-real-packets-way.md) | Each part from the sender's call to the receiver's wake-up, why the late ones are late, and what AF_XDP, taps and io_uring would gain |
| [Threads and interrupts for real packets](threads-for-real-packets.md) | **Partly overturned.** The plan starved the edge. Why Mainsail at 0.1 does not fit 16 slow cores |
| [A core for the builder](a-core-for-the-builder.md) | Applications starved it, and the hypervisor got the blame |
| [Toward a million real packets a second](a-million-real-packets.md) | Reading until the ring is empty, ticks, netlink, and a crew that grows with the load |
| [Sending to a fast flow](sending-to-a-fast-flow.md) | Joined TCP segments and steering |
| [Joined segments and steering: counting what they hid](counting-what-the-edge-hid.md) | How the result accounts for both |
| [When a packet is released, and why acknowledgements were late](when-a-packet-is-released.md) | Dating a release by the kernel's stamp |
| [How traceroute gets 12,000 names without slowing every look-up](naming-routers.md) | Routers' names in `/etc/hosts` |
| [Telling applications of handovers](notices.md) | Handover notices over HTTP |
| [Several links](several-links.md) | Why a link is an endpoint, how a ground link keeps exact order, two dishes, and MPTCP |
| [A link's own routing table](a-links-own-table.md) | How a program's routes and their options hold with several links |
| [Devices, and attaching real ones](devices.md) | A LAN and its NAT, a cable through `skein exec`, and notices for a server |
| [What the second look left: marks on a LAN, late copies of routes, and short tables](what-the-second-look-left.md) | Six faults that a check found, and their fixes |
| [What a warned video call should do](warning-a-video-call.md) | What the video call example does with a notice |

## Between hosts

| entry | about |
|---|---|
| [Slack](slack.md) | Parking packets between hosts, with and without a taper, and where the taper is wrong |
| [True times](true-times.md) | Keeping the bursts of slack from real packets, and counting what it may change of the rest |
| [Fresher cuts](fresher-cuts.md) | Cutting by newer speeds, what each host repeats, and why a crossing is still dear |
| [Speed with slack](speed-with-slack.md) | Where a host with slack spends its time, and what frames, slabs and crossings gained |
| [No consensus](no-consensus.md) | **Partly overturned.** Why hosts first agreed on nothing after the start |
| [Changing a run while it goes](changing-a-run.md) | The log of changes, what it does to queued packets, and flooding in place of Raft |
| [A change costs what it touches](cost-of-a-change.md) | Shared and mended route tables, recalled choices, and a calendar in layers |
| [A change gives the answer of a planned event](changes-as-events.md) | Why an endpoint's queue holds its packets, and other queues put a change off |
| [A change meets a queue](a-change-meets-a-queue.md) | One rule for live events, a controller's orders and a host's loss |
| [Which host gets which planes and endpoints](placing-hosts.md) | Whole planes for each host |
| [Balancing hosts through a whole run](balancing-hosts.md) | One cut from slots all through the run, and what cutting again in each slot would add |
| [Placing by shell](placing-by-shell.md) | Annealing from whole shells, with a price on cuts |
| [Faults on separate machines](faults-on-separate-machines.md) | A kill, a cut and a slowed guest of eight, and what the eight carry |
| [Taking over a lost host's satellites](taking-over.md) | Moves from any epoch, a takeover in one decision, and skipping births to catch up |
| [Moving planes during a run](moving-planes.md) | How queues follow planes, and when planes move |
| [Cutting a shell across its planes](cutting-across-planes.md) | Rows and spirals, the cut that runs fastest, the dips that stay, and what a halo would gain |
| [Keeping memory between runs](keeping-memory.md) | A host's large arrays wait for its next run, since freeing them can stall a guest's network |
| [Exact order everywhere, and one loose rule](exact-order.md) | **Partly overturned.** Watermarks in place of patience, the overdraft and early booking |
| [No loose order: what went with it, and what stays for stored results](no-loose-order.md) | What went with loose order, and what stays for stored results |
| [One scheduler, and why it sleeps between machines](one-scheduler.md) | **Partly overturned.** Workers, the edge and the network on the same threads |
| [Frames, and what stops eight machines](frames.md) | One stream a pair, payloads that stay at home, and the figures beside 0.1.0's |
| [Frames by need, side by side](frames-by-need.md) | When frames go, lanes, resting, and the runs on eight machines |
| [A frame's trip, and the software's share of it](a-frames-trip.md) | Each stage's time, one step between frames, and why the network's tail sets the pace |
| [Gateways that trail their satellites](lookahead-through-gateways.md) | More lookahead from gateways and the edge |
| [Whether hosts wait for each other](waiting-between-hosts.md) | **Overturned.** Exact order against keeping time |
| [Choosing the order, and the hosts, by a lockstep test](lockstep-test.md) | **Overturned.** Which order a run uses, and which hosts it leaves out |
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
| [A run's own hosts](a-runs-own-hosts.md) | Why no host goes by its cluster file to say that a run is over |
| [What a stored object is](store-objects.md) | The format of a stored object |
| [Copies by disk](copies-by-disk.md) | Why three copies must be on three disks |
| [Following the cluster file](following-the-cluster-file.md) | Why `cluster up` lost saved results, and the design that replaced it |
| [A host that may have missed an `rm` says so](old-disk-and-rm.md) | Why it cannot refuse the run, and when it knows that it may have missed the removal |
| [Whose removal a tombstone is](whose-removal.md) | Two clusters that hold copies of one run |
| [A lost host's last packets](last-packets-of-a-lost-host.md) | Why they may have no row, and why that has no fix |
| [A long drain](a-drain-takes-its-time.md) | Why a stop does not cut the drain short |
| [Two lost packets are not a dead host](dialling-a-store.md) | Why a host is dialled several times at once |
| [A result is a list of parts, fixed when someone asks](revisions.md) | Results that never change, though lost hosts come back |
| [Who may write a run's result](one-result.md) | One first revision for each run |
| [Keeping what applications wrote](keeping-output.md) | Applications' output through crashes and full disks |
| [One source for a folder of output](one-source-for-a-folder.md) | Disk or mirror after a power cut, which mirror, and dropping replaced versions |
| [Mirrors of one instant](mirrors-of-one-instant.md) | A sound copy of a database that is in use |
| [Superseded mirrors](superseded-mirrors.md) | When an earlier mirror may go |
| [What the kernel does not promise](trusting-the-kernel.md) | Assumptions about the kernel that did not hold |
| [Records in lanes and columns](records-in-lanes.md) | Keeping a million real packets' records a second with no core of their own |
| [Long runs are quick to use](long-runs.md) | Parts read in place, an index of packets, and replays on many threads |
| [Merging parts in flat memory](merging-parts.md) | How hosts' parts become the result's tables |
| [What counts as late](what-counts-as-late.md) | The rules behind the verdict |
| [Replaying a run](replay.md) | Judging a run by replaying its real packets offline |
| [What loose order may call valid](loose-order.md) | **Overturned.** Why a loose run once replayed itself, and how fast a backlog enters |
| [The verdict `usable`, and blame](usable-and-blame.md) | Why the proof went, and how lateness is traced to its cause |
| [What blame may name](what-blame-may-name.md) | One rule for the cause of lateness, and waits for link state |
| [A packet whose TTL runs out is lost](loss-is-loss.md) | Why no probe is guessed at, and how ECN and DSCP are recorded |
| [The report is drawn from the result's own small tables](report-from-tables.md) | What `report.html` is made from |
| [Watching the buckets on real paths](watching-buckets.md) | Measuring them without touching the plain loop |
| [Pages that a reader can trust, and what a study needs](pages-and-studies.md) | Throughput, marks, distributions, variables and intervals |

## Tools

| entry | about |
|---|---|
| [Predicting a run without running it](cost-model.md) | **Partly overturned.** The fluid model behind `check`, and how it was fitted |
| [`check` times the engine](timing-the-engine.md) | Why the weights of that model gave way to a short run |
| [What `check` and `path` cost, and the memory that `check` missed](cost-of-a-preview.md) | The time and memory that `check` and `path` take |
| [Watching a run without disturbing it](live-view.md) | The live view's feed and drawing |
| [Resuming a sweep](resuming-a-sweep.md) | Which of a sweep's earlier rows still count |
| [A sweep on a cluster](a-sweep-on-a-cluster.md) | One run on each host, and resuming after an upgrade |
| [What a failure costs a sweep](sweep-retries.md) | Retries, hosts that come back, and runs that were cut short |
| [What repair costs, and a sweep that outlasts its hosts](overnight-sweeps.md) | Slow checks, copies that are sent once, hosts that join, and a client that waits |
| [A sweep is told, and does not guess](a-sweep-is-told.md) | Which files it watches, and which numbers get a mean |
| [Studies that finish](studies-that-finish.md) | A tolerance that changes no verdict, and a record of every attempt |
| [Arms, checks and a run's end](arms-and-checks.md) | Studies that are no grid, and scenarios as tests |
| [A thin Python client](python-client.md) | Why the package calls the command, and what that costs |
| [What a sweep compares](comparing-arms.md) | Throughput's denominator, applications' numbers and their units |

## Testing and measuring

| entry | about |
|---|---|
| [Tests that own their cores](tests-that-own-their-cores.md) | Which tests share no core, and what their chance failures were |
| [Checking the promises from outside](checking-from-outside.md) | Probes and a checker that do not trust the result |
| [Catching a leaked or twice-freed packet](packet-audit.md) | How the sanitizer builds catch a packet that is leaked or freed twice |
| [Tests that can catch the mistakes of work on speed](tests-for-speed-work.md) | Dense windows, full frames and pinned digests, and the planted faults that they caught |
| [Simulating the store](simulating-the-store.md) | The store under seeded faults |
| [Testing on machines that are not ours](stock-machines.md) | Other compilers, older kernels and no root |
| [A cost for each stage of a hop](stages-of-a-hop.md) | Counting instructions where timings are too noisy, and each stage's budget |
| [What 200 busy cells cost](cost-of-busy-cells.md) | Four costs that were not the cells' own work, and what is left |
| [Every host is silent on crowded cores](hosts-silent-on-crowded-cores.md) | Handshakes for callers that had gone, and a test that allowed a fixed time |
| [What skein is measured against](baselines.md) | The simulator and the kernel emulator that skein is compared with |
| [Is it the network that stops eight machines?](what-limits-eight-machines.md) | A floor with no skein, that sends the same bytes |
| [Where the time goes on eight machines](where-the-time-goes.md) | The whole job beside its limit: computing, sending, waiting, and the last host |
| [Do sixteen machines carry more than eight?](sixteen-machines.md) | Not these guests, whose stalls add up |
| [Why the demo is often late on two cores](demo-on-two-cores.md) | **Partly overturned.** The demo's verdict on a small machine |
| [Cores that halt](cores-that-halt.md) | Why a virtual core is slow to wake, and the process that keeps it from halting |
| [Tests that need no clock](tests-without-a-clock.md) | A table of real packets for an offline run, and the tests that moved to it |

## The code

| entry | about |
|---|---|
| [Folders by subject, and the field's words](layout.md) | The folders of `src/`, and the words that the code uses |
| [A manual that stands by itself](the-manual.md) | Which facts go in the manual, the reference and `src/` |
| [A type for each message](a-type-for-each-message.md) | Messages that travelled as others, and what the search for needless code found |
| [One translation unit a folder, for lint and the sanitizers](one-unit-a-folder.md) | Unity builds for lint and the sanitizers |
| [A build in minutes, and a CI of a quarter of an hour](quick-builds-and-ci.md) | Unity builds for all, leased cores, and caches |
