# A summary reaches a trailing uplink early

**Found by** a model that read the front's code while it gave the front several slabs.

**How it shows.** Under a lead, a server's packet could wait longer at a cold uplink in one run than in its replay. The packet was marked rough. It needs an edge that has fallen behind, and no real-time run has been seen to show it.

**Cause.** Gateways may trail the satellites by up to 2.5 ms, by how fast the edge runs. A summary took effect at the satellites' time, so packets that had reached the gateway before it could meet it.

**Fix.** An uplink's summaries wait until the gateways have come to their time (`FrontDesk::open_gateways_window`).

**Test.** `Front.NoAnswerDependsOnHowFarItsGatewaysTrail`.
