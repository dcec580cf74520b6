# `skein exec` in the background could not be ended

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** `timeout 5 skein exec ...` in a script that ran from a terminal hung for good, and its command went on sending. After `&` it was stopped at once, and `kill %1` did nothing.

**Cause.** It set up and read a terminal whose foreground it was not. The kernel stops a process for that, and SIGTERM was blocked so that it could be passed on.

**Fix.** In the background it asks for no terminal, and reads no input until it is in the foreground.

**Test.** `test_in_the_background_it_goes_on_and_leaves_the_terminal_alone` in `tests/system/test_exec.py`.

**Cost.** A command that began in the background has no terminal even after `fg`.
