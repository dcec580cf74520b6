# A matrix took a gateway for a group

**Found by** a model, in a check of how skein reads logs and matrices.

**How it showed.** With a group `oslo` and a gateway `Oslo`, the end `Oslo` was the gateway, against the documented order.

**Cause.** An exact spelling won over the order.

**Fix.** A name that fits two things is refused, with both named.

**Test.** `Matrix.ANameMeansOneThing`.

**Cost.** Nothing.
