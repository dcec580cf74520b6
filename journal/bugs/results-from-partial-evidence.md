# A result was settled on the wrong evidence

A command concluded a run from whatever records it could see, so an empty disk or a half-restored backup passed for a lost host. Some of the guards against that then left a run with no result at all.

Today each run has [one first result](../one-result.md), which never changes. Records that turn up later [add a revision](../revisions.md).

## A backup from during a run replaced its saved result

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** A backup that held only a run's `scenario` was merged into a cluster. The hosts gave it an empty `incomplete` result. When a later backup brought the real result, the empty one won, in every store that it reached.

**Cause.** Two mistakes. Anyone who saw every host concluded a run from whatever was there, so an absent part passed for a lost host. And of two first revisions, the one with more copies won.

**Fix.** Only the run's own client may conclude from any records. Anyone else needs each host's part or mirror, or another host's record of losing it (`require_records`).

That alone would leave no result after a power cut in a run's first moments, when no part is synced yet. So each host opens an empty stream, `cut-N`, before the start. It lives in `open/`, which a backup does not copy, and only a crash seals it.

A first revision now records its author. Of two, the client's wins. Next comes one that accounts for every host, and an earlier release's before one that a host has made since. Then comes the one whose records include the other's. If nothing decides, both are kept, and `fetch` names them and exits 5.

**Test.** `one_result_test.cc`, and `test_one_result.py::test_a_backup_from_during_a_run_gets_no_result_of_its_own`.

**Failed tries** on paper: going by inclusion alone. A part that turns up late makes an invented result the larger one.

**Cost.** Each host makes two more small synced files before a run starts. A deserted run whose records are gone for good gets no saved result; `fetch --revision latest` still reads it. Two unit tests that concluded a run from half of its parts now supply them all, or act as its client.

## Hosts that started once on empty folders turned valid results into degraded ones

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** Three hosts of four started without their data volumes. The fourth had parts of runs whose revisions were on the three, and the hosts made new results from those. With the volumes back, about half of the new ones won.

**Cause.** An empty store counted as a witness that a run had no result, and the lower id decided between two first revisions.

