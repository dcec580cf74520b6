# A run fell far behind, and was not stopped

**Who found it.** A model, in an independent check, and another that compared the promises with their earlier wording.

**How it showed.** A run on crowded cores fell 21 s behind. With 30 ms added to one of three hosts, a run fell 8.9 s behind and went on to its end.

**Cause.** Two excuses covered time in which the run did not stand still. The run of 21 s was not kept, and either can give its figure.

- While a slow host was about to give up its satellites, up to 30 s was excused.
- In loose order, each silence gave [a backlog](long-cut-in-loose-order-stops-the-run.md) as long as the whole lag, and not as long as that silence. So each doubled the limit. A second's silence in every four kept a run going that was 59 s behind.

**Fix.** In loose order only the longest standstill counts once more, for its backlog.

**Failed try.** The excuse for a relief was taken out too, and put back. Without it, runs that 0.5.0 finished whole were stopped just before the move: the one with 30 ms added, and one whose host fell to 1 Mbit/s for 8 s. With 8 ms, or 4 Mbit/s, a run is only 1.6 s behind. The excuse [went for good in 0.6.0](relief-excuses-thirty-seconds.md).

**Not built.** Each of these would let the run with the far host end whole within the limit.

| option | why not |
|---|---|
| Keep endpoints from settling epochs while the run trails, so that a move can hold from before the clock | Notices settle epochs too, and would be late in every run that trails. By arithmetic that run would still be 3 to 5 s behind |
| Judge a far host by one spell | The move would come 0.6 s sooner, which leaves it at the limit. One slow moment would cost a host its satellites |

A host that has no satellites, and cannot build link state in time, also stops the run. Its endpoints need that state, and it may have to take over from any other host.

**Test.** `FirstHost.BriefSilencesExcuseNoLagThatCameBeforeThem`.
