# A lead or a sample

**Question.** Both let real packets keep time under more load. Which should a user choose?

The two have not been run in turns on the same cores, so their lateness is not compared here. These figures come from [the lead's runs](rough-packets.md) and [the sample's](whole-flows.md), which differ in their seeds and lengths.

| | a lead | a sample of 0.05 |
|---|---|---|
| Halyard's worst pair against the exact model | 0.03 ms and 0.2 points, in 30 s at scale 1.6 | 0.06 ms and 0.3 points, in 60 s at scale 1 |
| Mainsail's | 0.16 ms and 1.5 points, in 7 s at scale 0.05 | 0.45 ms and 2.6 points, in 10 s |
| Halyard's packets that are run | All, and about a sixth of them again in the front | 15% |
| Synthetic loss and delay | Those of a sky with no real packets | Not given, once flows run whole |
| A worker's stall | Reaches no real packet | Makes real packets late |
| Refused with | An endpoint in a cell, users that back off, a controller, `record.loads` | Managed queues at routers, slow shared links |

Their errors are alike, since both now run whole the packets that meet a pair at a busy bucket. So the choice is by cost. A sample is the only one that lowers the work, and so the only one for a machine that cannot carry the load offline. A lead needs more cores than the exact model does, and is for a machine or a cluster that has them, but stalls.