**Fix.** As for [a backup from during a run](#a-backup-from-during-a-run-replaced-its-saved-result). The ranking also mends stores in which an earlier release has already written both.

**Test.** `test_one_result.py::test_hosts_that_start_empty_once_change_no_result`, and `one_result_test.cc` for stores that have both.

## `fetch` during a restore gives a result without applications' files

**Found by** an independent check run by a model (its part on the store's fixes).

**How it showed.** While `cp -a` was copying a run's `files-0` from a backup, `fetch` wrote a new first revision, said `valid` and `saved`, and exited 0 with no applications' files. After the copy it gave the real revision, with other bytes. It takes an order of copying in which the revision comes after the parts.

**Cause.** `conclude_with_every_host` asks for an account of each host's part, and looks at damaged objects only if they are revisions. A `files-N` that is half written, or not there yet, is left out.

**Fix.** Nobody but the run's client writes a first revision while a `files-N` is half written, or while a host that recorded an application's exit has none in sight. `fetch` exits 5 until the copy is done.

**Test.** `test_last_and_restores.py::test_a_half_restored_run_gets_no_other_result`.

## A later revision was called saved, though its output was on one disk

**Found by** an independent check run by a model (its `store-fixes` part).

**How it showed.** A dead host came back with 60 MB of output that the others had no room for. `fetch --revision latest` printed `saved` and `3 copies`.

**Cause.** The count was always the first revision's.

**Fix.** `fetch` counts the copies of a later revision's own parts, and says `not saved` if they are fewer. `runs` goes on describing the saved result.

**Test.** `test_a_later_revision_that_is_on_one_disk_is_not_called_saved` in `tests/system/test_output_in_the_store.py`.

**Cost.** One more survey for a run that has several revisions, and a field in protocol 7.

## A disk from mid-run and two empty ones gave a run another result

**Found by** the store's simulator, in its world `strays`. An independent review, run by a model, saw that the failing check had been [narrowed](../simulating-the-store.md#what-strays-once-left-unchecked) and not answered.

**How it showed.** One host was restored from a copy of its whole data folder, taken during a run, and the others started empty. `fetch` gave an `incomplete` result as saved, in place of the one that the client had been given.

**Cause.** A host's torn part and its mirrors accounted for every host of the run, so the hosts concluded it. Nothing asked whether the run had gone on, and been saved on disks that were out of sight.

**Fix.** Three rules, for anyone but the run's client.

1. A saved result is on two disks at least. So at most one host of the run may lack both a whole part and a whole cut.
2. A store can tell that it is a copy. A host's cut, and a note in `attended/`, each hold their own file's birth time, which no program can set. A copied cut is sealed as torn. On a cluster, some host must still have its original note.
3. Revisions go to every host, not to three. Any one disk that is up to date then shows that the run has a result.

**Test.** `test_rival_results.py`. The check in `strays` is whole again, and also covers rounds in which every disk is a copy or empty.
`test_hosts_without_a_copy_name_those_that_they_need` killed every holder of the revision, which is now every host. It now takes the revision from three hosts first, and asserts the same.

**Failed tries.** At first a run was concluded whenever every host had a whole part or cut. The wider `strays` failed 8 of 2,000 seeds, with copies made between the run's end and its save. That is why the note outlives the run.

**Cost.** A run whose client died, and which then loses two of its hosts' disks or has all of them copied before the hosts conclude it, stays `not saved`. `fetch --revision latest` still reads it. A run's start takes three more syncs.

One case cannot be fixed. If no disk is up to date and the run's hosts go back to block-level snapshots, the disks hold exactly what a power cut would have left, and that must give a result. The client's result wins as soon as any copy of it is back.

## A dead client's run had no result while any host was away

**Found by** an independent check run by a model (its `history` part).

**How it showed.** `fetch` exited with 5 though all the run's own hosts were up.

**Cause.** Anyone but the run's client had to take the right to write the result from every host of the cluster.

**Fix.** The run's own hosts are enough when no first revision can be anywhere else. Two things show that. Each of them answers, and [still has the disk](#a-disk-from-mid-run-and-two-empty-ones-gave-a-run-another-result) that it had in the run, so whatever one of them wrote is in sight.
And the host that writes has been up since the run, and has never yielded its right to a host that had not been. Such a host needs every other to yield before it writes, so none has.

**Test.** `test_rival_results.py::test_a_host_that_had_no_part_in_a_deserted_run_is_not_needed`. The simulator checks that no run gets two results.

**Cost.** None. If all of the run's hosts have restarted, none remembers to whom it yielded, and every host is needed as before: one result matters more than a quick one.

## One host's backup gave other results than were saved

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** One host of five was backed up and restored elsewhere. Valid runs were listed as `saved` and `degraded`, with hosts down from 0.0 s.

**Cause.** That host had its own part of every run, but the revision of only some. The absent parts were taken for lost hosts.

**Fix.** As for [a backup from during a run](#a-backup-from-during-a-run-replaced-its-saved-result). Such a run is `not saved`, and `fetch` names the hosts whose records it lacks. The manual now says to back up every host.

**Test.** `OneResultTest.AnAbsentPartIsNotTakenForALostHost`.

## A result was fixed while a host was still storing its output

**Found by** an independent check run by a model (its `operator` part).

**How it showed** After every host had crashed and come back, the result lacked one host's applications' files. Only a later revision had them.

**Cause** A starting host answered its peers before it had turned `unsaved/` into objects, and did not tell them that more was to come.

**Fix** Until its first repair, which follows that step, a host reports the runs in `unsaved/` as not ended.

**Test** `Replicator.ARunHasNotEndedWhileARestartedHostIsStoringItsOutput`.

## A host that woke during the save made `run` say `not saved`

**Found by** an independent check run by a model (its `history` part).

**How it showed.** With `--hosts 3`, a paused host woke while the client looked for hosts to save the result. The client refused its own run as unended, exited 5 and wrote nothing.

**Cause.** The client looked its own run up as it would a user's id, which refused any run that a host was still in.

**Fix.** The client goes straight to concluding, which waits for such a host. If the run was stopped, it also tells the host so, since one that was cut off would go on until `duration`.

**Test.** `test_one_result.py::test_a_host_that_is_back_before_the_save_is_stopped_and_waited_for`.

## `skein runs` fixed a result while a part was damaged

**Found by** an independent check run by a model (its `store-fixes` part). [An earlier fix](#a-deserted-run-that-read-saved-could-not-be-restored-to-a-cluster) had caused it, and no release had it.

**How it showed.** A machine crashed in a run, and one part was damaged later. `skein runs` warned of it, and wrote the run's one result without that part. A sound backup then added only a later revision.

**Cause.** The listing took the host's cut for an account of it, as `fetch` does for a user who asks.

**Fix.** It writes no result while any object of the run is damaged.

**Test.** `test_a_listing_fixes_no_result_while_a_part_is_damaged` in `tests/system/test_store_safety.py`.

## `skein runs` fixed a result while its output waited for room

**Found by** an independent check run by a model (its `store-fixes` part), minutes after [the fix that caused it](#a-deserted-run-that-read-saved-could-not-be-restored-to-a-cluster). No release had it.

**How it showed.** An application wrote 30 MB on a disk with 20 MB to spare, and `skein run` was killed. `skein runs` said that the files could not be saved yet, and wrote the run's one result without them.

**Cause.** The listing looked for unfinished records, and not for unsaved output.

**Fix.** It writes no result while the run has output in `unsaved/`.

**Test.** `test_a_listing_fixes_no_result_while_its_output_waits_for_room` in `tests/system/test_store_safety.py`.

## A deserted run that read `saved` could not be restored to a cluster

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** `skein run` was killed, and `runs` listed its run as saved. A backup of it, merged into a cluster, was `not saved`.

**Cause.** The listing showed the result that `fetch` would write, but wrote none. To a cluster, copies with no result may be from before the run was saved.

**Fix.** A store without a cluster writes the result as it lists a run that was deserted there. It leaves copies alone, since they may still be arriving.

**Test.** `test_a_deserted_run_that_is_listed_as_saved_restores_anywhere` in `tests/system/test_store_safety.py`.

**Failed try.** The first fix asked the listing's own view whether this disk had been in the run. A listing of all runs does not gather that.

## A run that lost two machines of three never got a result

**Found by** two independent checks run by a model (the `operator` and `history` parts).

**How it showed.** Two machines went dark in a run, and the client [left the result to the hosts](sides-of-a-partition.md#a-client-that-was-cut-off-with-one-host-fixed-that-hosts-account-as-the-result). The two were then taken out of the cluster file, or started on empty folders, as the manual says. `fetch` exited 5 for ever. Release 0.3.0 saved that run.

**Cause.** Hosts [conclude no run](#a-disk-from-mid-run-and-two-empty-ones-gave-a-run-another-result) of which two hosts are unfinished, since the client may have had a result saved on those two. Nothing told them that it had not.

**Fix.** A client that leaves the result to the hosts says so, and its host stores the empty object `left-to-hosts`. Any result must then have been written with that host answering, so unfinished hosts no longer bar one.

**Test.** `tests/system/test_hosts_gone_for_good.py`.

**Cost.** A new request (protocol 7).

### Why a dead client's run still cannot lose two disks

Take three hosts of five that have finished a run, and two that come back empty.

1. The client died, and then the two lost their disks.
2. The client was cut off with the two, was told `saved`, and then they lost their disks.

The three have seen the same in both, since a connection that ends does not show that its client has died. In the second, [`fetch` may give no other result](../../docs/promises.md#4-saved-survives), so in the first it can give none either.
`fetch --revision latest` reads all that the three have.
