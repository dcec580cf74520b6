# More seeds for one arm of a sweep over images were refused

**Found by.** A model, in a check of applications in images.

**How it showed.** After a sweep of arms with `a.tar` and `b.tar`, `--arm old --seeds 1-2` exited with 2, and said that `b.tar` had changed.

**Cause.** Images are neither watched nor copied, but only those of the runs now planned counted as images. A file that is newly watched counts as changed.

**Fix.** The images are the whole sweep's: those of every arm of the scenario, and those that an earlier command had, which the sweep's folder lists. So a narrower `--vary` works too, and another arm's large image does not count against the folder's size.

**Test.** `test_an_image_of_a_sweeps_other_runs_is_no_changed_file` in `tests/system/test_images.py`.

**Cost.** With `--arm`, each other arm is loaded once.
