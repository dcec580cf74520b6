# A sweep kept a group that could start nothing

**Found by** a model, in a check of sweeps.

**How it showed.** With a full disk or a cut link in the only group, every try went to that group, and a sound host idled.

**Cause.** A group was kept for as long as its hosts answered the client.

**Fix.** [A host's trouble costs no try](../sweep-retries.md#hosts-that-are-up-and-take-no-run). A group that fails to start a run is broken up.

The finder's case has three hosts, and still exits 5. A result needs three copies while three hosts are up, so with one of them full no group can save one, and nor can `skein run`. The test has four, with runs of three.

**Test.** `test_a_group_with_a_full_disk_takes_the_spare_host`, and `HostPool.AHostThatStartsNothingIsSoonLeftOutAndLaterTriedAgain`.

**Cost.** A failure does not name its host, so finding it can take a failed start for each host of the group.
