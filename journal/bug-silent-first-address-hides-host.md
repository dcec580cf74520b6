# A host was out of reach if the first address of its name was silent

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** A name had two addresses, and the first dropped packets, as filtered IPv6 does. Every command said that no host answered.

**Cause.** The first address got the whole deadline.

**Fix.** A further address is tried every 20 ms while the earlier ones are still awaited, and the first to connect is used.

**Test.** `test_a_silent_address_does_not_hide_a_hosts_other_one` in `tests/system/test_moved_host.py`.
