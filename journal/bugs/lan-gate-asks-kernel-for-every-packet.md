# A LAN's gate asked the kernel about every packet

**Found by** a model, in an independent check of [the fix for packets that nobody on a LAN receives](delivered-to-nobody-on-a-lan.md), which had caused it.

**How it showed.** While one device was down, 40,000 packets a second for another with an MTU of 1,400 were 2 s late. Before that fix they were 5 µs late.

**Cause.** Each packet cost up to four netlink questions, since neither such a receiver nor a refusal was remembered.

**Fix.** The gate remembers what it has learned of each address, until there is news or for a second.

**Test.** None in the project, since only a timed test would show it.
