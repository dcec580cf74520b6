# A LAN went on sending to a device's old hardware address

**Found by** a model, in an independent check of the promises.

**How it showed.** A device pinged once, and changed its hardware address. It then got none of a server's 200 datagrams, and all were `delivered`.

**Cause.** The endpoint's entry for its neighbour kept the old address. [An earlier test](new-hardware-address-on-lan-loses-packets.md) changed the address before any was learned.

**Fix.** When a device or the bridge gets a new address, skein empties every entry that had the old one, in the endpoint and all its devices, so that they ask again. For an attached tap it does so in the endpoint.
The bridge also has `arp_notify` and `ndisc_notify`, for attached machines. Those alone would not do: an interface is often taken down for the change, and has no IPv6 address to announce as it comes up.

**What failed.** At first the entries were given the new address. A device that gave back a borrowed one then took its owner's packets with it.

**What is left.** Frames that are sent in the moment before skein hears of the change go to the old address, [as for an endpoint](../logs/admitted-edge.md). Attached machines learn of changes as on any Ethernet.

**Tests.** `test_the_lan_learns_a_new_hardware_address_of_one_that_it_knows` in `tests/system/test_devices.py`, and `test_the_endpoint_learns_a_containers_new_hardware_address` in `test_attach.py`.
