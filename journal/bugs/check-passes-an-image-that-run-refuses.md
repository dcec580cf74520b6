# `check` passed an image that `run` refused

**Found by** a model, in a check of the clients and connectors.

**How it showed.** An unknown `user`, a `command` with no shell, and an image with no program passed `check`. A sweep then tried each such run three times.

**Cause.** Only the host, which unpacks the image, looked at its files.

**Fix.** `check` and a sweep unpack each archive in a temporary folder, and call the host's own code. `run` leaves it to the host.

**Test.** `test_what_cannot_be_run_is_refused`, now also for `check`.

**Cost.** One unpacking for each image, user and way of starting.
