# A record writer that was stuck lost records

**Found by** a model's reading of the code.

**How it showed.** The writer's thread was stopped for 3 s in a flood with captures. The run was `degraded` by `lost_records`.

**Cause.** A thread that found the queue full [waited for 0.5 s](bug-flood-loses-records.md), and then dropped records, for fear that the host would be lost. But heartbeats have a thread of their own, which writes no record.

**Fix.** It waits for as long as the writer lives, as it did offline. So the run is late, and at 5 s behind it stops, with all its records.

**Test.** `PartWriter.WaitsForAStuckSink`. It replaces `CountsWhatAStuckSinkLeavesNoRoomFor`, which asserted the loss.

**Cost.** Without `--cluster`, a disk that hangs for more than 288 MiB of records now holds up forwarding until it answers.
