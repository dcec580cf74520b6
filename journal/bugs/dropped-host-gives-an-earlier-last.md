# A host that was dropped out of reach gave an earlier run as `last`

**Who found it.** A model, reading the project's documents.

**How it showed.** Of two hosts, one was cut off and taken out of the file. The other saved a run and died. With the old file, `fetch last` then gave the run before, with status 0.

**Cause.** The dropped host still counts on every saved run being on two hosts of its file, so one silent host hides nothing.

**Fix.** `cluster up` already notes beside the keys which hosts it gave up in silence. If one of those answers and another host does not, the client refuses `last`.

**A fault of that fix.** A model that tried to break it put the host back under another file's name. The first note still had it given up, so `last` refused for good. A `cluster up` that succeeds now takes its hosts out of every such note.

**A second fix.** A client with its own earlier copy of the keys has no such note. So stores now tell each other the names in their files. One that is missing from a peer's no longer counts as caught up, and bears no silent host.

**Limit.** That needs one contact since the host was dropped. Without it, the client and the host see bit for bit what they would if the other had only died, and `last` is promised then. A lease that lapses would close this, but `last` would then fail whenever a machine had been down for that long.

**Tests.** `test_a_host_that_was_dropped_out_of_reach_gives_no_earlier_run_as_the_last` and `test_a_dropped_host_that_has_met_the_cluster_since_gives_no_earlier_run_as_the_last`.
