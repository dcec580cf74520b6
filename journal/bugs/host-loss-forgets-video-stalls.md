# A lost host's viewers lost their stalls

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** Forty viewers stalled from 15 s to the end. With a host killed at 33 s, only 23 stalls were counted.

**Cause.** A stall counts when it ends. The viewer's state died with its host, and the one that started anew had never begun to play.

**Fix.** With each segment, a host records until when that viewer has something to play. The merge follows each viewer from host to host, and counts a stall from then until the next host's first segment, or the entry's stop. The same run now has 40 stalls of 1,012 s in all, as it has with no fault.

**Considered.** Counting a stall second by second would keep only its part before the loss. Recording only the viewers that are stalled would miss those whose buffers run dry just after it.

**Cost.** About five bytes of records for each segment.

**Test.** `FiguresAfterFaults.HaveTheStallsOfALostHostsViewersAndNotTheirOpenObjects`.
