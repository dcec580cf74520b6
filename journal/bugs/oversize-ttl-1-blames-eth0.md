# An oversized packet with a TTL of 1 was blamed on `eth0`

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** On a ground path it was `eth0_mtu`, though no program had changed anything, and it got no answer.

**Cause.** A packet with that TTL was left for its first router to expire, and a ground path has none.

**Fix.** On such a path the size counts, whatever the TTL.

**Test.** `test_a_ground_path_has_no_router_to_look_at_the_ttl_before_the_size` in `tests/system/test_rules_of_every_link.py`.
