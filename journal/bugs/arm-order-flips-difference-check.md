# The order of `--arm` turned a difference round

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** "At most 1% more loss" passed, though the new arm lost 49% more.

**Cause.** Arms were in the order of the flags.

**Fix.** They are in the scenario's order.

**Test.** `test_arms_keep_the_scenarios_order`, in `tests/system/test_sweep_truth.py`.

`test_arms_are_paired_by_seed_and_judged_again_without_a_run` used the flags' order to leave an arm with no earlier one. It now names that arm alone.
