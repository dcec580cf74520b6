# Behind `nat`, IPv6 fragments were joined again

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** A device learned the path's MTU and sent fragments, and all its datagrams were still `too_big`.

**Cause.** With br_netfilter loaded, connection tracking joined the fragments in the bridge, and their size was forgotten.

**Fix.** The endpoint's namespace has `bridge-nf-call-*` off, so a LAN behaves alike with that module and without.

**Test.** `test_a_socket_with_no_address_learns_the_paths_mtu` in `tests/system/test_rules_of_every_link.py`.
