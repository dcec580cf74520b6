# A run of listed packets never took over from a lost host

**Found by** a model, in a check of runs at their limits.

**How it showed.** With `--offline --packets`, a killed host's satellites stayed in the routes, and a third of all packets were `host_lost`. `skein event` was refused, because "the run is ending".

**Cause.** A table of packets travels as a replay does, and a replay takes no changes.

**Fix.** Only the replay of a stored run is closed to changes. A table's run still moves no satellites by itself, since with slack that would make its answer depend on the machine.

**Test.** `test_a_run_of_listed_packets_takes_events_and_takes_over_from_a_lost_host`.

**Cost.** None.
