# A live rise in rate differs from a planned one if a queue was to last over 60 s

**Found by.** A model, while it built [long queues](../long-queues.md). Another showed it while it fixed [the same for a fade](live-fade-past-a-minutes-queue.md).

**How it showed.** Full uplinks of 2 Mbit/s faded to 10 kbit/s, and got their rate back a second later. The mean delay was 1.09 s with that planned, and 0.74 s with it live.

**Cause.** A packet that would wait over 60 s was refused as it came, by the rates that were known then. The planned run knew of the rise, and let it in.

**Fix.** From scenario format 10, such a packet stays in a terminal's queue, and has its room, until it has waited 60 s or its link ends. It takes no turn. A change times it again with the others, so it needs no foresight. Routers still refuse at once, since a change waits for their queues.

This was first weighed and not built, because a bucket's one time cannot tell that room. The list that tells the room of packets which a cut will take can. Keeping refused packets without their room would alter what later ones found.

Random worlds with a deep fade were run with its end planned and live. Of 48 with groups, 18 agreed before and 46 after. Among some 170 more, with endpoints, handovers and a `down`, four differed because such a packet was `queue_full` at its link's end, where the planned run had `no_link`. It is now `no_link`. Those 170 also had one answer on several hosts, and in format 9 the answer that they had before.

**Cost.** Planned answers change if a wait would pass 60 s. Such a packet's `due_ns` is now when it is dropped, and those behind it find less room. The reference model does not have this rule: its worlds have no such waits.

**What was left.** [A packet whose turn comes in its last seconds](live-lift-after-a-skipped-turn.md), where outages hold.

**Test.** `tests/system/test_long_waits.py`.
