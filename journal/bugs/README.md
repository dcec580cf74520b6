# Bugs

Each bug's account says who found it, how it showed, its cause, its fix and its test. It describes the code as it was then, and a later design may have replaced the fix.

Each bug has a page of its own, and an open one is named as in [its test's mark](../../tests/open_bugs/README.md). Those fixed up to 0.5.0 are sections of the page for their cause.

## Open

- [Output can still be dropped past the notifier](output-dropped-past-the-notifier.md)
- [Slow links share one thread](slow-links-share-one-thread.md)
- [Without root, a sweep's run cannot change another user's temporary file](sweep-cannot-change-others-temporary-file.md)
- [Programs can tell that skein has a seccomp notifier](programs-can-tell-the-notifier.md)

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

- [Load along a path scattered where routes split](along-scatters-over-equal-routes.md)
- [An arm dropped an empty table, and could not set a whole one](arm-drops-empty-table.md)
- [The balancer missed an overload on tied routes](balancer-misses-overload-on-tied-routes.md)
- [`check` passed an arm that a run refuses](check-misses-mistakes-in-arms.md)
- [A grid's link that a controller restored stayed up over the poles](controller-undo-lifts-polar-cutoff.md)
- [A dated routing table was moved to start at 0 s](dated-route-table-starts-at-zero.md)
- [An endpoint's setting could reach none of its links](endpoints-setting-reaches-no-link.md)
- [`skein explain` gave the wrong cause while the receiver was down](explain-wrong-cause-while-receiver-down.md)
- [A cut fibre was routed round at once](fibre-cut-skips-convergence.md)
- [A grey obstruction map that was saved as RGB read as clear](grey-map-saved-as-rgb-is-clear.md)
- [Varying a link's `rate` did nothing beside `up_rate`](ground-link-rate-ignored-in-sweep.md)
- [A traced ground link was warned about handovers](ground-link-warned-of-handovers.md)
- [A folder of forwarding state that lacked a file gave other routes](hypatia-folder-lacks-a-file.md)
- [With dilation or an offset, Hypatia's routes applied to another sky](hypatia-state-ignores-dilation.md)
- [One large weight rounded all the others](large-weight-rounds-others.md)
- [A column `to (s)` was read as a satellite](link-table-takes-times-for-satellites.md)
- [A controller's link took the rate of a row that had ended](made-link-takes-ended-rows-rate.md)
- [Numbered links went to the wrong satellites in joined element files](numbers-miss-satellites-that-share-one.md)
- [A table of packets refused `1000000.0`](packet-table-refuses-whole-floats.md)
- [`skein path --format why` to a fleet crashed](path-why-to-fleet-crashes.md)
- [A 16-bit obstruction map was partly read as clear](png-16-bit-map-misread.md)
- [A row that gave a grid's link a rate kept it up over the poles](rate-row-undoes-polar-cutoff.md)
- [A run that outlasted its forwarding state kept the last routes](run-outlasts-hypatia-folder.md)
- [Satellites' traffic chose its gateway without `(routing)`](satellite-traffic-ignores-routing.md)
- [`--set ' presets=(...)'` was ignored](set-presets-after-a-space-ignored.md)
- [Routers learned of a failure as its `down` ended](setup-cuts-convergence-short.md)
- [A traced dish lost its endpoint's `handover` table](traced-dish-ignores-endpoints-handover.md)
- [A number in a typed table became the whole table's text](typed-table-becomes-text.md)
- [A mistyped variable in a table was taken](unknown-variable-not-refused.md)
- [A variable could not name a preset](variable-in-presets-refused.md)
- [A variable's value was run as code in `routing.controller`](variable-runs-as-code-in-controller.md)
