# Ctrl-C waited for an image's unpacking

**Found by.** A model, in a check of applications in images.

**How it showed.** A stop took 45 s, after which the run started and stopped.

**Cause.** Nothing that reads an image looked for a stop.

**Fix.** While a host prepares a run, each entry and each piece of 64 KiB looks for one. That covers unpacking, copying a root folder and checking a kept copy. The run then does not start, and says why. A stop is not taken for damage to the kept copy.

**Test.** `test_a_stop_does_not_wait_for_an_image_to_be_unpacked` in `tests/system/test_images.py`.

**Cost.** Such a run has no result, where it had an empty one.
