# A flood lost records, and its packets were shown as `host_lost`

**Found by** an independent check run by a model (its `edge-fixes` part), which saw it once.

**How it showed.** A flood of small packets on three busy cores lost 429,795 records. 128,183 packets were `host_lost`, though no host was. The run was `degraded`.

**Cause.** A record was dropped as soon as the writer's queue was full, and the merge takes a packet with no ending for one that a lost host held.

**Fix.** A thread that finds the queue full waits while the writer gets on. So a writer that is behind makes the run late, and loses nothing.

**Test.** `PartWriter.LosesNothingToASinkThatIsOnlySlow`.

**Cost.** Nothing until the queue is full. A writer that took nothing for 0.5 s [still lost records](bug-stuck-writer-loses-records.md).
