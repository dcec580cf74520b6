# Images shared the machine's /dev/log

**Found by** a model, in a check of the clients and connectors.

**How it showed.** As root, an image's syslogd replaced the machine's `/dev/log`, and one endpoint's log had every endpoint's messages.

**Cause.** The machine's `/dev` was mounted whole in each image.

**Fix.** `/dev` is a folder of the layer, in which the machine's devices are mounted one by one. Each application gets terminals of its own, since a mount of `ptmx` alone finds none.

**Test.** `test_new_names_in_dev_and_changes_to_etc_stay_on_their_endpoint`.

**Cost.** A mount for each entry of `/dev`, as an application with an image is prepared.
