# A flood on a LAN made another device's packets vanish

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** On a host that steered its endpoints, up to 76% of a device's packets for a server had no row while two other devices flooded each other.

**Cause.** The namespace's `rps_default_mask` stayed set after the link's veth was made. The bridge and its ports inherited it, so all of the LAN's traffic shared one core's backlog. Only the hub's veths had their drops counted.

**Fix.** The mask is cleared once the link has it, which also keeps it from programs' own tunnels. A device's veth can still meet a full backlog, so the audit now counts its drops in both directions. It leaves out those around a down, or under a changed MTU, which are the program's doing.

**What failed.** The count first began at 0. But a new port drops the bridge's multicast until its device is up, so on a busy machine a run with devices was often `degraded` from its start. It now begins once the LAN is made, and `test_what_a_lan_drops_while_a_device_is_not_up_is_no_loss_of_skeins` checks that. It also looked only at the device's MTU, until an independent check by a model lowered the port's.

**Cost.** A host has one more socket for each device, and reads one more file in each audit for each endpoint with devices.

**Test.** `test_a_lan_does_not_share_the_queue_of_the_core_that_its_endpoint_is_steered_to` and `test_what_a_devices_veth_drops_has_rows` in `tests/system/test_devices.py`.
