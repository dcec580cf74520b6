# Nine leads on faults, the store and ssh

Independent checks run by models had seen each of these once or twice, or read it in the code.

## A stopped run waited for its lost host

Two hosts stopped a run for being 5 s behind, and a third that they had lost ran the whole scenario. The client waited for it: it passed on only a stop that the user had asked for.

It now passes on any stop of the side that is up. Passing it to every host would be wrong. A host that is cut off may stop by itself before it has lost its peers, or while the client has no word from them, and that would end the larger side's run.
So such a stop goes only to a host that is down although its own word was counted. Saving then takes 2.4 s, where it took the rest of the run.

**Tests.** `tests/unit/tools/client/other_sides_test.cc`, and `tests/system/test_stop_of_lost_host.py`. There two hosts in exact order are awake only in turns, so they fall behind and neither is silent.

## A later revision was `not saved`, with status 0

`fetch` copied only the first revision until it was saved, and worked out one count for all later ones. Now it saves the revision that it gives, and reports that one's copies. If they are still too few, it exits with 5.

The first revision is still given with 0 from a single copy. That is the promise that a saved result can be fetched from its last host, and the run's client was told whether it was saved.

**Test.** `tests/system/test_later_revisions.py`. `test_a_later_revision_that_is_on_one_disk_is_not_called_saved` expected 0 with `not saved`, and now expects 5.

## Stopping a dropped host hid its results

At first `cluster up` restarted the hosts that stay, and then stopped those that were taken out of the file. A result that only those had was then "no run", after an exit status of 0.
A dropped host that declined, being in a run, was named once: the restarted hosts no longer knew of it, so the next try left it running.

Now it deals with them before any restart, while the hosts that stay can still reach them. It bars runs, has a host that stays settle each run of which the dropped ones hold more, and only then stops them.
If any step fails it restarts nothing, so the command can be repeated. Refusing whenever a dropped host has a copy of its own would be simpler, but with over three hosts that is the usual case, and the user has no command that moves a copy.

**Test.** `tests/system/test_dropped_hosts.py`.

## The rest

| lead | outcome |
|---|---|
| Hosts that were taken out of the file, and kept running, gave an earlier run for `last` | Real, by the old file. Such a host bears one silent peer, since whatever is saved is on two. But a peer that has become a cluster of one saves on one. `cluster up` now [stops such hosts](#stopping-a-dropped-host-hid-its-results), or names them. One that it cannot reach must still be stopped by hand. Test in `test_cluster_changes.py` |
| `runs` lists a run that the smaller side has removed | Real: [see the removals' page](../old-disk-and-rm.md#across-a-partition) |
| Taking in a large backup outlasts a listing's time limit | Real, from reading: the caller allowed 10 s for all of it, and then took the host for silent. The host now announces each file before it reads it, and the caller allows for its size. Test in `replicator_test.cc` |
| So does reading a long part for `status` | No bug. A restarted host reads a run's part once, and is silent about that run meanwhile. No client can tell that from a restart that took so much longer, which it must bear anyway. Run with each host's read held for 12 s: `status --run` said that no host answers, the run's client exited 5, and `fetch` then gave the whole result |
| A run that never began is listed as `not saved` | No bug. A refused run is removed by its client. What is left if a host dies in the set-up is a scenario with no records, and so is a backup that was made during a run. Hiding it would hide that loss. Run with a host killed in the set-up: the client exits 1, `runs` has `not saved` with no copies, `last` passes over it, and `cluster down` exits 0 |
| New keys together with another ssh user start hosts empty | Real. The note of a host's data folder lay among the keys, and went with them. The user's own data folder now has one for each address and port, and `cluster init` copies it to the new keys. Test in `test_new_cluster_file.py` |
| On overloaded cores, three hosts in loose order were all silent for 10 s, and the run exited 5 | Not seen in 18 loose runs of two or three hosts, but often with 50 hosts on four cores. [It is plain want of a core](../hosts-silent-on-crowded-cores.md) |
