# A changed `isl.queue` reused the old run

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** With a slow link in a table, a sweep reported 0% loss for 50%.

**Cause.** A run's name left out " or 1 packet" where a guess said that no link was slow enough for it to matter.

**Fix.** The guess is deleted. It only served to keep the runs of earlier releases, which [are now done again](resumed-sweep-mixes-releases.md).

**Test.** `test_no_two_values_of_a_setting_share_a_run`, in `tests/system/test_sweep_truth.py`.
