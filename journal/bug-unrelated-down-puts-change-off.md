# A `down` that could move no terminal put a change off

**Found by** a model's reading of the code.

**How it showed.** A group had held outages of 40 ms, and a change to it held from 1,390 ms. With a short `down` of a gateway, a server, an idle group or a link in that time, it held from 1,470 ms.

**Cause.** The bound on a terminal's queue took each extra slot to bring an outage, whatever started it.

**Fix.** From format 5 it counts only the events that can hand a synthetic terminal over: a satellite's `down`, and those that may move a cell. Format 4 keeps its times.

**Not taken.** Any satellite's `down` still counts, however far away it is. The bound is worked out as the scenario is read, before there is a sky, and the model's rules now say so.

**Cost.** None. A result has each change's `at`, which a shorter bound leaves alone.

**Test.** `PutOff.OnlyAnEventThatMayHandATerminalOverAddsOutagesToTheWait` in `tests/unit/model/scenario/put_off_test.cc`.
