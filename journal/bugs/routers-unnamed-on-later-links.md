# Routers had names only over an endpoint's first link

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** traceroute over another link showed bare addresses.

**Cause.** The name was appended to the hosts file of the link that got the answer, and only the first has one.

**Fix.** It goes to the first link's, once.

**Test.** `test_routers_are_named_once_whichever_link_hears_them` in `tests/system/test_rules_of_every_link.py`.
