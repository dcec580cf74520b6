# A server whose gateway was down lost its ICMP answers

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** A download over a ground link with a lower `mtu` got no byte.

**Cause.** With no router to make it, the answer goes from the server to itself. Only a server at a PoP met itself on the ground, so any other's answer needed its gateway.

**Fix.** Every server meets itself on the ground.

**Test.** `test_a_server_whose_gateway_is_down_is_told_the_mtu_of_a_ground_link` in `tests/system/test_rules_of_every_link.py`.
