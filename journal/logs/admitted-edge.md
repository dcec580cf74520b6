# Leads on real packets

Each was found by a model, reading the project's documents.

| lead | outcome |
|---|---|
| About one packet has no row at each `eth0` down | No bug. A program sent 50,520 datagrams through 90 downs and ups. `eth0` counted 50,434 as sent and 86 as dropped, and there were 50,434 rows. The sender's own kernel drops them at an interface that its program has taken down, so they never enter the network |
| About one is `delivered` and not received at each change of hardware address | No bug. Of 35,560 datagrams over 90 changes, all were `delivered`, `eth0` counted all as received, and 35,456 reached the socket. skein learns the new address within 0.1 ms, and the kernel takes and discards a frame for the old one, as it would a real router's. [`delivered`](../../docs/promises.md) says that the kernel took it |
| `Transmitter::count_taken` takes a steered send as done after 500 ms | [Fixed](../bugs/long-wait-for-a-core-understated.md) |
| A joined frame that `attach --interface` has no room for gets one row | [Open](../bugs/lost-joined-frame-has-one-row.md) |
| Of 80 `exec`s at once, some had no answer in time | [Fixed](../bugs/many-execs-have-no-answer.md) |
