# Do sixteen machines carry more than eight?

**The question.** [Eight guests](what-limits-eight-machines.md) are held back by their lookahead over the slowest trip. If that is all, sixteen gain little, though each has half the work and sends each peer fewer bytes.
And 0.4.2 once carried less on eight than 0.4.1 did; [its last changes](a-slow-machine.md) were meant to mend that, and were never timed. One machine can answer neither, since its hosts talk over loopback.

## Method

Sixteen guests of 8 cores, with round trips of 2 ms or more, ran Mainsail offline at scale 0.8 for 3 s. The builds were 17816e8 (0.4.1) and 75e21b3, in turns, with 8 s between runs. Each seed gave one digest, with either build and on any hosts.
Alone, at scale 0.2, fifteen guests carried 21 to 34 M packets a second and one carried 12 to 18. Their mean was 28.0.

Each cell has the rate in M packets a second, and in brackets the most cores that any guest lost to its hypervisor.

| guests | build | three seeds | times the mean |
|---|---|---|---|
| The first eight | 0.4.1 | 51 (2.6), 58 (4.1), 70 (1.6) | 1.8 to 2.5 |
| | 75e21b3 | 60 (4.0), 49 (2.3), 101 (1.1) | 1.8 to 3.7 |
| All sixteen | 75e21b3 | 32 (4.4), 66 (1.0), 28 (3.7) | **1.0 to 2.4** |
| Eight that had been quiet so far | 0.4.1 | 96 (0.3), 47 (2.6), 81 (0.6) | 1.6 to 3.3 |
| | 75e21b3 | 103 (0.2), 71 (0.7), 90 (0.3) | **2.4 to 3.5** |
| The same, with Halyard at 16 for 2 s | 75e21b3 | 75 (0.4), 71 (1.1), 65 (0.2) | 2.5 to 2.9 |

The seeds were 8101 to 8103, and 8111 to 8113 for the quiet eight. Those were chosen after the first runs, which favours them. Their means alone were 29.5 on Mainsail, and 26.1 on Halyard at scale 2.

## Answer

**Sixteen carried less than eight,** where the aim was eight times one. Their threads were 8 to 33% busy. At least five of the sixteen lost a core or more in some run, and not the same ones each time: one that had been quiet alone was waited for during a quarter of a later run.
In lockstep the stalls of all guests add up, so each guest that is added brings its own. Relieving a slow guest helps when it stays slow: the run of 101 M had left its bad guest about 400 satellites. It does not help when the trouble moves on within seconds.

**The newer build shows no loss on eight.** In the one pair that was quiet on both sides it carried 103 against 96. In the other pairs stolen time differed by more than the builds could.

Even in the quietest runs the threads were only half to two thirds busy, and no one host was waited for. That is the limit of lookahead over trip, as before. A halo is the one design left that would lift it, and has not been built.
