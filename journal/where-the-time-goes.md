# Where the time goes on eight machines

**The question.** Eight machines carry two to three times one, and not eight. Before choosing what to speed up: are they busy, waiting, or held by the last one, and does slack change that?
One machine cannot tell, since its hosts share cores and talk over loopback.
