# Tagged frames can get a second row

**Found by** a model, in a check of real packets at the edge.

**How it showed.** A program sent five frames with a VLAN tag that were not IP, and five that its own kernel refused. There were five false rows of `emulator`, and the run was `degraded`.

**Cause.** skein takes the lesser of the hub's and the endpoint's counts of drops for frames that a full backlog lost. The hub also counts a tagged frame of no known protocol, and the endpoint what it refuses itself.

**Fix.** None yet. These were weighed, and none was built. Subtracting the tagged frames that the ring saw needs the list of the kernel's protocols, and a wrong one would hide real losses. The machine's own count of backlog drops is a third bound, but other programs raise it.

**Test.** `tests/open_bugs/test_edge.py`.
