# A sample wrote past the end of a block on the heap

**Found by** a model, in a check of samples at full links.

**How it showed.** With 64-byte packets on a full link of 50 Gbit/s, or at the end of a `delay` event on one of 1 Gbit/s, a host with a sample died of SIGSEGV or SIGABRT. Or it printed `free(): invalid size`, and said `valid`.

**Cause.** `Thinner::thin` gives back the buffers of all the packets that it leaves out of a window. `BufferCache::give_back` took at most 4,096 at once, and only a comment said so.

**Fix.** It takes any number, so no caller has a limit to keep. The usual path has the same single test as before, and costs the same.

**Test.** `BufferPool.TakesAnyNumberOfBuffersBackAtOnce`.
