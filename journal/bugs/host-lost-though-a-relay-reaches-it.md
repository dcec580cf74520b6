# A host was lost though a relay reached it

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** On eight hosts with two cores between them, one that reached only a single other was lost. On four it was kept.

**Cause.** Each silent link got a new relayed probe every 0.1 s, which was given up after 0.5 s. One thread of the relay makes all its handshakes, and had time for about 25 a second. With twelve hosts it was asked for 100, so the first ten took up to 460 ms, and after those nearly every call was given up before it was answered. Probes also went through hosts that did not reach the peer either.

**Fix.** Only a host whose heartbeats say that it is in touch with the peer is asked to relay. Each link has one call at a time through each relay, which gets 2 s. A stream's move counts as a sign of life, and a way that has just answered is not probed again at once. With twelve hosts on two cores, 3 of 3 such runs lost the host before, and 0 of 9 after.

**Wrong guesses.** `HandshakeTurns` was blamed first, but probes do not pass it. Choosing relays better changed nothing by itself, and nor did [sleeping workers](short-cut-loses-a-host-of-eight.md).

**Test.** `test_a_host_that_only_one_other_reaches_is_kept` and `Membership.OfTwelveHostsOnlyOneThatReachesThePeerIsAskedToRelay`.
