# Leads that nobody has followed

Independent checks run by models saw each of these once or twice, or read it in the code. None has a script with a control, so none is among [the known issues](../README.md#known-issues). Some may be no bugs.

| part | lead |
|---|---|
| Faults | On overloaded cores, a loose run with no fault had all three hosts silent for about 10 s, and exited 5. [It did not show again](leads-on-faults-and-the-store.md#the-rest) in 18 such runs |
