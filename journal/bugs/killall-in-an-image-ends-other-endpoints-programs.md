# `killall` in an image ended other endpoints' programs

**Found by.** A model, in a check of applications in images.

**How it showed.** `kill $(pidof httpd)` on one endpoint also ended another's httpd, under exit 0. On two hosts it did not.

**Cause.** All of a host's endpoints shared one PID namespace. Images' scripts expect one of their own.

**Fix.** Each layer has a PID namespace. Its process 1 is a keeper, which reaps orphans and ends once it is alone after the stop. Commands are still children of the sandbox's init, so signals and statuses go as before. The keeper is killed last, or it would take a pipe's reader with it. Programs outside images still see all of their host's, as they share its files, and the manual now says so.

**Test.** `test_a_program_sees_only_the_processes_of_its_layer` and `test_a_reader_in_an_image_outlasts_a_writer_that_is_killed` in `tests/system/test_images.py`.

**Cost.** One idle process for each layer, and up to 10 ms at the run's end.
