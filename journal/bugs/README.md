# Bugs

Each bug's account says who found it, how it showed, its cause, its fix and its test. It describes the code as it was then, and a later design may have replaced the fix.

Each bug has a page of its own, and an open one is named as in [its test's mark](../../tests/open_bugs/README.md). Those fixed up to 0.5.0 are sections of the page for their cause.

## Open

- [`check` left out the work of the long queues that a fade makes](check-misses-the-cost-of-a-fade.md)
- [Hosts that wait for cores do not notice a thin link](crowded-hosts-hide-a-thin-link.md)
- [A deserted run stays a draft after one lost disk and one dropped host](deserted-run-stays-a-draft.md)
- [A dropped host that has met nobody since gives an earlier run as `last`](dropped-host-that-met-nobody-gives-an-earlier-last.md)
- [After a host is lost, the ended live page's pairs differ from the result](ended-live-page-keeps-what-it-heard.md)
- [Frames for an old hardware address are lost, and read `delivered`](frames-for-an-old-hardware-address.md)
- [A translated packet that leaves no trace is `delivered`, though it is lost](lan-row-wrong-when-tracking-shows-nothing.md)
- [Other users' downloads gave BBR a standing queue](other-downloads-fill-bbrs-queue.md)
- [Pairs of packets arrive closer than the model says](packet-pairs-arrive-too-close.md)
- [A sweep counts a run whose program failed and exited 0](sweep-counts-a-silent-failure.md)
- [Tagged frames can get a second row](tagged-frames-get-a-second-row.md)
- [TCP is reordered on its way in](tcp-is-reordered-on-its-way-in.md)

## Limits of the design

- [Frames in a cable's killed process have no row](frames-die-with-a-cables-end.md)
- [A joined frame that `attach --interface` has no room for gets one row](lost-joined-frame-has-one-row.md)
- [Output can still be dropped past the notifier](output-dropped-past-the-notifier.md)
- [Programs can tell that skein has a seccomp notifier](programs-can-tell-the-notifier.md)
- [A file that never rests has no sound mirror](file-that-never-rests-has-no-sound-mirror.md)

## Fixed up to 0.5.0

### The model

- [A packet's time or fate was fixed as it joined a queue](times-fixed-at-joining.md)
- [A cell guessed at what its members would do](cells-guessed-ahead.md)
- [An event changed a plan that it did not concern, or missed one that it did](events-and-notices.md)
- [One moment, or a mean, stood for the whole run](one-moment-for-the-run.md)
- [An unusual path or frame took the common case's rule](the-common-case.md)

### Users' input

- [A reader guessed what a user's file meant](guessed-columns.md)
- [A setting's text had a second meaning](text-with-two-meanings.md)
- [A sweep guessed which numbers were samples](sweeps-guessed-numbers.md)
- [A sweep guessed which files its commands read](sweeps-guessed-files.md)
- [A sweep knew a run by too little](sweeps-misjudged-runs.md)

### Applications

- [Congestion control was imitated with routes](congestion-control-on-routes.md)
- [A program on an endpoint did not get what a shell would give it](unlike-a-plain-process.md)
- [A run's end did not wait for all that was under way](ending-too-soon.md)
- [Output was pieced together from a disk and a mirror](mirror-or-disk.md)
- [Output was taken to be small, append-only and safely stored](output-not-copied.md)

### Hosts and the store

- [Each observer chose for itself which side was down](sides-of-a-partition.md)
- [Silence, or one failed call, was taken for an answer](silence-as-an-answer.md)
- [Urgent work waited behind something slow](waiting-behind-others.md)
- [A result was settled on the wrong evidence](results-from-partial-evidence.md)
- [The store trusted whatever lay in its folder](backups-and-stray-files.md)
- [A file system was assumed to answer, have room and behave like a local one](file-systems.md)
- [The list of runs went by clocks and missing records](which-run-is-last.md)
- [`cluster up` guessed which folder or process was a host's](finding-a-hosts-data.md)
- [`cluster down` did not know what was still unsaved](stopping-before-saving.md)
- [A size, a count or a cost had no bound](no-bound.md)
- [Other users, and their files, were trusted](other-users.md)

### What is reported

- [A figure was worked out apart from the model](figures-beside-the-model.md)
- [A verdict, a cause or a status rested on an indirect sign](verdicts-and-blame.md)
- [The last thing heard was shown as the whole](last-heard-as-final.md)
- [A rule changed, and what depended on it was forgotten](left-behind-by-a-release.md)

### Tests

- [A test raced with the machine](unsteady-tests.md)

## Fixed in 0.5.1

- [The address of a device that was down could not be taken over](address-of-a-down-device-cannot-be-taken-over.md)
- [Load along a path ignored the next hops for its server](along-ignores-its-servers-next-hops.md)
- [Load for a server at a PoP kept the fibre that next hops had led it away from](along-ignores-next-hops-to-a-pop.md)
- [Load along a path outlived its satellite](along-outlives-its-satellite.md)
- [Load along a path scattered where routes split](along-scatters-over-equal-routes.md)
- [Load along a path stayed on a cut fibre](along-stays-on-cut-fibre.md)
- [The log and `answers.bin` came from different sides](answers-and-log-from-different-sides.md)
- [Under `capacity`, gateways ignored the rate that an event gave a satellite](antennas-ignore-an-events-rate.md)
- [An arm dropped an empty table, and could not set a whole one](arm-drops-empty-table.md)
- [The order of `--arm` turned a difference round](arm-order-flips-difference-check.md)
- [An arm refused a list whose text had three apostrophes](arm-refuses-text-with-three-quotes.md)
- [A tap that a virtual machine had used carried nothing](attach-dead-on-a-used-tap.md)
- [Applications ran on while a cable was emptied](attach-delays-the-end-of-applications.md)
- [An attached container's bursts vanished](attach-drops-packets-unrecorded.md)
- [`attach --interface` ended when its interface went down](attach-ends-when-interface-goes-down.md)
- [Tunnelled TCP from an attached interface vanished](attach-loses-tunnelled-tcp.md)
- [An attached interface lost its frames' VLAN tags](attach-strips-vlan-tags.md)
- [An attached container lost its routes for good](attached-container-loses-routes.md)
- [Packets too long for an attached interface with an MTU under 1280 were `delivered`](attached-mtu-under-1280-delivers-to-nobody.md)
- [The lower MTU of an attached tap was ignored](attached-taps-mtu-is-ignored.md)
- [An attached wire's low MTU made the run `degraded`](attached-wire-mtu-degrades-run.md)
- [A program in the background still lost output in silence](background-program-loses-output-in-silence.md)
- [The balancer missed large flows on links that a table or an event had slowed](balancer-blind-on-slowed-links.md)
- [Under `routing.balance`, a live event differed from a planned one](balancer-foresees-planned-events.md)
- [Large flows from several satellites met again on one link](balancer-lets-large-flows-meet.md)
- [The balancer missed an overload on tied routes](balancer-misses-overload-on-tied-routes.md)
- [The balancer overloaded idle links with `along` load](balancer-overloads-links-with-along-load.md)
- [The balancer sent all new flows one way](balancer-sends-new-flows-one-way.md)
- [The balancer took large flows to split evenly among ties](balancer-takes-ties-as-even.md)
- [A host that passed no full-size packet hung the save](black-holed-host-hangs-the-save.md)
- [`buckets.csv` lacks an epoch that the run ends within](buckets-lack-last-epoch.md)
- [A default that a cell's neighbours inherit was refused](cell-neighbours-default-refused.md)
- [A changed `isl.queue` reused the old run](changed-queue-reuses-run.md)
- [`skein check` nearly doubled the loss to outages between two terminals](check-counts-shared-outages-twice.md)
- [`skein check` dropped the same excess at a bottleneck and again at a cell](check-drops-twice-before-a-cell.md)
- [`skein check` gave figures that it could not foresee](check-ignores-managed-queues.md)
- [`skein check` ignored obstructions](check-ignores-obstructions.md)
- [`skein check` left out some delays, and guessed at splits](check-leaves-out-delays-and-splits.md)
- [`check` measured too little memory](check-memory-lacks-the-recorder.md)
- [`skein check` misjudged a full cell's uplink with loss or held outages](check-misjudges-a-full-uplink-cell.md)
- [`skein check` misjudged the delay of a full `fair` cell with many members](check-misjudges-turns-in-a-cell.md)
- [`skein check` missed events within a slot](check-misses-events-within-a-slot.md)
- [`check` passed an arm that a run refuses](check-misses-mistakes-in-arms.md)
- [The client gave up on hosts that stalled in the set-up](client-gives-up-in-a-stalled-set-up.md)
- [An unquoted date still moved a row's values](comma-in-every-row-still-shifts.md)
- [A table's comment with commas was read as a failure](comment-with-commas-fails-every-run.md)
- [Overlay mounts of one disk counted as different disks](containers-on-one-disk-count-as-two.md)
- [A link that a controller ended kept its queue under `in_flight = "drop"`](controller-ended-link-keeps-queue-under-drop.md)
- [A controller's handover was announced with no lead](controller-handover-has-no-lead.md)
- [A controller's handover sent the old queue beside the new one](controller-handover-keeps-synthetic-queue.md)
- [A controller's handover made the host abort](controller-handover-kills-run.md)
- [A grid's link that a controller restored stayed up over the poles](controller-undo-lifts-polar-cutoff.md)
- [CUBIC users overshot in slow start on slow links](cubic-users-overshoot-on-slow-links.md)
- [CUBIC users overshot in slow start](cubic-users-overshoot-slow-start.md)
- [A row that was cut within quotes swallowed the next rows](cut-quote-hides-failure-row.md)
- [A damaged copy counted in a takeover](damaged-copy-passes-takeover.md)
- [A damaged working folder kept a host from starting](damaged-working-folder-stops-a-host.md)
- [A host's `data` could not be the user's own folder in one of root's](data-at-a-mount-point-needs-root.md)
- [A dated routing table was moved to start at 0 s](dated-route-table-starts-at-zero.md)
- [A dead host's queue went on sending](dead-hosts-queue-goes-on-sending.md)
- [A dead host that an endpoint named read as bad input](dead-named-host-reads-as-bad-input.md)
- [Varying the default rate did nothing under a trace of rates](default-rate-under-a-trace.md)
- [A NAT hid a lost packet, and a `tc` queue hid a SYN](nat-and-queue-hid-a-wrong-answer.md)
- [Under `nat`, some packets for a device that was down were `delivered`](delivered-through-nat-to-a-device-that-is-down.md)
- [Packets that a device's `eth0` refused were `delivered`](delivered-to-a-device-that-is-down.md)
- [Packets for a LAN that did not exist were `delivered`](delivered-to-a-lan-that-does-not-exist.md)
- [Packets for an attached machine that was down were `delivered`](delivered-to-an-attached-machine-that-is-down.md)
- [Some packets that nobody on a LAN received were `delivered`](delivered-to-nobody-on-a-lan.md)
- [A device could not reach an endpoint with several links](device-cannot-reach-own-endpoint.md)
- [A device's routes did not return with its `eth0`](device-loses-routes-after-down-up.md)
- [A flood on a LAN made another device's packets vanish](device-packets-vanish-on-lan.md)
- [Devices could fill the machine's table of neighbours](devices-fill-the-neighbour-table.md)
- [A new discipline shortly before an outage made the host abort](discipline-event-before-outage-kills-run.md)
- [A machine that died while copying its output left its run with no result](disk-lost-while-saving-leaves-no-result.md)
- [The plot of a delay's distribution could end at 3%](distribution-cut-short.md)
- [`cluster down` forgot the runs of hosts that had not handed over](down-forgets-a-failed-hand-over.md)
- [One host with other keys kept `cluster down` from stopping any](down-gives-up-at-one-wrong-key.md)
- [Packets from a link that was down left by another](down-link-sends-by-another.md)
- [A host with a full disk left the file without handing over its last packets](dropped-full-host-keeps-last-packets.md)
- [A host that was dropped out of reach gave an earlier run as `last`](dropped-host-gives-an-earlier-last.md)
- [A dropped host was stopped with the only copy of some output](dropped-host-keeps-unsaved-output.md)
- [A power cut in a run's first second, with one lost disk, left no result](early-power-cut-and-lost-disk-leave-no-result.md)
- [An edit of `listen` had no effect](edited-listen-is-ignored.md)
- [An edit of `port` left the host running out of reach](edited-port-strands-the-host.md)
- [An empty table of links gave no warning](empty-link-table-accepted.md)
- [The warning of an empty table of links was false for a shell](empty-link-table-warning-is-false.md)
- [A cell of `[]` failed its run](empty-list-cell-is-a-failure.md)
- [A stopped run counted handovers through its grace](end-with-counts-handovers-in-grace.md)
- [A managed queue escaped its contact's loss once that had ended](ended-contact-spares-managed-queue-its-loss.md)
- [A link that ended lost its managed queue](ended-link-loses-managed-queue.md)
- [An endpoint's setting could reach none of its links](endpoints-setting-reaches-no-link.md)
- [Every endpoint had the machine's `$HOSTNAME`](endpoints-share-one-identity.md)
- [Epochs' times went back in a long drain](epoch-times-go-back-in-a-long-drain.md)
- [An `error` after a warning was missed](error-after-a-line-that-is-no-json.md)
- [An `error` that was appended to a cut line was missed](error-after-unclosed-bracket-missed.md)
- [A run that `skein event` changed counted in its sweep](event-by-hand-counts-in-sweep.md)
- [A table whose every row has an unquoted comma is misread](every-row-shifted-is-misread.md)
- [`exec` outlived the run of a host that hung](exec-outlives-a-hung-hosts-run.md)
- [`exec` waited for a host that the run had lost](exec-waits-for-a-lost-host.md)
- [`exec` waited 30 s in silence](exec-waits-in-silence.md)
- [`skein explain` took strangers for a fleet's members](explain-name-takes-strangers.md)
- [`skein explain` gave the wrong cause while the receiver was down](explain-wrong-cause-while-receiver-down.md)
- [A disk that failed emptied its mirrors](failed-disk-empties-its-mirrors.md)
- [`rm last` failed after it had removed the run](failed-rm-last-retried-removes-earlier-run.md)
- [An `error` after a damaged value in its own object was missed](failure-after-damage-in-json-missed.md)
- [A failure was missed in a skipped row, or beside an unquoted comma](failure-column-not-seen.md)
- [A `failure` entry whose file was missing was silently off](failure-file-missing.md)
- [A failure in a `#` line was missed](failure-in-a-comment-line.md)
- [A failure in an unended last line was missed](failure-in-an-unended-last-line.md)
- [A failed row was missed if its only number followed a `#`](failure-row-starting-with-hash-missed.md)
- [A cut fibre was routed round at once](fibre-cut-skips-convergence.md)
- [A recording that was finished and renamed yielded to a new mirror's beginning](finished-recording-lost-to-remade-mirror.md)
- [One firewalled stream lost a host](firewalled-stream-loses-a-host.md)
- [A log's first unanswered pings made no outage beside a rate](first-unanswered-pings-beside-a-rate-vanish.md)
- [Packets that found no endpoint of a fleet were in no measure](fleet-losses-hidden-from-explain-and-checks.md)
- [`paths.csv` lacked pairs with a fleet after a pause](fleet-samples-missing-after-pause.md)
- [A joining host's tombstone hid that a result was missing](foreign-tombstone-hides-a-missing-result.md)
- [Packets that a device received through a forwarded port were `no_link`](forwarded-port-received-but-no-route.md)
- [A frame's padding counted as part of its packet](frame-padding-becomes-payload.md)
- [A full disk with only a run's revision never took its removal](full-bystander-never-takes-a-removal.md)
- [A host with a full disk could not be started over ssh](full-disk-host-cannot-be-started.md)
- [A full disk made another cluster's tombstone count](full-disk-makes-foreign-tombstone-count.md)
- [A full disk never took a removal from before a host was added](full-disk-never-takes-an-older-removal.md)
- [Over ssh, a host with a full disk could not take a changed cluster file](full-disk-takes-no-changed-file.md)
- [FUSE mounts of one disk counted as several disks](fuse-mounts-count-as-several-disks.md)
- [A gateway's queue made prompt answers late](gateway-queue-drops-prompt-answers.md)
- [A click on the globe reached only an endpoint's first link](globe-click-misses-later-links.md)
- [The globe had no mark for an endpoint on a satellite](globe-hides-endpoints-on-satellites.md)
- [The globe showed the wrong link as down](globe-reddens-the-wrong-link.md)
- [A grey obstruction map that was saved as RGB read as clear](grey-map-saved-as-rgb-is-clear.md)
- [Varying a link's `rate` did nothing beside `up_rate`](ground-link-rate-ignored-in-sweep.md)
- [A traced ground link was warned about handovers](ground-link-warned-of-handovers.md)
- [A test's guest booted without its modules now and then](guest-boots-without-its-modules.md)
- [A half-made mirror kept the only whole checkpoint out of the result](half-made-mirror-outranks-a-whole-one.md)
- [A host that is started by hand brings another cluster's removals](hand-started-host-brings-its-removals.md)
- [A change that was asked for in a stall held in the past](handover-in-stall-holds-in-the-past.md)
- [A hole in a log without dates hid an outage](hole-in-undated-log-hides-outage.md)
- [The loss of a host made the others abort](host-loss-crashes-survivors-long-uplink.md)
- [A lost host's viewers lost their stalls](host-loss-forgets-video-stalls.md)
- [A host's loss left more unfinished objects than users](host-loss-inflates-unfinished-objects.md)
- [A host was lost though a relay reached it](host-lost-though-a-relay-reaches-it.md)
- [A host that moved between two clusters took each one's removals to the other](host-moved-between-halves-destroys-both.md)
- [A running host whose store had gone could not be taken out of the file](host-whose-store-is-gone-cannot-be-dropped.md)
- [A host whose disk had turned read-only could not be taken out of the file](host-with-failed-disk-cannot-be-dropped.md)
- [A host whose disk gave I/O errors could not be dropped](host-with-io-errors-cannot-be-dropped.md)
- [Each host chose its own default congestion control](hosts-choose-their-own-congestion-control.md)
- [A folder of forwarding state that lacked a file gave other routes](hypatia-folder-lacks-a-file.md)
- [With dilation or an offset, Hypatia's routes applied to another sky](hypatia-state-ignores-dilation.md)
- [A run with idle devices was now and then `degraded`](idle-devices-degrade-the-run.md)
- [An idle server unpaired a sweep's arms](idle-server-unpairs-the-arms.md)
- [A variable that fills only an overridden setting can be varied](idle-variable-can-be-varied.md)
- [A result's folder in `inputs` was not watched](input-that-is-a-result-unwatched.md)
- [Lost segments were miscounted if the interface had an ingress queue](joined-frames-uncounted-beside-an-ingress-queue.md)
- [A killed host's keeper could outlive `skein run`](keeper-outlives-its-run.md)
- [Frames that wait in a killed `skein attach` have no row](killed-attach-loses-waiting-frames.md)
- [A killed host's last packets had no row](killed-host-last-packets-have-no-row.md)
- [Hosts that were killed with unread bytes left only a draft](killed-hosts-leave-a-draft.md)
- [A LAN's gate asked the kernel about every packet](lan-gate-asks-kernel-for-every-packet.md)
- [A LAN went on sending to a device's old hardware address](lan-keeps-an-old-hardware-address.md)
- [A LAN lost IPv6 for good after some changes](lan-loses-ipv6-after-new-address.md)
- [A few large flows drew one path among the balancer's shares](large-flows-draw-one-share.md)
- [One large weight rounded all the others](large-weight-rounds-others.md)
- [A server's last notice was missing after a cut](last-notice-missing-after-a-partial-cut.md)
- [On a cluster, `last` still passed over a run whose disk had turned read-only](last-passes-over-unsealed-run-on-a-cluster.md)
- [`last` passed over a run whose disk had turned read-only](last-skips-run-on-read-only-disk.md)
- [Late packets were recorded as on time in a long drain](late-packets-on-time-in-a-long-drain.md)
- [A late view was listed again after a host's loss](late-view-listed-again-after-loss.md)
- [A catalogue's pair that joined the grid later kept its ended row's rate](later-partners-keep-a-rows-rate.md)
- [Lent hosts lost their result if one came back with a new disk](lent-hosts-lose-result-with-one-new-disk.md)
- [Hosts that were lent in two steps lost their result on their return](lent-hosts-lose-their-result-on-return.md)
- [A column `to (s)` was read as a satellite](link-table-takes-times-for-satellites.md)
- [A cell `0,1` multiplied another column by 1,000](list-cell-multiplies-by-1000.md)
- [Rounding could merge a live change with another](live-change-rounded-into-another.md)
- [A live event on a whole epoch was told to give a multiple of the epoch](live-event-at-a-held-end.md)
- [Rounding could merge a live event with a planned one](live-event-merges-with-planned-one.md)
- [A live fade differed from a planned one if it made a queue last over 60 s](live-fade-past-a-minutes-queue.md)
- [The live count of handovers ran on through a stop's grace](live-handovers-count-through-grace.md)
- [A live rise in rate differs from a planned one if a queue was to last over 60 s](live-lift-after-a-minutes-queue.md)
- [A live rise in rate could not save a packet whose turn was skipped, or that was half sent](live-lift-after-a-skipped-turn.md)
- [After a host's loss, a synthetic terminal still sent up to 400 ms of its queue](terminal-keeps-sending-after-a-loss.md)
- [A logged change missed a queue that a live one had lengthened](live-queue-outlasts-logged-change.md)
- [A live change of a satellite's rate turned an antenna that had a queue](live-rate-turns-a-queued-antenna.md)
- [A live change of rate under `capacity` made the host abort](live-rate-under-capacity-kills-run.md)
- [The live view showed a terminal with no satellite as healthy](live-view-hides-no-satellite.md)
- [The live view lacked a fleet's lost packets](live-view-lacks-fleets-losses.md)
- [Hosts on loopback started without their runs](local-hosts-start-without-their-runs.md)
- [After a restart with two hosts dead, a result kept one copy for five minutes](lone-copy-waits-for-dead-hosts.md)
- [A one-host run with one holder got no result when its machine died](lone-holder-never-saves-a-run.md)
- [A holder that died before a third host came up wrote another result](lone-stale-holder-writes-another-result.md)
- [A backlog for a stalled host blocks all of a host's endpoints](backlog-for-a-stalled-host-blocks-endpoints.md)
- [A long cut in loose order stopped the run as it healed](long-cut-in-loose-order-stops-the-run.md)
- [A host that took 10 s to list its runs passed for a silent one](long-listing-passes-for-silence.md)
- [A long pause in loose order made skein drop packets](long-pause-in-loose-order-drops-packets.md)
- [A queue on the way to a server put off unrelated changes](long-queue-to-server-puts-off-changes.md)
- [On NFS, btrfs and ZFS, a sync of 20 s counted as a failed disk](long-sync-fails-a-pooled-disk.md)
- [A release that waited over 500 ms for its core had its lateness understated](long-wait-for-a-core-understated.md)
- [A pause in loose order held up the other hosts](loose-pause-holds-other-hosts.md)
- [A loss was dated inside a stall of every host](loss-dated-inside-common-stall.md)
- [A log of pings that lost none got outages](lossless-ping-log-gets-outages.md)
- [A log of pings that lacked 40% of its rows lost nothing](lossy-ping-log-loses-nothing.md)
- [Lost acknowledgements counted as lost data](lost-acks-count-as-lost-data.md)
- [A controller that died with its host had no entry in `apps`](lost-controller-missing-from-apps.md)
- [A lost endpoint's last notice had several rows](lost-endpoint-notice-has-extra-rows.md)
- [A lost host took all its users' counts with it](lost-host-loses-all-user-counts.md)
- [A link that dropped only large packets hung the run's end](lost-large-packets-hang-the-end.md)
- [A controller's link took the rate of a row that had ended](made-link-takes-ended-rows-rate.md)
- [Many `exec`s at once had no answer in time](many-execs-have-no-answer.md)
- [The report's map clipped long names](map-clips-long-names.md)
- [Two logs that were merged by time became outages](merged-logs-become-outages.md)
- [The smaller side of a partition saved a result without a confirmed event](minority-result-lacks-confirmed-event.md)
- [A mirror deleted the files of a folder that could no longer be entered](mirror-forgets-an-unreadable-folder.md)
- [A mirror missed a change in place to a long file](mirror-misses-a-change-in-a-long-file.md)
- [A mirror's copy of a busy database was corrupt](mirror-of-busy-database-is-corrupt.md)
- [The mirror of a recording stopped at a few MB](mirror-of-growing-file-freezes.md)
- [Mirrors were given to full disks, though others had room](mirrors-go-to-full-disks.md)
- [Both of a host's mirrors could be on its own machine](mirrors-on-the-same-machine.md)
- [`buckets.csv` lost rows at a move](move-ends-the-watch-on-buckets.md)
- [A named line had no mean beside a label](named-line-lost-beside-a-label.md)
- [What `nat` could not translate had no row](nat-drops-without-a-row.md)
- [A new hardware address on a LAN lost packets](new-hardware-address-on-lan-loses-packets.md)
- [New keys from a renamed machine or folder started every host empty](new-keys-from-renamed-client-start-empty.md)
- [New keys started hosts empty if their folder moved after a failed `up`](new-keys-moved-after-a-failed-up-start-empty.md)
- [New keys got the data folders of another cluster that had been deleted](new-keys-take-a-deleted-clusters-folders.md)
- [A mirror that is made again holds up real packets on a slow network](new-mirror-holds-up-real-packets.md)
- [With new keys, names and ports, every host started empty](new-names-and-ports-start-empty.md)
- [A link lost its own delay before its trace gave one](no-access-delay-before-traced-delay.md)
- [A disk that had turned read-only gave no result](no-fetch-from-disk-gone-read-only.md)
- [Hole punching failed below port 32768](no-hole-punching-below-32768.md)
- [No host could be started on a read-only disk](no-host-starts-on-read-only-disk.md)
- [Behind `nat`, IPv6 fragments were joined again](no-ipv6-path-mtu-behind-nat.md)
- [With several links, a socket with no address never learned a path's MTU](no-path-mtu-with-several-links.md)
- [Nothing was taken over from hosts that were started by hand](no-takeover-for-hosts-started-by-hand.md)
- [Nothing was taken over if the host that stayed was down](no-takeover-if-staying-host-was-down.md)
- [`nodes.csv` counted a rerouted packet twice](nodes-count-a-rerouted-packet-twice.md)
- [A lost endpoint's notices went on](notices-of-a-lost-endpoint-go-on.md)
- [`notices.csv` listed a new plan before the old one's `cancelled`](notices-table-cancels-the-new-plan.md)
- [A zero byte hid a JSON file's `error`](nul-byte-hides-json-error.md)
- [Numbered links went to the wrong satellites in joined element files](numbers-miss-satellites-that-share-one.md)
- [An offline run with a controller hung behind a gateway's queue](offline-controller-hangs-behind-gateway-queue.md)
- [A drawn `time.offset` had forwarding state refused](offset-refuses-hypatia-seeds.md)
- [An old result's list hid the user's files from a sweep](old-list-hides-users-files.md)
- [One full disk blocked every takeover](one-full-disk-blocks-every-hand-over.md)
- [A run on one host of a cluster had no mirror](one-host-run-has-no-mirrors.md)
- [A one-host run whose disk failed never got a result](one-host-run-with-failed-disk-has-no-result.md)
- [One lost disk counted twice, so its run got no result](one-lost-disk-counts-twice.md)
- [One obstruction map was read again for each endpoint](one-map-is-read-for-each-endpoint.md)
- [One answer among timeouts had a mean](one-sample-hides-timeouts.md)
- [An uplink's rate of 0 hid the hole that followed in the downlink](one-way-down-hides-a-hole.md)
- [Hosts that left the file did not hand over their open mirrors](open-mirrors-are-not-handed-over.md)
- [Beside a host of another version, `fetch` called saved results `not saved`](other-version-unsaves-results.md)
- [An `--out` with the user's own `runs/` was not watched](out-with-runs-folder-unwatched.md)
- [Without root, a program with a capability lost output](output-cut-if-program-has-capability.md)
- [A mirror whose holder restarted was not made again](outside-mirrors-never-come-back.md)
- [An oversized packet with a TTL of 1 was blamed on `eth0`](oversize-ttl-1-blames-eth0.md)
- [Packets overtook others on a link that was down as its delay ended](overtaking-after-a-short-down.md)
- [A link that a controller may cut forgot its order in a short `down`](overtaking-on-a-link-that-orders-may-cut.md)
- [With two links, a program's own default route was ignored](own-default-route-ignored-with-links.md)
- [Before a trace's first delay, ground links and `links.csv` lacked the link's own](own-delay-before-a-trace-is-still-missing.md)
- [A table of packets refused `1000000.0`](packet-table-refuses-whole-floats.md)
- [Packets went round the sky while a LAN was down](packets-circle-while-lan-is-down.md)
- [Long names and narrow screens cut off the pages' figures](pages-cut-off-figures.md)
- [Two of the pages' keys could not be read](pages-keys-unreadable.md)
- [The manual gave a pair's subject with another arrow than the tables](pair-subject-differs-from-manual.md)
- [`dead_next_hop` was greater than `no_link` after a partition](partition-counts-dead-next-hops-twice.md)
- [Both sides of a partition counted the same users](partition-counts-users-twice.md)
- [Both sides of a partition added to `buckets.csv`, `nodes.csv` and `seconds.csv`](partition-doubles-buckets-and-nodes.md)
- [A cut-off host's links had twice their rate](partition-doubles-link-loads.md)
- [After a cut, `synthetic.skipped` counted births twice](partition-overcounts-skipped.md)
- [The summary had a cut-off host's handovers](partition-summary-has-other-sides-handovers.md)
- [`skein path --format why` to a fleet crashed](path-why-to-fleet-crashes.md)
- [A pause of 2.3 s was once only `late`](pause-at-the-deadline-is-only-late.md)
- [The test of a killed fetch failed now and then](paused-fetch-test-is-unsteady.md)
- [A result whose pieces were on different read-only disks could not be fetched](pieces-on-read-only-disks-cannot-be-fetched.md)
- [A 16-bit obstruction map was partly read as clear](png-16-bit-map-misread.md)
- [A LAN port's lower MTU made a run `degraded`](ports-mtu-blamed-on-emulator.md)
- [Printed output took the room of the last records](printed-output-takes-the-reserve.md)
- [Leaving Python's `with` block hid a bad end](python-block-hides-a-bad-end.md)
- [`Endpoint()` asked through the application's proxy](python-endpoint-asks-through-proxy.md)
- [One Ctrl-C in Python could leave `out` empty](python-one-ctrl-c-counts-as-two.md)
- [Python's `replay()` gave no warning of a difference](python-replay-is-silent.md)
- [A sweep's table could not be read in chunks](python-sweep-table-chunksize.md)
- [`table(name, chunksize=5)` raised AttributeError](python-table-chunksize.md)
- [A row that gave a grid's link a rate kept it up over the poles](rate-row-undoes-polar-cutoff.md)
- [`--set` of a dish's rate did nothing under a trace](rate-that-is-set-under-a-trace.md)
- [A host with a new address forgot its removals](readdressed-host-forgets-removals.md)
- [A real Reno flow lost to background users](real-reno-loses-to-users.md)
- [A container that was attached again could not be reached](reattached-container-unreachable.md)
- [A deserted run got no result once its last host had been replaced](rebuilt-cluster-strands-a-deserted-run.md)
- [The halves of a split cluster deleted each other's results when they were joined](rejoined-halves-destroy-each-others-runs.md)
- [A run at its limit on open files lost the output of all its applications](relay-dies-of-its-inlets.md)
- [A host that had given all its work away could still stop the run](relieved-host-stops-the-run.md)
- [After a disk had failed, a new mirror got no further records](remade-mirror-gets-nothing-from-failed-disk.md)
- [A new mirror hardly caught up on a busy link](remade-mirror-starves-on-a-busy-link.md)
- [A removed run in a backup was skipped with no word](removed-run-in-backup-gets-no-warning.md)
- [A rename during a look at the folder deleted the file from its mirrors](rename-during-a-look-empties-mirrors.md)
- [Renaming a checkpoint on its way dropped its last whole version](renamed-checkpoint-drops-last-whole-version.md)
- [A new mirror's beginning of a renamed file displaced the whole one](renamed-file-lost-to-remade-mirror.md)
- [After the cluster's folder was renamed, replaced hosts were left running](renamed-folder-leaves-old-hosts-running.md)
- [Packets for a device's former address were `delivered`](renumbered-device-delivered-to-nobody.md)
- [A repeated JSON key gave its last value](repeated-json-key-takes-last.md)
- [Replacing machines under their old names lost results](replaced-machine-loses-results.md)
- [A replay delivered what the receiver had refused](replay-delivers-what-eth0-refused.md)
- [The report left out events after the 1,000th](report-drops-later-events.md)
- [The report said that users' goodput was over the whole run](report-misnames-users-figures.md)
- [The report's queues were wrong with long epochs](report-plots-wrong-with-long-epochs.md)
- [A rerun sent the queues that a lost host had taken with it](rerun-keeps-a-lost-hosts-queues.md)
- [A reset loses a host despite a relay](reset-loses-a-host-despite-a-relay.md)
- [Each restart of a cluster added copies](restart-fills-disks-with-copies.md)
- [A holder that keeps restarting fills the disk of a run's host](restarting-holder-fills-the-runs-disk.md)
- [A healthy host was lost if it had given its satellites away and still held a long queue](resting-host-holds-a-long-queue.md)
- [A restore lost a later revision's files with no word](restore-drops-a-revision-in-silence.md)
- [`skein runs` skipped restored runs with no word](restore-skips-runs-in-silence.md)
- [A sweep did not warn of a stale mapping if the run put the bytes back](restored-file-goes-stale-in-silence.md)
- [A result was saved without a hung host's mirrors](result-saved-while-outside-mirrors-open.md)
- [Runs that an edit had broken were not done again](resume-keeps-runs-of-broken-file.md)
- [A resumed sweep compared arms of two releases](resumed-sweep-mixes-releases.md)
- [Each retry of a failed `rm last` removed one more run](retried-rm-last-removes-earlier-runs.md)
- [A returning host removed a result from its former peers' new disks](returning-host-removes-result-of-reinstalled-peers.md)
- [A host that came back removed the cluster's saved results](returning-host-removes-saved-results.md)
- [A host that took another's place wrote a second result](returning-host-writes-second-result.md)
- [A link that came back had twice its rate](returning-link-doubles-its-rate.md)
- [A run that was removed while a host was being added came back broken](rm-after-adding-a-host-leaves-a-broken-run.md)
- [On a full btrfs, `rm` destroyed a run and could not finish](rm-fails-on-full-btrfs.md)
- [`rm` stopped at an unknown id, and `rm ID last` could take two runs](rm-stops-at-an-unknown-id.md)
- [Rotating two files removed one from both mirrors](rotation-in-a-second-walk-empties-mirrors.md)
- [Two times that round alike ran as two arms](rounded-values-make-twin-arms.md)
- [Routers had names only over an endpoint's first link](routers-unnamed-on-later-links.md)
- [A short row in one arm changed its outages](row-in-one-arm-unpairs-outages.md)
- [A sample drops too many real packets behind a busy link](sample-drops-too-many-behind-a-link.md)
- [A client aborts as it ends](a-client-aborts-as-it-ends.md)
- [A sample moves a long queue by chance](sample-moves-a-long-queue-by-chance.md)
- [A `valid` run gave a synthetic loss that slack or chance had moved](unsure-synthetic-shares.md)
- [Under slack, a full cold link passed a move on to a pair's queue](cold-link-passes-on-a-move.md)
- [Whole flows met lumps at a busy bucket before the pair's path](whole-flows-meet-lumps-upstream.md)
- [A lead drops too many real packets behind a cold link](lead-drops-too-many-behind-a-cold-link.md)
- [A link that turns hot has all its tokens](link-turns-hot-with-all-its-tokens.md)
- [A summary reaches a trailing uplink early](summary-reaches-a-trailing-uplink-early.md)
- [A managed queue turns hot with no history](managed-queue-turns-hot-with-no-history.md)
- [A lead meets a backlog that real packets had drained](a-backlog-that-real-packets-had-drained.md)
- [Under a lead, a paced pair falls into step with a full queue](paced-pair-falls-into-step.md)
- [Under a lead, a link forgets its stragglers](a-link-forgets-its-stragglers.md)
- [A cold uplink's queue never reaches the front](cold-uplinks-queue-never-reaches-the-front.md)
- [A sample shares out a full queue's loss wrongly](sample-misdivides-a-full-queues-loss.md)
- [Samples above a table's header were dropped as titles](rows-above-named-header-dropped.md)
- [A run fell far behind, and was not stopped](run-far-behind-is-not-stopped.md)
- [A run that outlasted its forwarding state kept the last routes](run-outlasts-hypatia-folder.md)
- [Satellites' traffic chose its gateway without `[routing]`](satellite-traffic-ignores-routing.md)
- [A container's second attachment had no routes](second-attach-gives-no-routes.md)
- [A second cluster took the first one's data folders](second-cluster-takes-first-ones-folders.md)
- [A second cluster still took the first one's data folders](second-cluster-takes-folders-by-stale-note.md)
- [A host's death stopped the run as behind](second-hand-wait-stops-the-run.md)
- [A second live event made a notice late](second-live-event-makes-notice-late.md)
- [Offline, `seconds.csv` put real packets in the wrong seconds](seconds-table-misdates-real-packets.md)
- [A server's `/link` left out an event's `delay`](server-link-omits-event-delay.md)
- [Packets to a server still overtook others if its delay fell twice](server-link-reorders-after-two-falls.md)
- [Packets to a server overtook others when a delay ended](server-link-reorders.md)
- [A server's `/link` said `up` in the last epoch of a `down`](server-link-says-up-while-down.md)
- [An event's delay at a server vanished behind a trace](servers-delay-vanishes-behind-a-trace.md)
- [`--set ' presets=[...]'` was ignored](set-presets-after-a-space-ignored.md)
- [Routers learned of a failure as its `down` ended](setup-cuts-convergence-short.md)
- [A real flow's share beside users turned on its phase](share-turns-on-phase.md)
- [A short cut lost one of eight hosts](short-cut-loses-a-host-of-eight.md)
- [A cut of nearly the timeout could lose a host on crowded cores](short-cut-loses-a-host-on-crowded-cores.md)
- [Rounding to epochs changed the rows of tables](short-gap-between-contacts-vanishes.md)
- [Holes of under a second hid a log's outages](short-holes-hide-outages.md)
- [`skip` left out the lines that had no timeout](skip-drops-the-healthy-lines.md)
- [`skip` dropped a JSON line for a total that it only held](skip-drops-whole-json-lines.md)
- [`skip = ""` dropped `1,234` and `>5000`](skip-gaps-drops-largest-samples.md)
- [`skip` did not apply to a file's only JSON line](skip-ignored-in-one-json-line.md)
- [`skip` ignored an outer row's own key](skip-ignores-key-of-outer-row.md)
- [In JSON Lines, `skip` kept a total if the pointer had `*`](skip-keeps-total-line.md)
- [`skip` missed an inner key of a line that has rows](skip-misses-nested-key-in-line.md)
- [`skip` never saw strings in JSON lists](skip-misses-strings-in-lists.md)
- [`synthetic.skipped` lacked a lost host's share](skipped-lacks-a-lost-hosts-share.md)
- [A removed run came back if an old host started late](slow-heir-revives-removed-run.md)
- [A slow `status` had the larger side down](slow-status-has-the-larger-side-down.md)
- [Small objects overstated goodput](small-objects-overstate-goodput.md)
- [A socket that was given standard output's flags stayed blocking](socket-with-outputs-flags-blocks.md)
- [After a crash, one sparse file kept all output out of the result](sparse-file-keeps-output-from-result.md)
- [A result with a sparse file could not be fetched](sparse-file-result-cannot-be-fetched.md)
- [The halves of a split cluster were taken for one](split-with-same-file-name-destroys-results.md)
- [A reordered user kept a reduction that it should have undone](sprayed-user-collapses-in-some-seeds.md)
- [A stale holder wrote another result once the latecomer was dropped](stale-holder-writes-another-result-after-a-drop.md)
- [A holder that died in a one-host run wrote another result for it](stale-mirror-writes-another-result.md)
- [A machine's stall failed the controller](stall-fails-the-controller.md)
- [A stall in the set-up ended a run of several hosts](stall-in-set-up-ends-the-run.md)
- [A stall with nothing in flight left a run `valid`](stall-with-nothing-in-flight-is-valid.md)
- [A stall that the run rode out ended `exec` and `attach`](stall-within-timeout-ends-exec.md)
- [Beside a stalled disk, `fetch` called saved results `not saved`](stalled-disk-unsaves-results.md)
- [The report's stalls read as one number](stalls-read-as-one-number.md)
- [Nothing ended a long drain](stop-waits-for-long-queues.md)
- [A holder that was stopped vouched for a run that went on](stopped-holder-vouches-for-a-live-run.md)
- [A host that was stopped in mid-run wrote a second result](stopped-run-host-writes-second-result.md)
- [A stopped run's last rows in `buckets.csv` read low](stopped-runs-last-bucket-reads-low.md)
- [A stored scenario's dated routes moved with no warning](stored-routes-move-without-warning.md)
- [A stored scenario's trace changed its meaning](stored-trace-changes-its-meaning.md)
- [A stray FIN passed `nat` with its private address](stray-fin-leaves-with-private-address.md)
- [`apps` lacked a lost host's applications](summary-lacks-a-lost-hosts-applications.md)
- [After a kill, `status` had a healthy host down](survivors-disagree-on-a-death.md)
- [Without root, a sweep's run could not change another user's temporary file](sweep-cannot-change-others-temporary-file.md)
- [A sweep's result lacked some changed scratch files](sweep-drops-changed-file.md)
- [A sweep's run could not walk a folder with the store in it](sweep-folder-loops-at-the-store.md)
- [A sweep lost the files in `$TMPDIR` if that was `/dev/shm`](sweep-loses-files-in-tmpdir-dev-shm.md)
- [A sweep's run missed its own change through a mapping or a hard link](sweep-reads-stale-mapping.md)
- [A sweep's run misses what an outside program writes to an old file](sweep-run-misses-outside-writes.md)
- [A takeover passed on no removals if any host had moved on](takeover-drops-tombstones.md)
- [Hosts that left a read-only disk took a run's only records with them](takeover-leaves-read-only-records-behind.md)
- [A takeover left a saved result on one machine's disk](takeover-leaves-result-on-one-disk.md)
- [All three copies of a result could be on one disk](three-copies-on-one-disk.md)
- [Three tests failed under heavy outside load](three-tests-failed-under-outside-load.md)
- [Under `routing.balance`, ties thinned the load along a path](ties-thin-balanced-along-load.md)
- [A server whose gateway was down lost its ICMP answers](too-big-answer-lost-when-gateway-down.md)
- [A traced delay absorbed an event's delay on a gateway or between satellites](trace-absorbs-a-routers-delay.md)
- [A trace's cell for both ways changed only one](trace-both-ways-column-goes-one-way.md)
- [A trace's first row held from the run's start](trace-first-row-holds-from-zero.md)
- [A traced dish lost its endpoint's `handover` table](traced-dish-ignores-endpoints-handover.md)
- [Before a trace's first delay, a ground link took 0.13 ms too long](traced-ground-link-adds-least-delay.md)
- [A ground link's own delay was a floor to its trace](traced-ground-link-keeps-its-delay.md)
- [A traced link's queue depends on the run's `duration`](traced-queue-depends-on-duration.md)
- [A traced link's rate in a cell was wrong in short epochs](traced-rate-in-short-epochs.md)
- [A list of two numbers was read as one with decimals](tshark-lists-read-as-decimals.md)
- [A turned antenna's queue was passed on at the scenario's rates](turned-antenna-ignores-events-rates.md)
- [Two holders that died in a one-host run can write another result for it](two-stale-holders-write-another-result.md)
- [Of two `cluster up` at once over ssh, one failed](two-ups-over-ssh-collide.md)
- [A number in a typed table became the whole table's text](typed-table-becomes-text.md)
- [Unanswered pings beside a rate made no outage](unanswered-pings-beside-a-rate-vanish.md)
- [A varied rate was accepted under a trace that starts at 1 ms](undone-rate-accepted-if-trace-starts-after-zero.md)
- [A mistyped variable in a table was taken](unknown-variable-not-refused.md)
- [Traffic with no satellite vanished after a host's loss](unlinked-traffic-vanishes-after-loss.md)
- [An unquoted comma moved a row's values by one column](unquoted-comma-shifts-measure.md)
- [Without root, a sweep kept untouched files that their owner cannot read](unreadable-inputs-copied-into-results.md)
- [One tombstone that could not be read blocked `runs` and `run`](unreadable-tombstone-blocks-the-store.md)
- [An unrelated change altered a cell's packets](unrelated-change-alters-a-cell.md)
- [Hosts with a read-only disk could not hand over a run's records](unsealed-records-are-not-handed-over.md)
- [32 logins at once were too many for a jump host](up-fails-through-a-jump-host.md)
- [`cluster up` stopped halfway when hosts traded ports](up-fails-when-hosts-trade-ports.md)
- [Hosts that were only ever started by hand got empty twins](up-forgets-hosts-started-here.md)
- [`cluster up` waited for ever for a hung machine](up-hangs-on-a-hung-machine.md)
- [`cluster up` exited 0 while every saved result was missing](up-is-content-with-every-result-gone.md)
- [`cluster up` exited 0 with saved results missing](up-is-content-with-results-missing.md)
- [`cluster up` stopped hosts that it could not start again](up-names-one-unreachable-host.md)
- [`cluster up` took a piece of a saved run for its result](up-passes-a-saved-run-that-is-now-a-draft.md)
- [Background users collapsed when their packets were reordered](users-collapse-when-reordered.md)
- [A user's file was taken for skein's by its name](users-file-taken-for-skeins-unwatched.md)
- [Users' loss under 0.1% seemed twofold off](users-loss-twofold-off.md)
- [A variable that only a comment named could be varied](variable-in-a-comment-can-be-varied.md)
- [A variable could not name a preset](variable-in-presets-refused.md)
- [A variable's value was run as code in `routing.controller`](variable-runs-as-code-in-controller.md)
- [Varying a default did nothing if every endpoint had its own](varied-default-that-nothing-takes.md)
- [Varying an endpoint's `handover.outage` did nothing beside its dish's own](varied-handover-reaches-no-dish.md)
- [Varying a loss did nothing under a trace](varied-loss-undone-by-a-trace.md)
- [A row with a rate of 0 counted as an answered ping](zero-rate-row-hides-unanswered-pings.md)
- [Rows with a rate of 0 made every gap between pings an outage](zero-rate-rows-make-every-ping-gap-an-outage.md)

## Fixed in 0.6.0

- [Tiny segments that were joined held their endpoint up for 0.5 s](tiny-joined-segments-are-refused.md)
- [An ended link's packets outran the lookahead](ended-link-outruns-the-lookahead.md)
- [A LAN had no broadcast address](lan-has-no-broadcast-address.md)
- [A route could not name an endpoint's next hop](next-hop-cannot-be-named-in-a-route.md)
- [A packet that an endpoint's own rule routes elsewhere was recorded as dropped](policy-routed-packet-shares-a-failed-search.md)
- [A route's options did nothing with several links, or on a device](route-options-ignored-with-several-links.md)
- [The wait for a slow host's relief excuses 30 s](relief-excuses-thirty-seconds.md)
- [A file that was renamed twice was sent to its mirrors again](file-renamed-twice-is-sent-again.md)
- [A user whose packets take several ways gets twice what Linux does](sprayed-user-outruns-linux.md)
- [skein advised a lower `--scale`, which changes real packets' answers](advised-scale-changes-the-answer.md)
- [Containers with their own boot ids made one disk count as three](one-disk-counts-as-three.md)
- [With a forced terminal, `cluster up` printed the hosts' private keys](forced-terminal-prints-hosts-keys.md)
- [A deserted run got no result if a host that was down throughout was dropped](dropped-idle-host-leaves-run-unsaved.md)
- [A removed run could come back with a host that had handed over](removed-run-returns-with-an-old-host.md)
- [A sweep's run could miss its own change through a mapping of an old file](sweep-maps-stale-temporary-file.md)
- [Without root, a sweep's run could not change another user's huge temporary file](sweep-cannot-change-huge-temporary-file.md)
- [A sweep's run could not reach a socket that had been linked into place](sweep-misses-a-listening-socket.md)
- [A sweep counted a run whose download had failed](sweep-counts-a-failed-download.md)
- [A run that real packets overloaded was told to stop other work](real-overload-blamed-on-other-work.md)
- [The live view's loss counted only packets that had ended](live-loss-counts-only-ended-packets.md)
- [`handovers.csv` had more rows than the summary counted](handovers-table-outruns-the-summary.md)
- [A jittery log of pings lost nothing](jittery-ping-log-loses-nothing.md)
- [A ping log's spikes vanished](ping-logs-spikes-vanish.md)
- [A log or a track that ended before the run held in silence](log-ends-before-the-run.md)
- [A GeoJSON or NMEA track was told to add a header](track-format-told-to-add-a-header.md)
- [A lower MTU at an attached veth's other end was blamed on skein](veth-peers-lower-mtu-blamed-on-emulator.md)
- [An attached container's packets went round the sky](attached-container-goes-round-the-sky.md)
- [`attach` corrupted the counter of Accurate ECN](attach-corrupts-accurate-ecn.md)
- [A repeated log's round had the wrong length](repeated-log-has-the-wrong-length.md)
- [Slow links share one thread](slow-links-share-one-thread.md)
- [Slack's taper overfilled nearly full links](slacks-taper-overfills-links.md)
- [A sweep gave a throughput of 0 to a pair that an arm does not have](sweep-invents-zeros-for-absent-pairs.md)
- [`last` passed over a draft that had been saved](last-passes-over-an-adopted-draft.md)
- [A resumed sweep gave up as soon as its hosts restarted](resumed-sweep-gives-up-at-a-restart.md)

## Fixed in 0.6.1

- [A run's start read the whole store](a-start-reads-the-whole-store.md)
- [Endpoints that an arm lacked had a throughput of 0](absent-endpoints-have-throughput-zero.md)
- [An accepted event made a sampled result unreplayable](accepted-event-makes-a-sample-unreplayable.md)
- [The advice on lumps was a dead end](advice-on-lumps-is-a-dead-end.md)
- [The lead that `check` advised was used up](advised-lead-is-used-up.md)
- [`run` refused the sample that was advised](advised-sample-is-refused.md)
- [`skein check` did not give the exact check's cost](check-command-omits-the-checks-cost.md)
- [`check` found no sample for a single call](check-finds-no-sample-for-one-call.md)
- [The check saw no error in probes](check-ignores-traceroute.md)
- [`check` passed an arm that could not run](check-misses-an-arms-mistake.md)
- [`check` left out the memory of many events, and of reading a trace](check-misses-the-memory-of-large-inputs.md)
- [`check` missed the worst pair](check-misses-the-worst-pair.md)
- [A check on a matrix's `delay p99` could never pass](check-on-a-matrixs-p99-never-passes.md)
- [The check passed a loss that was spread over many pairs](check-passes-a-loss-spread-over-many-pairs.md)
- [`check` passed an image that `run` refused](check-passes-an-image-that-run-refuses.md)
- [A sweep began with an arm that no run accepts](check-passes-slack-without-lead.md)
- [A city with an unknown country got a misleading hint](city-in-an-unknown-country.md)
- [`cluster up` wrote a host's key to `$TAPE`](cluster-up-writes-keys-to-tape.md)
- [Pings stamped in whole seconds lost their losses](coarse-ping-times-lose-the-losses.md)
- [Ctrl-C waited for an image's unpacking](ctrl-c-waits-for-an-images-unpacking.md)
- [Nothing heeded a stop until a whole lead was worked out](ctrl-c-waits-for-the-whole-lead.md)
- [Source-routed segments that skein cut had wrong checksums](cut-segments-get-a-wrong-checksum.md)
- [`cluster down` could not save a run on hosts that were due to restart](down-cannot-save-before-a-restart.md)
- [A replaced machine that came back ended healthy runs](dropped-host-cuts-live-runs-short.md)
- [A dropped host deleted a run that had been restored](dropped-host-deletes-a-restored-run.md)
- [Debian 12's own kernel was never steered](eight-downloads-are-late-before-linux-6.6.md)
- [An image with `ENTRYPOINT [""]` did not start](empty-entry-point-is-run.md)
- [After a stop, the check left out the largest errors](end-with-hides-the-largest-errors.md)
- [Images shared the machine's /dev/log](endpoints-images-share-one-dev-log.md)
- [`replay --exact` kept a sampled run's routing](exact-replay-keeps-sampled-answers.md)
- [Examples left `lag_ns` out of a packet's delay](examples-leave-out-the-lag.md)
- [`skein exec` dropped what a child printed after its command had ended](exec-drops-a-background-childs-output.md)
- [A flow near a packet a nanosecond offered a quarter too little](fast-flow-sends-a-quarter-too-little.md)
- [A firewall turned a device's outage into a hidden delay](firewall-holds-packets-for-a-down-device.md)
- [An application that forked to the limit ended a run of root's](forking-application-ends-a-roots-run.md)
- [Packets for a port that was forwarded to a dead device were `delivered`](forwarded-port-to-a-dead-device-is-delivered.md)
- [Gateways past a satellite's 250 lost all their traffic under `valid`](gateways-crowded-off-a-satellite.md)
- [Halyard's download was 3 ms off under a sample](halyard-sample-is-3-ms-off-under-valid.md)
- [`cluster up --here` checked nothing](here-ignores-verify.md)
- [A host that stepped back to an old file ended a live run](host-back-on-an-old-file-ends-a-live-run.md)
- [Hosts crashed as a run's edge was destroyed](hosts-crash-after-a-run.md)
- [What an application printed to /proc/1/fd/1 was lost](image-output-by-proc-1-is-lost.md)
- [Without root, an image's root owned none of its files](image-root-owns-none-of-its-files.md)
- [An image's own proxy variables were removed](images-own-proxy-variables-are-removed.md)
- [Endpoints shared /etc/gai.conf and /etc/host.conf](images-share-one-gai-conf.md)
- [`killall` in an image ended other endpoints' programs](killall-in-an-image-ends-other-endpoints-programs.md)
- [A result was `valid` though an application's file was gone](latest-revision-is-valid-without-its-output.md)
- [With a lead, `nodes.csv` counted both sides of a partition](lead-counts-both-sides-of-a-partition.md)
- [A lead counted traffic after the run's stop](lead-counts-traffic-after-the-runs-end.md)
- [A lead forgot a backlog that real packets had built](lead-forgets-a-backlog-that-real-packets-built.md)
- [A lead forgot traffic that was still on its way](lead-forgets-traffic-on-its-way-after-its-stop.md)
- [A lead lost the load as a link turned hot](lead-loses-the-load-as-a-link-turns-hot.md)
- [A lead lost too few at an overloaded link](lead-loses-too-few-at-an-overloaded-link.md)
- [A lead missed a burst between two summaries](lead-misses-a-burst-between-summaries.md)
- [A lead missed the drops of a short queue](lead-misses-drops-at-a-short-queue.md)
- [With a lead, thousands of listed pairs stopped a run](lead-with-many-pairs-falls-behind.md)
- [Under a lead, a light pair's loss is off behind cold links](light-pair-behind-cold-links.md)
- [A link passed at most one packet a nanosecond, whatever its rate](link-passes-only-one-packet-a-nanosecond.md)
- [A live event escaped slack's verdict](live-event-escapes-slacks-verdict.md)
- [The handover of a long queue got a healthy host cut off](long-uplink-queue-loses-a-healthy-host.md)
- [A looped ping log kept only its first run](looped-ping-log-keeps-only-its-first-run.md)
- [A loop of ping read an outage as a pause](looped-ping-reads-an-outage-as-a-pause.md)
- [A matrix took a gateway for a group](matrix-end-takes-gateway-before-group.md)
- [Letter case counted in accented letters](matrix-letter-case-stops-at-accents.md)
- [A matrix took an endpoint's name for a city](matrix-takes-an-endpoint-for-a-city.md)
- [Stores in memory, or on one NVMe drive, counted as three disks](memory-counts-as-a-disk.md)
- [Hosts that had yet to hear of a new one concluded its run](new-hosts-live-run-is-concluded.md)
- [`--no-moves` left hosts without satellites](no-moves-leaves-hosts-without-satellites.md)
- [A number in a variable could not be an image's argument](number-variable-in-image-args-is-refused.md)
- [More seeds for one arm of a sweep over images were refused](one-arm-of-an-image-sweep-is-refused.md)
- [A host with a former file called one copy saved](one-copy-is-saved-on-three-hosts.md)
- [One record of over 64 MiB aborted its host](one-large-record-aborts-the-host.md)
- [Other users' downloads halved a flow's acknowledgements](other-downloads-halve-a-flows-acks.md)
- [A wait for a core was put down to load](other-work-blamed-on-load.md)
- [A run of listed packets never took over from a lost host](packets-run-never-takes-over.md)
- [A pair's counters started again within a run](pair-counters-restart-within-a-run.md)
- [One ping stood for a minute in which none was sent](pause-in-a-ping-log-holds-one-sample.md)
- [The payloads of packets that a host had no room for were never freed](payloads-of-dropped-packets-pile-up.md)
- [A ping log forgot the outages at its ends](ping-log-forgets-outages-at-its-ends.md)
- [Replayed pings lost twice what the log did](ping-logs-holes-lose-twice.md)
- [A pause beside lost pings became an outage](ping-pause-beside-losses-becomes-an-outage.md)
- [Pings in flight became an outage with no end](pings-in-flight-become-an-endless-outage.md)
- [What was printed after a disk error was stored, and left out](printed-output-after-a-disk-error-is-thrown-away.md)
- [Python's `stop()` cut the check short](python-stop-cuts-the-check-short.md)
- [Packets of one instant shared a draw of loss](random-loss-takes-whole-sends.md)
- [skein dropped packets that a rule would have led past a device that was down](redirected-packets-are-dropped-by-skein.md)
- [Recording buckets changed a lead's replay](replay-with-buckets-changes-a-lead.md)
- [The report did not say that packets were rough](report-hides-rough-packets.md)
- [`rm` freed no room during the scan](rm-frees-nothing-during-the-scan.md)
- [`rm` removed a run that was under way on a new host](rm-takes-a-new-hosts-live-run.md)
- [A route that ended with no news kept its options](route-that-ends-unannounced-keeps-its-options.md)
- [A sample added delay on terminals' links](sample-adds-delay-on-terminals-links.md)
- [A sample added loss on terminals' links](sample-adds-loss-on-terminals-links.md)
- [Lost packets diluted a sample's estimate](sample-estimate-is-diluted-by-lost-packets.md)
- [A sample gave a hot link the wrong load](sample-feeds-a-hot-link-the-wrong-load.md)
- [A sample forgets a backlog when routes change](sample-forgets-a-backlog.md)
- [A sample lost 30% for none after a change of routes](sample-loses-30-percent-for-none-after-a-route-change.md)
- [A sample lost too many in outages](sample-loses-too-many-in-outages.md)
- [A sample misled a controller](sample-misleads-a-controller.md)
- [A sample shared a full satellite's loss wrongly](sample-misshares-full-satellites-between-sizes.md)
- [A sample's noise set off the balancer](sample-noise-sets-off-the-balancer.md)
- [A sample wrote past the end of a block on the heap](sample-overruns-the-heap.md)
- [Under tini, dumb-init or `timeout` a program got SIGINT twice](second-sigint-under-tini-loses-the-results.md)
- [A second sweep gave up on a busy cluster](second-sweep-gives-up-on-a-busy-cluster.md)
- [Segments that were on time were joined, with GRO off](segments-are-joined-with-gro-off.md)
- [With a short lead, a broken link made packets hundreds of milliseconds late](short-lead-has-no-detour.md)
- [Slack lost too many](slack-loses-too-many.md)
- [Slack moved the loss with nothing displaced](slack-loss-far-off-with-nothing-displaced.md)
- [Slack mistimed the load that real packets met](slack-mistimes-the-load-that-real-packets-meet.md)
- [Slack sent real packets a false burst in each slot](slack-sends-real-packets-a-false-burst-each-slot.md)
- [Slack shifted packets past events](slack-shifts-packets-past-events.md)
- [Slack spared packets at the run's ends](slack-spares-packets-at-the-runs-ends.md)
- [With `split = "packet"`, a packet's path depends on other endpoints' packets](split-by-packet-depends-on-neighbours.md)
- [A stall that outlasted the lead was not named](stall-under-a-lead-is-not-named.md)
- [A stop kept an overloaded run going](stop-prolongs-an-overloaded-run.md)
- [One host's death made the others abort](survivors-abort-after-a-host-is-killed.md)
- [A sweep gave up on a named host that was repairing](sweep-gives-up-on-a-named-host-in-repair.md)
- [A sweep's `inputs` failed on Linux 5.10](sweep-inputs-fail-on-linux-5.10.md)
- [A sweep kept a group that could start nothing](sweep-keeps-a-group-with-a-full-disk.md)
- [A mean left out the run with the large number](sweep-mean-drops-the-run-with-the-large-number.md)
- [A sweep kept trying a host that was cut from its peers](sweep-retries-a-host-that-is-cut-off.md)
- [A takeover waited for slots that are slow to build](takeover-waits-for-whole-flows.md)
- [A thin link lost a healthy host](thin-link-loses-a-healthy-host.md)
- [A translated ping log was refused](translated-ping-log-is-refused.md)
- [Demands that never sent took a sweep's measures](unsent-demands-crowd-out-the-measures.md)
- [A run that never started became `last`](unstarted-run-becomes-last.md)
- [Hosts agreed to restart at an address that they lacked](up-exits-0-and-hosts-die-after-the-run.md)
- [`cluster up` exited 0 over a damaged copy](up-exits-0-over-older-damage.md)
- [Commands failed while hosts restarted themselves](up-fails-while-hosts-restart.md)
- [During a run, `cluster up` exited 0 over missing copies](up-in-a-run-exits-0-over-missing-copies.md)
- [A background user sent a second window as its packet number wrapped](users-packet-number-wraps.md)
- [Checks of the store read cached pages](verify-reads-the-page-cache.md)
- [Viewers' `stalled_ns` wrapped at 2^64](video-stall-time-wraps.md)
- [A wider grid under slack reused no run](wider-grid-under-slack-reuses-nothing.md)
- [`skein stop` failed when another run took its host's port](stop-meets-another-runs-host.md)
