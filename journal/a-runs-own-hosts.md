# A run's own hosts

**Problem.** A host took a run for deserted once every host of its own cluster file had said that it was not in it. A file may be out of date, though. [A replaced machine](bugs/dropped-host-cuts-live-runs-short.md) then ended healthy runs, and so did [hosts that had yet to restart](bugs/new-hosts-live-run-is-concluded.md).

The hard part is that a host which the file lacks may be new, and must be waited for, or dropped, and must not be. Files have no order.

| option | |
|---|---|
| Take nothing from a host that is not in one's file | A host that was added takes runs before the others restart, and saves on them. Old hosts would still conclude its runs |
| A host that its peers' files lack writes nothing | It misses a replacement with the same name, and the old hosts. With a host added during a run, nobody could save it at `cluster down`. Kept only for a host whose peers also have one that it lacks |
| An open mirror shows that a run goes on | A holder that restarts has a torn mirror, and concludes at once |
| Wait for every host that the run names | A dead host could never be dropped |
| Ask every host that the run names, and do without the silent | A stall of 2 s would end the run |
| **Ask them, and do without a silent one only by a file that is later than the run** | Chosen |

Only the last was built.

**The rule.** A run's start holds the name, address and port of each of its hosts. A survey of a run with no result asks those that its own file lacks. One that is in the run keeps it under way. Any other counts as silent, unless this store first had its present file after the run began and no peer's file has that host, or the client of `skein save` or `skein rm` lacks it too. A host that answers with the run's disk is heard, however files spell its address.

The store keeps the time of its file in `store/hosts`, so a restart with the former file rules nobody out.

**Wrong guesses.** A file that was new to a store [passed for a later one](bugs/host-back-on-an-old-file-ends-a-live-run.md), whatever the peers' files had. The operator's word was first kept in memory for good. A refused `skein save` with a former file then let the next stall end the run. It now lasts for that request.

**Limit.** While some host keeps a former file, a deserted run of a dropped host waits for `skein save`. Runs of earlier releases name no hosts.

The simulator's `edits` has these files, restarts, stalls and namesakes. Its hosts do not tell each other their files, so only system tests cover the rules that need that.
