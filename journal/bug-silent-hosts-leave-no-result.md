# Hosts that get no core leave the client with no result

**Found by** an independent check run by a model.

**How it showed.** With a dozen hosts on each core, all were silent for about 10 s. `skein run` said that none answered, exited 5, and wrote no result.

**Cause.** [Threads waited that long for a core](hosts-silent-on-crowded-cores.md). A cluster's client gives up once no host has answered for 5 s, since it cannot tell them from dead ones.
A stall of over 2 s also takes every host out of the run, so a client that waited would get only its beginning.

**Fix.** None yet. Hosts that all stalled together would have to catch up and be `late`. The client could go on waiting while a host's kernel still takes its connections.
Once the hosts answer, `skein fetch` gives what they had recorded.

**Test.** The last in `tests/open_bugs/test_slow_hosts.py`. It stops the hosts with a signal, since a crowd starves them only now and then, and would starve other tests too.
