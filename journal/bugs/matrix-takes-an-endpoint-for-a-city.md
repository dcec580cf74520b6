# A matrix took an endpoint's name for a city

**Found by** a model, in a check of how skein reads logs and matrices.

**How it showed.** A demand to the endpoint `london`, in Ontario, went to a new terminal in England, under `valid`.

**Cause.** Endpoints and PoPs were looked for only after the search for a city had failed.

**Fix.** All the scenario's names are in one table, with those of counted endpoints, links and fleets. Only a name that is not there is a city's.

**Test.** `Matrix.ANameMeansOneThing`.

**Cost.** Beside an endpoint of its name, a city needs its country.
