# A link that a controller may cut forgets its order in a short `down`

**Found by.** A model, while it fixed [the same for other links](overtaking-after-a-short-down.md).

**How it showed.** With a controller's program and `in_flight = "drop"`, a link between satellites is down for less than an event's `delay`, which ends meanwhile. Its new packets arrive before older ones.

**Cause.** Such a link books the arrivals of packets that an order may yet cut. So its last arrival may be a lost packet's, and is not kept.

**Fix.** None yet. Two were weighed, and neither built. To keep that time would hold new packets behind lost ones. To take it back at the cut needs the worker that booked it, which may no longer have the link.

**Test.** `tests/open_bugs/test_order_under_a_controller.py`.
