# Slow links share one thread

**Symptom.** 64 downloads of 31 Mbit/s each are `late` on 16 cores, with 97% of their packets or more, while 14 cores are idle. At twice or three times that rate they are `valid`. [The release's timing](../figures-of-0.5.0.md) found it, on the lowest step of a ladder.

**Cause.** `edge_threads_wanted` gives one thread, unsteered, to terminals whose rates add up to 2 Gbit/s or less. It assumes that they are few, and rarely full at once. That thread carries about 65,000 packets a second, which downloads of 0.5 Gbit/s already make. Release 0.4.0 has the same ceiling.

**Fix.** None yet. The verdict is right, and the replay finds no difference. A lower threshold would steer small scenarios too, which adds 0.1 ms to their round trips, and steering [cannot be switched on during a run](../a-million-real-packets.md) without root.
The next thing to time is a rule that counts the endpoints as well as their rates, where `--cores` leaves cores idle.
