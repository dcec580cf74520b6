# Packets from a link that was down left by another

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** After `ip link set dish down`, a socket that was bound to the dish's address went on sending by `lte`, and lost nothing.

**Cause.** The link's table lost its route with the interface, and the look-up fell through to the main table.

**Fix.** A rule `unreachable` follows each link's own. The address from which a dish calls a fleet had no rule at all, and now has both.

**Test.** `test_nothing_from_the_address_of_a_link_that_is_down_leaves_by_another` in `tests/system/test_rules_of_every_link.py`.
