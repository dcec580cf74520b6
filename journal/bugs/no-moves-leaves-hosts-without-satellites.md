# `--no-moves` left hosts without satellites

**Found by** a model, in a check of runs at their limits.

**How it showed.** On one dense shell the first host got every satellite, so a study of a host's loss lost nothing, or the whole sky.

**Cause.** No cut is taken whose links are so short that hosts could never keep time, and the choice was not told of `--no-moves`.

**Fix.** With that option, such a cut is taken if no other serves every host.

**Test.** `CutChoice.GivesEveryHostSatellitesIfAskedHoweverShortTheLinks`.

**Cost.** Such a run is slower than on one host, and late in real time.
