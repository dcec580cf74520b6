# Each host chose its own default congestion control

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** On a machine that does not allow CUBIC, a scenario that names no algorithm ran BBR, and its result's scenario did not say so. Hosts that differ could mix the two in a run, and a resumed sweep in a table.

**Cause.** The default was settled in each endpoint's namespace, after the scenario had been resolved.

**Fix.** `run` and `sweep` settle it once, by the machine that they are started on, and write it into the scenario. A host uses it or refuses with the remedy, and a sweep reuses no run that had another. `in_place_of_cubic` tells hosts that nobody asked for it, so the result keeps its warning. An offline run has no TCP stacks, and names none.

**Cost.** A run that is started on a machine that allows CUBIC is refused by a host that does not.

**Test.** `test_a_results_scenario_names_the_default_that_its_hosts_were_given` in `tests/system/test_congestion_choice.py`. Machines with different lists were not tried.
