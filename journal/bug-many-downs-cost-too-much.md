# Many `down`s cost more memory than anyone foresaw

**Found by** independent checks run by models.

## A lost host took the square of its satellites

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

## `check` left out the slots that events start

**How it showed.** With one of 19,600 satellites going down every 0.2 s, `check` named 0.88 GB and the host took 4.0.

**Cause.** Each time at which links change starts a slot, with a route table of its own. Only regular slots were counted, for memory, for the builders' cores and for the processor time.

**Fix.** Memory counts the most such slots that lie within the timeline's lead. Cores count their mean rate over the run, so a short burst may still make link state late, which the verdict reports. `check` now names 4.38 GB.
The slot that a live change starts is not counted: the tables that were built ahead of it are given back first. Counting it would have refused the replay of any run with ten changes a second.

**Not tried.** A shorter lead for routes where slots are dense would save the memory itself, at the price of less slack for the builder.

**Test.** `ItsMemoryIsForeseenWithTheSlotsThatEventsStart` in `tests/unit/model/timeline/timeline_test.cc`.
