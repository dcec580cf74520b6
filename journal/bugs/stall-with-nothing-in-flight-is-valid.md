# A stall with nothing in flight left a run `valid`

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** A machine stood still for 851 ms of a 3 s run, while a server was at work. The client measured 400 ms too much, and the run was `valid`.

**Cause.** The verdict went by late packets and by stalls of 1 s or more. No packet was on its way.

**Fix.** A host with endpoints makes a run with applications `late` if its stalls of 20 ms or more add up to over 100 ms, and to over 0.1% of the run. That is the share of packets that may be late, so a stall counts about as it would have under a steady stream. Shorter gaps are those of any busy machine. Parts of earlier formats keep their verdicts.

**Test.** `FiguresAfterFaults.AreNotValidIfApplicationsStoodStillWithNoPacketInFlight`.
