# Endpoints shared /etc/gai.conf and /etc/host.conf

**Found by** a model, in a check of the clients and connectors.

**How it showed.** A change to either on one endpoint reached all of that host's.

**Cause.** The sandbox had one copy of each.

**Fix.** Each endpoint has its own, as of `resolv.conf`.

**Test.** `test_new_names_in_dev_and_changes_to_etc_stay_on_their_endpoint`.

**Cost.** Two more mounts for each application.
