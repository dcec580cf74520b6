# A replaced machine that came back ended healthy runs

**Found by** a model, in a check of the operator's tools.

**How it showed.** h3 had replaced h2, which then started with its former file. It took each run on h3 for deserted, and saved it as `incomplete` for ever.

**Cause.** It had heard from every host of its own file, and took that for every host of the run.

**Fix.** [A run's own hosts](../a-runs-own-hosts.md) are named in its start, and are asked.

**Tests.** `test_a_replaced_machine_that_comes_back_ends_no_run`, and the simulator's `edits`.

**Cost.** A run whose silent host was dropped takes 2 s longer to get its result.
