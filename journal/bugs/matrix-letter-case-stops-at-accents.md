# Letter case counted in accented letters

**Found by** a model, in a check of how skein reads logs and matrices.

**How it showed.** `Zürich` passed the gateway `ZÜRICH` by, and became a city. `SÃO PAULO` was unknown.

**Cause.** Only ASCII was folded.

**Fix.** Names in a matrix, and cities everywhere, are folded by the C library's `C.UTF-8`. A system without that locale folds ASCII as before.

**Test.** `Matrix.ANameMeansOneThing`.

**Cost.** Nothing.
