# Who may write a run's result

**Problem.** The store kept its bytes, but any host wrote a revision for any client that asked, from whatever it could see, and
plain `fetch` chose among revisions by number, copies and digest. With three of six hosts off, `skein runs` wrote a `degraded`
result for a saved `valid` run, and it won for good in about half of all tries. The far side of a partition did the same.
`last` and `rm` also took the hosts in reach for all there were. Faults made by hand on a cluster in namespaces showed these.

**Options.** Only 5 was built.

1. Rank revisions better, such as the run's own client first. Two are still written, and a reader that sees only the loser serves it.
2. A majority decides. Then two hosts of five, with the client, can no longer save a run, which the docs promise. Empty and old disks
   also break the overlap that majorities rely on ([no-consensus.md](no-consensus.md)).
3. Every host must answer. One dead machine would leave every run unsaved, and losing a host is what skein is meant to survive.
4. Paxos with uneven quorums: the client has the first ballot and needs two hosts, and anyone else needs all but one. Votes are
   on disk, so a full disk cannot vote and an old one takes a vote back. A lone survivor would also need a second object to know that
   its vote had won.
5. The same shape, with the right held in memory. A host that took part lets the run's client write. Anyone else first takes that
   right from every host, and each says what it holds as it gives the right up.

**Chosen.** 5. Forgetting is the safe direction, so restarts and old disks cannot grant anything. Only one first revision is ever
written, so one copy of it is proof, and no new kind of object is needed. Later revisions name the first, so that a reader who sees
only those knows what it lacks. A client drafts first and commits second: had it simply asked a second host after the first fell
silent, two hosts could each have used their right.

**The price.** If the client has died *and* a host is away, the run has no result until that host is back or struck from the cluster
file. `fetch --revision latest` reads what is in reach, and exits 5. An `incomplete` result is now fixed like any other; it is written only with
every host present, so the old fear of fixing a poor reading too early is gone.

**A partial view can still be a poor one.** A client cut off with one host just after a clean end would fix `degraded` for a run that
is `valid` everywhere else. So without every host, a draft must account for each: some of its records, or a peer that lost it.

**`last`.** Needing every host would break `fetch last` whenever one machine is down. Allowing one silent host is wrong if the other
copy was on a disk that has since been emptied or rolled back, and an old disk cannot know that it is old. But any host knows that it has
restarted. So one silent host is borne only if every other has repaired itself against all of them since it started.

**`rm`.** Three tombstones do not stop three other holders from serving the run, so success needs every host. On a full disk:

| option | why not |
|---|---|
| Keep a reserve file to give up | Older stores have none, and whatever filled the disk takes the room again |
| Delete first, then write the tombstone | A crash between leaves parts with no revision, which would get a new one. A host that holds nothing frees nothing |
| An empty file beside the run's folder | Chosen. It needs only a name. If even that fails, the parts go first and the revisions stay |

**What the fixture caught.** A store written by 0.1.0 is now in `tests/data`. Its test failed at once: `fetch` printed the stored summary
through code that had just begun to require a new key.

## Who may write it
| who | may have the first revision written | how |
|---|---|---|
| The client that started the run | with any hosts that it reaches, if their records show how the run ended for every host | It gets a draft from one host, and offers that same draft to each in turn. A host that took part accepts it |
| Anyone else: a host whose client has gone, or `skein fetch` | only when every host of the cluster answers, [or all of the run's own](bugs/results-from-partial-evidence.md#a-dead-clients-run-had-no-result-while-any-host-was-away), and none is still in the run | It first takes the client's right from every host, and checks that none has a revision |

The right is held in memory. So a host that restarts no longer has it, and an old disk cannot bring it back. Hosts conclude
a deserted run by themselves: as the last of them starts, or about 10 s after its end. They also need [an account of each host](bugs/results-from-partial-evidence.md#a-backup-from-during-a-run-replaced-its-saved-result).
`skein runs` never writes a revision.
