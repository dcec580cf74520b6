# Packets for a device's former address were `delivered`

**Found by** a model, in an independent check of [the fix for packets that nobody on a LAN receives](delivered-to-nobody-on-a-lan.md), which had left it.

**How it showed.** A device removed its address and stayed up. All 100 datagrams for that address were `delivered`, and nobody received them.

**Cause.** While every device was up, a packet for a device's usual address was taken to arrive.

**Fix.** The gate notices that a device has given up its address.

**Test.** `test_nothing_is_delivered_to_the_address_that_a_device_has_given_up`.
