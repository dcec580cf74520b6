# Hosts that get no core leave the client with no result

**Found by** an independent check run by a model.

**How it showed.** With a dozen hosts on each core, all were silent for about 10 s. `skein run` said that none answered, exited 5, and wrote no result.

**Cause.** [Threads waited that long for a core](hosts-silent-on-crowded-cores.md). A cluster's client gave up once no host had answered for 5 s, since it could not tell them from dead ones.
A stall of over 2 s also took every host out of the run, so a client that waited would have got only its beginning.

**Fix.** Hosts that all stalled together [catch up and are `late`](stalls-and-the-timeout.md). `skein run` goes on waiting while some host's kernel still takes its connections.

**Test.** `test_the_client_waits_for_hosts_that_all_get_no_core` in `tests/system/test_stalls.py`. It stops the hosts with a signal, since a crowd starves them only now and then, and would starve other tests too.
