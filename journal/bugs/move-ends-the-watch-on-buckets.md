# `buckets.csv` lost rows at a move

**Who found it.** A model, as a lead in an independent check on the way to 0.5.1.

**How it showed.** After planes had moved, every bucket lacked rows until its next real packet, so the table differed from that of one host.

**Cause.** A watch ends with its slot, and a move starts a slot that the model does not have.

**Fix.** At such a slot each watch goes on with its bucket's next worker, or travels to its next host with the queues.

**Test.** `Oracle.MovesChangeNoRowOfTheBuckets`.
