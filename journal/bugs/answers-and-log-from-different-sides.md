# The log and `answers.bin` came from different sides

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** The first of three hosts was cut off, and later all three crashed. The result's replay built a network that no host had run.

**Cause.** With no host up, the log was the one that most hosts had, and the answers were those of whichever host had the most.

**Fix.** `side_of_result` names the hosts that the result's log has not taken down, and the answers come from one of them.

**Test.** `FiguresAfterFaults.ComeFromOneSideOfAPartitionEvenIfAllHostsThenDie`.
