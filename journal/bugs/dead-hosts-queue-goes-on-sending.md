# A dead host's queue goes on sending

**Who found it.** A model, in an independent check of 0.5.0's fixes.

**How it showed.** A host was killed while its satellite had 4 s of packets queued for a gateway. They went on arriving beside those of the satellite's new host. A link of 1 Mbit/s carried 2, and about 400 real packets overtook others. The replay had 1 Mbit/s.

**Cause.** A tail-drop queue books a packet as it joins, and hands it at once to the next host. So the survivors already hold that queue, and the logged `down` takes none of it back.

**Fix.** None yet, and none was tried. A packet that comes from a peer does not say when it leaves the link that it was booked on. It would have to carry that time and its satellite, so that its holder can drop it if that satellite's host is down by then.

**Test.** `test_a_link_keeps_its_rate_after_a_takeover`, which is expected to fail.
