# Every endpoint had the machine's `$HOSTNAME`

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Where that variable is exported, as in a container, programs took all endpoints for one node.

**Cause.** The environment was passed on as it was. `/etc/hostname` and the machine id were already the endpoint's own.

**Fix.** If it is set, it is the endpoint's or the device's name.

**Test.** `test_an_exported_host_name_is_the_endpoints_or_the_devices` in `tests/system/test_rules_of_every_link.py`.
