# A LAN port's lower MTU made a run `degraded`

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** Frames that were too long for it had rows `queue_full`, `emulator`.

**Cause.** [The count of a LAN's drops](device-packets-vanish-on-lan.md) looked only at the device's MTU. No release had this.

**Fix.** It looks at the port's too.

**Test.** `test_a_port_whose_mtu_a_program_has_lowered_drops_nothing_of_skeins`.
