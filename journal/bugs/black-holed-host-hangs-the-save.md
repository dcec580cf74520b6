# A host that passed no full-size packet hung the save

**Who found it.** A model, in an independent check with faults of the network.

**How it showed.** One of three hosts lost every packet over 1,300 B, and was rightly lost. `skein run` then waited for 18 minutes, and saved nothing, though the other two had every record. So it did with 30% of that host's packets lost. While fixing it, a model found that the client waited for ever if its own way to one host lost such packets.

**Cause.** A handshake fits in small packets, and was taken as proof that a host is up. So each object waited 10 s for it twice, and two copies did not count as saved. The client waits for an answer while the host gives its status, and an idle host's is small too.

**Fix.** For two minutes after a transfer has broken, a store tries that link before any work: 32 KiB must go each way within 2 s. If not, the peer is down, and is not called for 5 s. A peer whose disk hangs passes, and is still up. While no byte of an answer comes, the client's calls for the status carry 9 kB each way.

| option | why not |
|---|---|
| Pad every greeting, as the mesh does | Random loss lets 9 kB through too often, and a very thin link would be down though it works |
| Call a peer down after two broken transfers | A host whose disk hangs would be down, and two copies would count as saved |

**Measured.** On crowded cores, runs of 5 or 6 s are saved after 30 to 60 s in all: with the hole in either direction, on one link or all, between client and host, and with 30 or 40% loss.

**Cost.** A link of under 0.3 Mbit/s is down for two minutes after a transfer on it has broken. The two messages are part of protocol 12.

**Test.** `test_a_run_is_saved_though_one_host_passes_no_full_size_packet`.
