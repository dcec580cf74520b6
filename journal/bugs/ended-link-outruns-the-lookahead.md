# An ended link's packets outran the lookahead

**Found by** the comparison of slack with the plain model, in one of about 60 random scenarios. The cause is older than slack.

**It showed** as a malformed frame, which in a run cuts the sender off. The scenario had a table of links, and a managed queue on them.

**Cause.** When a link between satellites ends, its managed queue goes on sending over it. Lookaheads were taken from the slot's links, which no longer list it. If it was shorter than every other link between the two hosts, its packets came before the watermark. The lookahead between workers had the same gap, by reading. No test has shown that one.

**Fix.** `dataplane/peers/draining_links.hh` keeps the ended links for as long as a packet could still wait for them, and both lookaheads count them. That costs pace where links have a managed queue and a link that has ended is short. It has not been timed. With tail drop nothing changes.

**Test.** `RareSeeds/SlackOracle`, with seed 21.
