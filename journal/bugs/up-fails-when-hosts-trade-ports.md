# `cluster up` stopped halfway when hosts traded ports

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** It moved one host, and failed with "no access" for the next.

**Cause.** Another host still had the port.

**Fix.** Such an edit is refused before anything changes, with the advice to give `cluster down` first, which stops the hosts at their old ports.

**Test.** `test_hosts_trade_ports_only_by_way_of_down`, in `tests/system/test_edited_cluster_file.py`.
