# A host's loss left more unfinished objects than users

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** After a kill, 60 web users had 74 unfinished objects.

**Cause.** The figure is the objects begun less those finished. One that a loss broke off was begun again, and its first try stayed unfinished for good.

**Fix.** A sender whose host lives keeps its application, and asks for the same object over a new connection. That counts once, and its time runs from the first try. A viewer keeps its buffer too. The objects that a lost host's own senders had open are left out of the summary's figure, unless their entry had already stopped.

**Test.** `FiguresAfterFaults.HaveTheStallsOfALostHostsViewersAndNotTheirOpenObjects` and `WebUser.AnObjectThatIsAskedForAgainCountsOnceAndFromItsStart`.
