# A run that lost two machines of three never got a result

**Found by** two independent checks run by a model (the `operator` and `history` parts).

**How it showed.** Two machines went dark in a run, and the client [left the result to the hosts](bug-lone-host-fixes-the-result.md). The two were then taken out of the cluster file, or started on empty folders, as the manual says. `fetch` exited 5 for ever. Release 0.3.0 saved that run.

**Cause.** Hosts [conclude no run](bug-mid-run-disk-gives-rival-result.md) of which two hosts are unfinished, since the client may have had a result saved on those two. Nothing told them that it had not.

**Fix.** A client that leaves the result to the hosts says so, and its host stores the empty object `left-to-hosts`. Any result must then have been written with that host answering, so unfinished hosts no longer bar one.

**Test.** `tests/system/test_hosts_gone_for_good.py`.

**Cost.** A new request (protocol 7).

## Why a dead client's run still cannot lose two disks

Take three hosts of five that have finished a run, and two that come back empty.

1. The client died, and then the two lost their disks.
2. The client was cut off with the two, was told `saved`, and then they lost their disks.

The three have seen the same in both, since a connection that ends does not show that its client has died. In the second, [`fetch` may give no other result](../docs/promises.md#4-saved-survives), so in the first it can give none either.
`fetch --revision latest` reads all that the three have.
