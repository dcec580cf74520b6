# A new hardware address on a LAN lost packets

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** For 8 s packets were `delivered` but never arrived, or vanished with no row.

**Cause.** [A fix](devices-fill-the-neighbour-table.md) had entered the neighbours' addresses itself. No release had this.

**Fix.** The entries start empty, and ARP fills them in.

**Test.** `test_a_new_hardware_address_on_the_lan_loses_nothing`.
