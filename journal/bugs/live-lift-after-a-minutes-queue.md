# A live rise in rate differs from a planned one if a queue was to last over 60 s

**Found by.** A model, while it built [long queues](../long-queues.md). Another showed it while it fixed [the same for a fade](live-fade-past-a-minutes-queue.md).

**How it showed.** Full uplinks of 2 Mbit/s faded to 10 kbit/s, and got their rate back a second later. The mean delay was 1.09 s with that planned, and 0.74 s with it live.

**Cause.** A packet that would wait over 60 s is refused as it comes, by the rates that are known then. The planned run knows of the rise, and lets it in.

**Fix.** None yet. The two differences after a fade were fixed, and their fixes do not reach this one. Two more were weighed, and neither built. To keep refused packets and let them in at the change alters the room that later ones found, and those have been dropped or let in already. To drop a packet only once it has waited 60 s, as managed queues do, needs no foresight. But it then holds room that a bucket's one time cannot tell, and every such planned answer changes.

**Test.** `tests/open_bugs/test_live_group_changes.py`.
