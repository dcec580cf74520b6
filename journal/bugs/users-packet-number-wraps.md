# A background user sent a second window as its packet number wrapped

**Found by** a model, in a reading of the code.

**How it showed.** After 2^32 packets with no loss, a sender took its packets in flight for those of an earlier connection. It sent too many, and left some that arrived uncounted.

**Cause.** Numbers are compared modulo 2^32, which is right while they are near each other. The first number after the last reduction stayed where it was for as long as nothing was lost.

**Fix.** That number is kept within 2^30 of the present one. No answer changes before 2^31 packets.

**Test.** `Tcp.AWindowHoldsAsItsNumbersWrap`.

**Cost.** A comparison for each acknowledgement.
