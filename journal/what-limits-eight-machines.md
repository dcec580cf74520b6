# Is it the network that stops eight machines?

**The question.** On eight guests of 8 cores, every build stopped near 110 M packets a second offline, which is about three times one guest. Patches that cut the work by nearly a third hardly raised that.
The busiest host then sent about 1.1 Gbit/s, so the guests' tunnelled network was suspected. One machine cannot tell, since its hosts talk over loopback.
If it is so, fewer crossings are the lever. If not, a second way to cut the sky would be wasted.
