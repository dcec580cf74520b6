# A sweep counts a run whose program failed and exited 0

**Found by** a model, while it wrote the rule for JSON errors.

**How it showed.** A program that cannot connect, says so in its own words, and exits 0 leaves a run that counts. So does one that carries on without a file that `--ignore` kept from it.

**Cause.** A sweep knows a failure by an exit status, by [a JSON error](sweep-counts-a-failed-download.md), by a missing file that `measures` names, or by `failure`.

**Fix.** None yet, and no rule can tell in general: a sound run may print the same bytes. These were weighed again.

| rule | why not |
|---|---|
| Any output on standard error | curl's progress and servers' logs go there |
| Words such as `error` or `failed` | `0 errors` and a failed retry are sound, and programs translate |
| A pair that delivered nothing | That is the true result of an outage, and leaving it out would flatter its arm |

One part is mended: if the failed run lacks a number that the others have, [that number has no mean](sweep-mean-drops-the-run-with-the-large-number.md).

**Test.** `test_a_run_whose_program_only_says_that_it_failed_does_not_count`, in `tests/open_bugs/test_sweeps.py`.

**Cost.** Such a program needs `failure` in `measures`, or a wrapper that exits with its status.
