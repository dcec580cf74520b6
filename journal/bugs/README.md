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
