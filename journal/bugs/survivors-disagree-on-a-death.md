# After a kill, `status` had a healthy host down

**Who found it.** A model, in an independent check that killed one of four hosts.

**How it showed.** In 7 of about 16 kills, `status` and the progress line had the dead host up and a live one down, for the whole `host_timeout`. The takeover also came that long after the report, where 1 s is promised.

**Cause.** A killed process closes some connections and resets others, and [a reset waits for the timeout](reset-loses-a-host-despite-a-relay.md). A survivor that had only resets saw one broken link, between the dead host and the first to lose it, and the tie went to the earlier of the two. The takeover waited for that survivor. No release had this.

**Fix.** A host cuts a peer whose stream is reset as soon as another host says that it has just lost that peer. And `status` blames neither end of a link until the end that would stay up has told of the fault too, which it already did for its own links.

**Test.** `ThreeHosts.AResetIsADeathOnceAnotherHostHasLostThatPeer` and `RunSnapshot.TheFirstToNoticeADeathIsNotDown`.
