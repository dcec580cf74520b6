# A dead host's large output was never stored

**Found by** an independent check run by a model (its `history` part).

**How it showed.** An application wrote 200 MB to a disk of 400 MB, and its host was killed and started again. The other hosts had plenty of room, but the latest revision had 0.1 MB of it.
Output that no host had room for at the run's end likewise stayed where it was, after the others had made room.

**Cause.** Output was offered to other hosts only once, at the end of the run. Later tries used only the host's own disk.

**Fix.** A host offers such output to the others as it starts, and in its upkeep between runs. It deletes the folder once two of them have it.
A host that receives such output surveys the cluster at once, and so adds the revision.

**Failed try.** At first only the offering host surveyed. If the output did not fit on its disk even once, it could not make the revision, and the others would have noticed only at their next survey, up to five minutes later.

**Cost.** Each offer reads the files. After one that fails, a host waits 20 times as long as it took.

**Tests.** `test_a_dead_hosts_output_that_its_disk_cannot_copy_goes_to_those_with_room` and `test_output_that_no_host_had_room_for_goes_to_those_that_make_room`.
