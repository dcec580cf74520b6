# A LAN had no broadcast address

**Found by** a model, in an independent check of 0.5.1.

**How it showed.** A program that sent to its interface's broadcast address sent to 0.0.0.0, and found no peer.

**Cause.** The kernel does not derive that address from the prefix, and skein gave none.

**Fix.** Every IPv4 address with a subnet is added with its broadcast address.

**Test.** `test_each_member_of_a_lan_has_its_broadcast_address` in `tests/system/test_own_routes.py`.
