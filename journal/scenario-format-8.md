# Scenario format 8 has refusals, and no rules

**Problem.** Several fixes refuse input that 0.5.0 took: a folder of routes with a missing step, a setting that nothing uses, an ambiguous map. Stored results hold such scenarios, and must still open.

| option | |
|---|---|
| Refuse in every format | `report`, `explain` and `replay` would fail on a result that was saved |
| A new format, with the old reading kept for the old ones | Each fix would leave its bug in the code, as formats 2 to 7 did |
| **A new format, whose refusals are warnings in the old ones** | Chosen |

Where a fix reads a file rightly instead of refusing it, it does so in every format. A stored result keeps its values, and its replay may differ, saying that the releases do.
