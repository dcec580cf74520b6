# Ending a long drain

**Problem.** A review by a model suspected that nothing ends a long drain, not even `cluster down`. That repeats. With links of 10 kbit/s between satellites, queues of 30 s and 4 Mbit/s of traffic, `cluster down` 40 s into a run on two hosts took 371 s, and saved it.
Packets cross tens of full queues, in real time.

**Options.** Only the last was built.

| option | why not |
|---|---|
| Drop what is left after some time | Those packets met no full queue, missing link or lost host. Any fate would be false, and so would the figures of loss |
| Leave them without a fate | That breaks [promise 2](../docs/promises.md#2-nothing-vanishes) |
| Change the engine to its offline pace | An engine is paced or not from its start, and all hosts would have to change over together |
| **Move the run clock on** | At first this was thought to break [promise 1](../docs/promises.md#1-never-early). But every application has ended before the drain begins, so nobody can get a packet early |

**Chosen.** Once a host's engine is 5 s past the closing of its endpoints, the host keeps its run clock 200 ms ahead of the engine. Each host decides that alone: it goes on waiting for its peers' watermarks, in loose order too, so every fate and due time is still the model's.
From then on nothing gets any later: a packet's release is its due time, as offline, or [the start of the skipping](bugs/late-packets-on-time-in-a-long-drain.md) if it was due before that. Ordinary drains are far shorter than 5 s, and keep their measured times.
