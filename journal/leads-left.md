# Leads that nobody has followed

Independent checks run by models saw each of these once or twice, or read it in the code. None has a script with a control, so none is among [the known issues](../README.md#known-issues). Some may be no bugs.

| part | lead |
|---|---|
| Faults | On overloaded cores, a loose run with no fault had all three hosts silent for about 10 s, and exited 5 |
| | Hosts that were taken out of the cluster file, and kept running, gave an earlier run for `fetch last` |
| | `runs` takes its notes only from a partition's larger side, and may list a run that was removed only on the smaller |
| Store | Taking in or checking a backup of many hundred runs may outlast a listing's time limit. So may reading a long part for `status` |
| | `fetch` gives a revision that is neither first nor latest the latest one's count of copies, which may be too low. It exits 0 for any result that it could fetch, even one that reads `not saved` |
| | A run that never began is listed as `not saved` until it is removed |
| Over ssh | New keys together with another ssh user may start hosts empty. A cluster file that is a link fails |
